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
//
// The same goes for a station that is given a seat. And a change of disks usually takes so long that substitutes have the
// station's seats when it returns. It is then not healthy until each member of those groups says that it has the frames,
// and votes. Until then the group may have only two voters, and the operator must not stop either. A station that loses a seat
// in which it did not vote waits in the same way. One that did vote keeps its vote until the substitute has caught up.

// A startupRepair tracks with which members a group's frames have been compared since the station started, or became a member.
type startupRepair struct {
	due      bool
	member   bool
	compared []string // the stations whose frames are all on this station's disk; if it is no member, those that have said that they are restored
}

// Restored says which frames the station may be missing, or which member of a former group it waits for, or returns nil.
func (a *Archive) Restored() error {
	for _, idx := range a.indexes {
		if peer, ok := a.awaited(idx); ok && idx.startupRepair.member {
			return fmt.Errorf("group %d: copying any frames that it is missing from %s", idx.group, peer)
		} else if ok {
			return fmt.Errorf("group %d: another station has its seat, and %s may still be copying frames or catching up", idx.group, peer)
		}
	}
	return nil
}

// Copying reports whether the station is a member of a group, and may still lack some of its frames.
func (a *Archive) Copying(group city.StationID) bool {
	idx := a.index(group)
	if idx == nil || !idx.startupRepair.member {
		return false
	}
	_, copying := a.awaited(idx)
	return copying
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
	if a.Chain != nil {
		missing -= a.Chain.Frameless(idx.group, first, idx.newest)
	}
	return max(0, missing)
}

// beginStartupRepair makes the station wait for the groups that it is in, and for those in which it may have been replaced while it was down.
func (a *Archive) beginStartupRepair() {
	for group, g := range a.view.Groups {
		if group == a.self || slices.Contains(slices.Concat(g.Stations(), g.Formers), a.self) {
			a.indexFor(group).startupRepair.due = true
		}
	}
	a.FollowView()
}

// FollowView must be called when the view's groups have changed.
func (a *Archive) FollowView() {
	for group := range a.view.Groups {
		if a.isMember(group) {
			a.indexFor(group)
		}
	}
	for _, idx := range a.indexes {
		if member := a.isMember(idx.group); member != idx.startupRepair.member {
			idx.startupRepair = startupRepair{member: member, due: member || idx.startupRepair.due || !a.votes(idx.group)}
		}
	}
}

func (a *Archive) votes(group city.StationID) bool { return a.Votes == nil || a.Votes(group) }

// awaited names a station that may have frames which this one lacks. If this one has no seat in the group, it names a member that may lack some.
func (a *Archive) awaited(idx *groupIndex) (string, bool) {
	r, members := &idx.startupRepair, a.view.Groups[idx.group].Members
	if !r.due || !r.member && a.view.Nodes[a.self.Name()].Draining {
		return "", false
	}
	for _, member := range members {
		if member != a.self && !slices.Contains(r.compared, member.Name()) {
			return member.Name(), true
		}
	}
	for _, task := range a.repairs.tasks { // If all the members are new, only a former one has the frames.
		if task.group == idx.group && !slices.Contains(r.compared, task.peer) {
			return task.peer, true
		}
	}
	return "", false
}

// noteCompared records a finished task, once what it fetched is on the disk.
func (a *Archive) noteCompared(task *repairTask) {
	idx := a.indexFor(task.group)
	note := func(_ node.Now, err error) {
		if err == nil && idx.startupRepair.member {
			a.stopAwaiting(idx, task.peer)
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

func (a *Archive) stopAwaiting(idx *groupIndex, peer string) {
	if r := &idx.startupRepair; r.due && !slices.Contains(r.compared, peer) {
		r.compared = append(r.compared, peer)
		_, r.due = a.awaited(idx)
	}
}
