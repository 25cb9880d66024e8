package framestore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station that starts cannot tell what its disk has lost, and the log brings back only the last minute. An operator who
// replaces disks one at a time must wait until the older frames are back too, or the last copy is lost with the third disk. So
// the station is not healthy until it has finished a repair from each other member. A repair counts only if that member had made
// the last frames of every closed epoch, and only once the frames and their digests are synced here. The same goes for a station
// that becomes a member of a group.
//
// A change of disks usually takes so long that substitutes have the station's seats when it returns. The station is then not
// healthy until each member of those groups says that it has the frames, and votes, that is, takes part in a running epoch. Until
// then the group may have only two voters, and the operator must not stop either. A station that loses a seat in which it did not
// vote waits in the same way. One that did vote keeps its vote until the substitute has caught up.

// A startupRepair tracks with which members a group's frames have been compared since the station started, or became a member.
type startupRepair struct {
	due      bool
	member   bool
	round    int      // how often the comparison has begun again; a task from an earlier round does not count
	compared []string // the stations whose frames are all on this station's disk; if this station is no member, the members that have said that they are restored

	postponed []*repairTask // repairs from former members, which wait until all present members are compared
}

func (r *startupRepair) postpone(task *repairTask) {
	r.postponed = append(slices.DeleteFunc(r.postponed, func(o *repairTask) bool { return o.peer == task.peer }), task)
}

// Restored returns nil once the store is a whole copy of each of the station's groups, and the members of each group that it has
// left are. Otherwise the error says what it waits for.
func (st *Store) Restored() error {
	for _, idx := range st.indexes {
		if err := st.GroupRestored(idx.series.Group); err != nil {
			return err
		}
	}
	return nil
}

// GroupRestored is Restored for one group.
func (st *Store) GroupRestored(group city.StationID) error {
	for _, idx := range st.indexes {
		if idx.series.Group != group {
			continue
		}
		if err := st.whyNotWhole(idx); err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
	}
	return nil
}

// whyNotWhole is the one definition of a whole copy of a series. A member is one if it has read its own frames, and has synced every
// earlier frame that a present or former member may have.
func (st *Store) whyNotWhole(idx *seriesIndex) error {
	peer, awaits := st.awaited(idx)
	switch formers := st.mayFillGaps(idx); {
	case !idx.startupRepair.member && awaits:
		return fmt.Errorf("another station has its seat, and %s may still be copying frames or catching up", peer)
	case !idx.startupRepair.member:
	case idx.unread:
		return errors.New("checking the frames on its disk")
	case awaits:
		return fmt.Errorf("copying any frames that it is missing from %s", peer)
	case len(formers) > 0:
		return fmt.Errorf("it lacks frames that %s may have: start that station with its disk", formers[0].Name())
	case idx.formers.synced < idx.formers.filled:
		return errors.New("saving the frames that it has copied")
	}
	return nil
}

// noteLoss is called when a frame has turned out to be damaged. The station is then no whole copy until it has asked the others again.
func (idx *seriesIndex) noteLoss() {
	idx.digestTimer.reset()
	if r := &idx.startupRepair; r.member {
		r.due, r.compared, r.round, idx.formers.copied = true, nil, r.round+1, nil
	}
}

// missing counts the first frames that a member is still missing after it has copied what the others have.
func (st *Store) missing(idx *seriesIndex) int {
	if !st.isMember(idx.series.Group) || idx.startupRepair.due || idx.series.Delay != 0 {
		return 0
	}
	first := max(st.view.Groups[idx.series.Group].First, st.view.City.Schedule.Retained(st.newest))
	missing, previous := max(0, int(idx.newest-first)+1), first-1
	for _, e := range idx.between(first, idx.newest) {
		if e.second != previous {
			missing--
		}
		previous = e.second
	}
	return max(0, missing-st.Chain.Frameless(idx.series.Group, first, idx.newest))
}

// beginStartupRepair makes the station wait for the groups that it is in, and for groups in which it may have been replaced while it was down.
func (st *Store) beginStartupRepair() {
	for group, g := range st.view.Groups {
		if group == st.self || slices.Contains(g.Stations(), st.self) {
			for _, idx := range st.indexesFor(group) {
				idx.startupRepair.due = true
			}
		}
	}
	st.FollowView()
}

