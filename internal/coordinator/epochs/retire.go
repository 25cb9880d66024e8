package epochs

import (
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file adds groups, and retires them.
//
// A group that has lost its shards runs on, with empty frames, until no node asks about the seconds in which it had any. So it answers
// lookups, repairs its frames and replaces its members as every group does, and can be given shards again at once.

// IsAvailable reports whether a station may be given a new seat.
func (m *Manager) IsAvailable(now node.Now, id city.StationID) bool {
	return m.timeKnown && m.isAvailable(now, id)
}

// CanSeat reports whether there are stations for a new group.
func (m *Manager) CanSeat(now node.Now) bool {
	return m.timeKnown && len(m.seatingAt(now).available.Fill(nil)) == city.GroupSize
}

// AddGroup adds a group without shards to b, if three stations are available. The id must be new, or that of a group without
// members. placed says that the planner has chosen the group's usual members (view.Group.Placed).
func (m *Manager) AddGroup(now node.Now, b *state.Batch, id city.GroupID, writer city.StationID, placed bool) {
	var seats []city.StationID
	if m.isAvailable(now, writer) {
		seats = append(seats, writer)
	}
	seats = m.seatingAt(now).available.Fill(seats)
	if len(seats) < city.GroupSize {
		return
	}
	m.seating.count(nil, seats)
	m.Log.Info("adding a group", "group", id, "members", seats)
	old := m.View.Groups[id]
	row := NewGroup(id, seats, max(old.First, reading.SecondOf(m.millis(now))))
	row.Placed, row.Masks, row.Destinations, row.Epochs[0].Shards = placed, old.Masks, old.Destinations, []city.ShardID{}
	if len(old.Epochs) > 0 {
		row.Epochs[0].Number = old.Epochs[0].Number + 1
	}
	state.Put(&b.Groups, id, row)
}

// retire takes an idle group a step towards its end. It notes since when the group has been idle, marks it as retired once
// nothing of it is needed, and removes its members once its epochs are over.
func (g *group) retire() {
	if g.row.Retired {
		g.dismissMembers()
		return
	}
	switch idle := g.isIdle(); {
	case !idle && g.row.IdleSince != 0:
		g.row.IdleSince, g.changed = 0, true
	case idle && g.row.IdleSince == 0:
		g.row.IdleSince, g.changed = reading.SecondOf(g.millis(g.now)), true
	case idle && !g.named[g.id] && g.row.Inherited == nil && (g.row.IdleSince < g.oldestAsked() || g.hasSavedNothing()):
		g.Log.Info("retiring a group", "group", g.id)
		g.row.Retired, g.changed = true, true
	}
}

// isIdle reports whether the group has no shard and no loan, and is not about to get one.
func (g *group) isIdle() bool {
	if len(g.shardsOf(g.newest())) > 0 || len(g.changing[g.id]) > 0 || g.isSpare() {
		return false
	}
	if _, report := g.Registry.GroupLeader(g.now, g.id); report != nil && len(report.Cells) > 0 { // It still borrows slots, from a home whose view may be stale.
		return false
	}
	for _, home := range g.b.Homes.Put {
		if home.Newest() == g.id {
			return false
		}
	}
	for _, plan := range []map[grid.Cell]view.CellPlan{g.View.Plan, g.b.Plan.Put} {
		for _, cell := range plan {
			if cell.SlotsFor(g.id) != 0 {
				return false
			}
		}
	}
	return true
}

// isSpare reports whether the group is there to borrow for a station that the city file lacks.
func (g *group) isSpare() bool {
	return !g.row.Placed && !g.View.City.HasStation(g.id) && g.Registry.ByID[g.id] != nil
}

// hasSavedNothing reports whether the group belongs to a station that the city file lacks, and was never lent anything.
func (g *group) hasSavedNothing() bool {
	if g.View.City.HasShard(g.id) || g.row.Placed {
		return false
	}
	for _, other := range g.View.Groups {
		if slices.Contains(other.Destinations, g.id) {
			return false
		}
	}
	return true
}

// dismissMembers removes a retired group's members and epochs, once all those have ended. It leaves a row from which a later
// group with the same id can go on.
func (g *group) dismissMembers() {
	var end reading.Second
	for _, e := range g.row.Epochs {
		if e.End == 0 || !e.Closed && !e.Fenced {
			return
		}
		end = max(end, e.End)
	}
	for _, e := range g.row.Epochs {
		g.release(e.ID)
	}
	g.row, g.changed = withoutMembers(g.row, epoch.ID{Group: g.id, Number: g.newest().Number + 1}, end), true
}

// withoutMembers returns the row of a group that has no members, and no readings from the second end on. It keeps the group's
// masks, and the number that its epochs have reached.
func withoutMembers(row view.Group, last epoch.ID, end reading.Second) view.Group {
	empty := epoch.Epoch{ID: last, Shards: []city.ShardID{}, First: end, Closed: true}
	return view.Group{Retired: true, First: end, Epochs: []epoch.Epoch{empty}, Masks: row.Masks, Destinations: row.Destinations}
}
