package archive

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station that starts cannot tell what its disk has lost, and the log brings back only the last minute. An
// operator who replaces disks one at a time must wait until the older frames are back too, or the last copy is lost
// with the third disk. So the station is not healthy until it has finished a repair from each other member.

// A startupRepair tracks with which members a group's frames have been compared since the station started.
type startupRepair struct {
	due      bool
	compared []string // the stations whose frames are all on this station's disk
}

// Restored says which frames the station may be missing, or returns nil.
func (a *Archive) Restored() error {
	for _, idx := range a.indexes {
		if peer, ok := a.awaited(idx); ok {
			return fmt.Errorf("group %d: copying any frames that it is missing from %s", idx.group, peer.Name())
		}
	}
	return nil
}

// missing counts the seconds that a member is still missing after it has copied what the others have.
func (a *Archive) missing(idx *groupIndex) int {
	if !a.isMember(idx.group) || idx.startupRepair.due {
		return 0
	}
	first := max(a.view.Groups[idx.group].First, a.newest-reading.Second(a.view.City.RetentionS))
	missing, previous := max(0, int(idx.newest-first)+1), first-1
	for _, e := range idx.between(first, idx.newest) {
		if e.second != previous {
			missing--
		}
		previous = e.second
	}
	return missing
}

func (a *Archive) beginStartupRepair() {
	for group := range a.view.Groups {
		if a.isMember(group) {
			a.indexFor(group).startupRepair.due = true
		}
	}
}

// awaited returns a member with which a group's frames have yet to be compared.
func (a *Archive) awaited(idx *groupIndex) (city.StationID, bool) {
	if idx.startupRepair.due && a.isMember(idx.group) {
		for _, member := range a.view.Groups[idx.group].Members {
			if member != a.self && !slices.Contains(idx.startupRepair.compared, member.Name()) {
				return member, true
			}
		}
	}
	return 0, false
}

// noteCompared records a finished task, once what it fetched is on the disk.
func (a *Archive) noteCompared(task *repairTask) {
	idx := a.indexFor(task.group)
	note := func(_ node.Now, err error) {
		if err == nil && idx.startupRepair.due {
			idx.startupRepair.compared = append(idx.startupRepair.compared, task.peer)
			_, idx.startupRepair.due = a.awaited(idx)
		}
	}
	switch {
	case !idx.startupRepair.due || slices.Contains(idx.startupRepair.compared, task.peer):
	case a.repaired == 0:
		note(node.Now{}, nil)
	case len(a.writes.waiters) < maxRepairTasks:
		a.Sync(note)
	}
}
