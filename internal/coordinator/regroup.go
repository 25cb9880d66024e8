package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// regrouping is what the leader remembers of the stations, so that it regroups only once they have settled.
type regrouping struct {
	stations    []city.StationID // in order
	steadySince time.Duration
}

// regroup carries out the planner's choice of groups, of their shards and of their usual members.
func (l *leader) regroup(now node.Now, b *state.Batch) {
	var stations []city.StationID
	for _, id := range slices.Sorted(maps.Keys(l.registry.ByID)) {
		if m := l.registry.ByID[id]; m.Listed && !m.Draining && !m.Banned {
			stations = append(stations, id)
		}
	}
	r := &l.regrouping
	busy := l.epochs.Moving() > 0 || !l.registry.MostAlive
	if busy || !slices.Equal(stations, r.stations) {
		r.stations, r.steadySince = stations, now.Mono
	}
	wanted := l.planner.Regroup(now.Mono, stations, now.Mono-r.steadySince)
	if l.config.Regroup != nil {
		wanted = l.config.Regroup(&l.state.View)
	}
	switch {
	case wanted != nil:
		l.carryOut(now, b, wanted)
	case !busy:
		l.addSpareGroups(now, b, stations)
		l.evenSeats(now, b, stations)
	}
}

// carryOut adds the wanted groups, and announces all the shards' moves in one commit, so that a later leader finishes them. It
// does nothing if some wanted group is retired, or cannot be given three stations.
func (l *leader) carryOut(now node.Now, b *state.Batch, wanted *plan.Grouping) {
	for _, g := range wanted.Groups {
		if row := l.state.View.Groups[g.ID]; g.New && !l.epochs.CanSeat(now) || !g.New && (row.Retired || len(row.Epochs) == 0) {
			return
		}
	}
	l.config.Log.Info("regrouping", "groups", len(wanted.Groups), "reason", wanted.Reason)
	for _, g := range wanted.Groups {
		row := l.state.View.Groups[g.ID]
		if g.New {
			l.epochs.AddGroup(now, b, g.ID, g.Writer, wanted.Placed)
		} else if row.Placed != wanted.Placed {
			row.Placed = wanted.Placed
			state.Put(&b.Groups, g.ID, row)
		}
		for _, shard := range g.Shards {
			l.epochs.Move(now, b, shard, g.ID)
		}
	}
}

// addSpareGroups gives a group to each station that the city file lacks, so that it can borrow slots. Where the planner places the groups, it gives such a station seats instead.
func (l *leader) addSpareGroups(now node.Now, b *state.Batch, stations []city.StationID) {
	v := &l.state.View
	for _, id := range stations {
		if len(v.Groups[id].Members) == 0 && !v.City.HasStation(id) && !l.planner.Places(stations) && l.epochs.IsAvailable(now, id) && l.epochs.CanSeat(now) {
			l.epochs.AddGroup(now, b, id, id, false)
		}
	}
}

// evenSeats lets the planner change the usual members of some groups, to even out the stations' seats. A group is left alone
// until its last such change has been carried out.
func (l *leader) evenSeats(now node.Now, b *state.Batch, stations []city.StationID) {
	v := &l.state.View
	isAvailable := func(id city.StationID) bool { return l.epochs.IsAvailable(now, id) }
	mayChange := func(id city.GroupID) bool {
		row := v.Groups[id]
		return !slices.ContainsFunc(row.InitialMembers, func(usual city.StationID) bool {
			return !slices.Contains(row.Members, usual) && slices.Contains(stations, usual)
		})
	}
	changes := l.planner.Even(stations, isAvailable, mayChange)
	for _, id := range slices.Sorted(maps.Keys(changes)) {
		l.config.Log.Info("evening out the seats", "group", id, "members", changes[id], "before", v.Groups[id].InitialMembers)
		state.Put(&b.Groups, id, placed(v.Groups[id], changes[id]))
	}
}

// placed returns a group's row with other usual members.
func placed(row view.Group, usual []city.StationID) view.Group {
	row.InitialMembers, row.Placed = usual, true
	if i := slices.Index(row.Members, usual[0]); i > 0 {
		row.Members = slices.Concat(usual[:1], row.Members[:i], row.Members[i+1:])
	}
	return row
}