// FollowView must be called when the view's groups or graces have changed.
func (st *Store) FollowView() {
	st.graces = oldGraces(st.view)
	st.indexes = slices.DeleteFunc(st.indexes, func(idx *seriesIndex) bool { return idx.series.Delay > 0 && !st.keeps(idx.series) })
	for group := range st.view.Groups {
		if st.isMember(group) {
			st.indexesFor(group)
		}
	}
	for _, idx := range st.indexes {
		if member := st.isMember(idx.series.Group); member != idx.startupRepair.member {
			idx.startupRepair = startupRepair{member: member, due: member || idx.startupRepair.due || !st.votes(idx.series.Group)}
		}
	}
}

// indexesFor returns the index of each series that a group has.
func (st *Store) indexesFor(group city.StationID) (indexes []*seriesIndex) {
	for _, delay := range st.delays(group) {
		indexes = append(indexes, st.indexFor(Series{Group: group, Delay: delay}))
	}
	return indexes
}

func (st *Store) votes(group city.StationID) bool { return st.Votes == nil || st.Votes(group) }

// awaited names a station with which a series has yet to be compared, and reports false if there is none. For a member, that is a
// station that may have frames which this one lacks. For a former member, it is a member that has not said that it is restored.
func (st *Store) awaited(idx *seriesIndex) (string, bool) {
	r := &idx.startupRepair
	if !r.due || !r.member && st.view.Nodes[st.self.Name()].Draining {
		return "", false
	}
	if member := st.awaitedMember(idx); member != "" {
		return member, true
	}
	for _, task := range st.repairs.tasks { // If all the members are new, only a former member has the frames.
		if task.series == idx.series && !slices.Contains(r.compared, task.peer) {
			return task.peer, true
		}
	}
	return "", false
}

// awaitedMember names a member that has yet to be compared, or returns "".
func (st *Store) awaitedMember(idx *seriesIndex) string {
	for _, member := range st.view.Groups[idx.series.Group].Members {
		if r := &idx.startupRepair; r.due && member != st.self && !slices.Contains(r.compared, member.Name()) {
			return member.Name()
		}
	}
	return ""
}

// CompareAgain makes the station unhealthy until it has compared a group's frames with the other members anew, since it may have
// missed the last seconds of an epoch that is now at rest. It waits for the stations in except only if it was waiting for them
// already.
func (st *Store) CompareAgain(group city.StationID, except []city.StationID) {
	for _, idx := range st.indexesFor(group) {
		r := &idx.startupRepair
		var compared []string
		for _, id := range except {
			if !r.due || slices.Contains(r.compared, id.Name()) {
				compared = append(compared, id.Name())
			}
		}
		r.due, r.compared, r.round = true, compared, r.round+1
	}
}

// noteCompared records a finished task, once the frames and their digests are on the disk.
func (st *Store) noteCompared(task *repairTask) {
	idx := st.indexFor(task.series)
	r := &idx.startupRepair
	note := func() {
		if r.member && r.round == task.round {
			st.stopAwaiting(idx, task.peer)
		}
	}
	switch {
	case !task.final || !r.due || slices.Contains(r.compared, task.peer):
	case st.repaired == 0: // Nothing was fetched, so nothing needs a sync. The frames that the station makes itself are synced when it finishes an epoch.
		note()
	default:
		st.whenSynced(note)
	}
}

// whenSynced calls then once all frames and their digests are durable. If the sync fails, or too many are waiting, then is never
// called, and a later comparison tries again.
func (st *Store) whenSynced(then func()) {
	if st.repairs.syncing >= maxRepairTasks {
		return
	}
	st.repairs.syncing++
	st.Chain.Sync(func(_ node.Now, chainErr error) {
		st.Sync(func(_ node.Now, err error) {
			st.repairs.syncing--
			if chainErr == nil && err == nil {
				then()
			}
		})
	})
}

// stopAwaiting counts a peer as compared. Once all members are, the postponed repairs from former members begin.
func (st *Store) stopAwaiting(idx *seriesIndex, peer string) {
	if r := &idx.startupRepair; r.due && !slices.Contains(r.compared, peer) {
		r.compared = append(r.compared, peer)
		if st.awaitedMember(idx) == "" {
			st.repairs.tasks, r.postponed = append(st.repairs.tasks, r.postponed...), nil
		}
		_, r.due = st.awaited(idx)
	}
}
