package archive

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station that starts cannot tell what its disk has lost, and the log brings back only the last minute.
// Whoever replaces disks one at a time must not go on before the older frames are back too, or the
// last copy goes with the third disk. So the station is not healthy until it has run an errand to each fellow.

// A restoration is how far a shelf has been compared with its fellows' since the start.
type restoration struct {
	due      bool
	compared []string // the stations whose frames it has on its disk
}

// Restored says which frames the station may still lack, or returns nil.
func (a *Archive) Restored() error {
	for _, s := range a.shelves {
		if fellow, ok := a.awaited(s); ok {
			return fmt.Errorf("group %d: copying any frames that it lacks from %s", s.group, fellow.Name())
		}
	}
	return nil
}

// missing counts the seconds that a member still lacks after it has copied what the others have.
func (a *Archive) missing(s *shelf) int {
	if !a.isMember(s.group) || s.restoration.due {
		return 0
	}
	first := max(a.view.Groups[s.group].First, a.newest-reading.Second(a.view.City.RetentionS))
	missing, previous := max(0, int(s.newest-first)+1), first-1
	for _, e := range s.between(first, s.newest) {
		if e.second != previous {
			missing--
		}
		previous = e.second
	}
	return missing
}

func (a *Archive) beginRestoring() {
	for group := range a.view.Groups {
		if a.isMember(group) {
			a.shelfFor(group).restoration.due = true
		}
	}
}

// awaited returns a member with which a shelf has yet to be compared.
func (a *Archive) awaited(s *shelf) (city.StationID, bool) {
	if s.restoration.due && a.isMember(s.group) {
		for _, member := range a.view.Groups[s.group].Members {
			if member != a.self && !slices.Contains(s.restoration.compared, member.Name()) {
				return member, true
			}
		}
	}
	return 0, false
}

// restore notes an errand that has been run to its end, once what it fetched is on the disk.
func (a *Archive) restore(e *errand) {
	s := a.shelfFor(e.group)
	note := func(_ node.Now, err error) {
		if err == nil && s.restoration.due {
			s.restoration.compared = append(s.restoration.compared, e.peer)
			_, s.restoration.due = a.awaited(s)
		}
	}
	switch {
	case !s.restoration.due || slices.Contains(s.restoration.compared, e.peer):
	case a.repaired == 0:
		note(node.Now{}, nil)
	case len(a.waiters) < maxErrands:
		a.Sync(note)
	}
}
