package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Members that have all lost their disks look like founders, and members that were all put back from
// copies look like survivors of a power cut. Either would seal the lost seconds as empty. Only somebody
// outside the group can tell, so the coordinators record each log's commit index in the view. Members
// that cannot find that much of the log stay mute and say so, and the group is given a new epoch.
//
// The index is recorded before a log may save anything, whenever a member
// starts, and periodically, for the case that the coordinators go down with the members.

// All commit indexes are recorded this often. Every node is sent them, so a large city takes longer.
const (
	recordEvery    = 10 * time.Second
	recordPerGroup = 150 * time.Millisecond
)

// commitIndexes is what the leader has heard of the logs, and when it will record that.
type commitIndexes struct {
	heard    map[control.GroupRef]uint64
	founding bool // a new log waits to be recorded
	allAt    time.Duration
}

func (l *leader) hearCommitIndex(g *wire.GroupLoad) {
	c, ref := &l.indexes, control.GroupRef{Group: g.Group, Epoch: g.Epoch}
	if row, exists := l.state.view.Groups[g.Group]; exists && row.Epoch == g.Epoch && g.Committed > c.heard[ref] {
		c.heard[ref] = g.Committed
		c.founding = c.founding || row.Bootstrapping
	}
}

// recordCommitIndexes adds to a batch those that are due. A station cannot start before
// its registration is in its view, so it also sees the indexes that are written with that.
func (l *leader) recordCommitIndexes(now node.Now, b *batch) {
	c, groups := &l.indexes, l.state.view.Groups
	all := now.Mono >= c.allAt
	if !all && !c.founding && len(b.Nodes.Put) == 0 {
		return
	}
	registers := func(station city.StationID) bool {
		_, put := b.Nodes.Put[station.Name()]
		return put
	}
	for id := range groups {
		row, _ := lookUp(groups, &b.Groups, id)
		index := c.heard[control.GroupRef{Group: id, Epoch: row.Epoch}]
		if index > row.Committed && (all || row.Bootstrapping || slices.ContainsFunc(row.Members, registers)) {
			row.Committed = index
			row.Bootstrapping = false
			put(&b.Groups, id, row)
		}
	}
	c.founding = false
	if all {
		c.allAt = now.Mono + max(recordEvery, recordPerGroup*time.Duration(len(groups)))
	}
}

// replaceLostLogs gives a new epoch to each group of which most members say that its log is lost.
// Those stay mute, so the old epoch can save nothing more.
func (l *leader) replaceLostLogs(now node.Now, b *batch) {
	for _, id := range slices.Sorted(maps.Keys(l.state.view.Groups)) {
		g, lost := l.state.view.Groups[id], 0
		for _, station := range g.Members {
			if said := l.progress(now, station, id); said != nil && said.Lost {
				lost++
			}
		}
		if 2*lost <= len(g.Members) {
			continue
		}
		if _, said := l.groupLeader(now, id); said == nil {
			next := l.nextEpoch(now, id, g, g.Members)
			l.config.Log.Error("saved readings are lost, so the group begins a new log", "group", id, "members", g.Members, "epoch", next.Epoch, "first", next.First)
			put(&b.Groups, id, next)
		}
	}
}

func (l *leader) nextEpoch(now node.Now, id city.StationID, g view.Group, members []city.StationID) view.Group {
	return plan.NewGroup(members, g.Epoch+1, max(l.clock.Second(now), g.First, l.newestSeal(id))+epochLead)
}

// lostLogs counts the groups whose log was replaced so lately that a window may still need the old one.
func (l *leader) lostLogs(now node.Now) (n int) {
	for _, g := range l.state.view.Groups {
		if g.Epoch > 0 && g.First > l.clock.Second(now)-reading.Second(l.config.City.RetentionS) {
			n++
		}
	}
	return n
}
