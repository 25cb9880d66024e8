package epochs

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file takes a shard through the steps of a move, which package ownership lists. A move is announced, becomes due once the
// nodes have heard of it, is released when an epoch of the old home begins without the shard, and is settled when an epoch of the
// new home begins with it.
//
// A commit may be written only in part, and groups' rows come before those of homes. So a home's row may rest on the groups' rows
// of the same commit, but an epoch's shards follow only from homes that are committed.

const (
	// A move waits at least leastNotice for the mergers to subscribe to the new home, and at most mostNotice for a node whose view is behind.
	leastNotice, mostNotice = time.Second, time.Minute
	// releasesAtOnce bounds the groups that begin to give up shards in one tick.
	releasesAtOnce = 32
)

// moves indexes the committed moves of shards from one home group to another.
type moves struct {
	moving   []city.ShardID                  // in order
	changing map[city.GroupID][]city.ShardID // by group: the moving shards that it gives or takes
	given    map[city.GroupID][]city.ShardID // by group: the shards that remembered moves have given it
	named    map[city.GroupID]bool           // the groups that any remembered move names
	seenAt   map[int64]time.Duration         // by the revision that announced some moves: when this term first saw them wait
}

func (m *Manager) followHomes(u *view.Update) {
	m.moves = moves{changing: map[city.GroupID][]city.ShardID{}, given: map[city.GroupID][]city.ShardID{}, named: map[city.GroupID]bool{}, seenAt: m.seenAt}
	for _, shard := range slices.Sorted(maps.Keys(m.View.Homes)) {
		home := m.View.Homes[shard]
		for _, move := range home.Moves {
			m.given[move.To], m.named[move.From], m.named[move.To] = append(m.given[move.To], shard), true, true
		}
		if move := home.Moving(); move != nil {
			m.moving = append(m.moving, shard)
			m.changing[move.From], m.changing[move.To] = append(m.changing[move.From], shard), append(m.changing[move.To], shard)
			if _, changed := u.Homes.Put[shard]; changed && move.Due && move.Released == 0 {
				m.news[move.From] = true
			}
		}
	}
	if len(m.moving) == 0 || m.seenAt == nil {
		m.seenAt = map[int64]time.Duration{}
	}
}

// Moving returns how many shards are on their way to another home.
func (m *Manager) Moving() int { return len(m.moving) }

// Move announces that a shard is to have another home, which must have a row once b is committed. It does nothing if the shard is moving.
func (m *Manager) Move(now node.Now, b *state.Batch, shard city.ShardID, to city.GroupID) {
	home := m.View.Homes.Of(shard)
	from := m.openGroup(now, b, home.Newest())
	target, _ := state.LookUp(m.View.Groups, &b.Groups, to)
	if home.Moving() != nil || from.id == to || len(from.row.Epochs) == 0 || len(target.Epochs) == 0 || target.Retired {
		return
	}
	move := ownership.Move{From: from.id, To: to, After: from.newest().Number, Announced: b.Revision, Earliest: max(from.unrecorded(), target.First)}
	home.Moves = append(slices.Clone(home.Moves), move)
	state.Put(&b.Homes, shard, home)
}

// unrecorded returns a second before which no epoch that is yet to be added can begin.
func (g *group) unrecorded() (s reading.Second) {
	for i := range g.row.Epochs {
		s = max(s, g.row.Epochs[i].First, g.row.Epochs[i].Record.Second+1)
	}
	return s
}

// shardsOf returns an epoch's shards. The group of a station that the city file lacks has none, although Homes would give the
// group's id as one.
func (m *Manager) shardsOf(e *epoch.Epoch) []city.ShardID {
	if e.Shards == nil && !m.View.City.HasShard(e.Group) {
		return nil
	}
	return e.Homes()
}

// wantedShards returns, in order, the shards that the group's next epoch should list.
func (g *group) wantedShards() []city.ShardID {
	shards := g.shardsOf(g.newest())
	for _, shard := range g.changing[g.id] {
		switch move := g.View.Homes[shard].Moving(); {
		case move.From == g.id && move.Due:
			shards = slices.DeleteFunc(slices.Clone(shards), func(other city.ShardID) bool { return other == shard })
		case move.To == g.id && move.Released != 0 && g.unrecorded() >= move.Released:
			shards = city.Union(shards, []city.ShardID{shard})
		}
	}
	return shards
}

// advanceMoves notes where the epochs have released or taken the moving shards. At a tick, it also lets moves begin.
func (m *Manager) advanceMoves(now node.Now, b *state.Batch, tick bool) {
	if len(m.moving) == 0 {
		return
	}
	seen, releasing := m.revisionSeen(now), map[city.GroupID]bool{}
	for _, shard := range m.moving {
		home := m.View.Homes[shard]
		move := *home.Moving()
		lists := func(e *epoch.Epoch) bool { return slices.Contains(e.Homes(), shard) }
		switch {
		case move.Released != 0:
			move.Settled = m.firstOf(b, move.To, func(e *epoch.Epoch) bool { return e.First >= move.Released && lists(e) })
		case move.Due:
			move.Released = m.firstOf(b, move.From, func(e *epoch.Epoch) bool { return e.Number > move.After && !lists(e) })
		case tick && (releasing[move.From] || len(releasing) < releasesAtOnce) && m.mayBegin(now, b, move, seen):
			move.Due, releasing[move.From] = true, true
		}
		if move == *home.Moving() {
			continue
		}
		if move.Settled != 0 {
			m.Log.Info("moved a shard", "shard", shard, "from", move.From, "to", move.To, "second", move.Released)
		}
		home.Moves = append(slices.Clone(home.Moves[:len(home.Moves)-1]), move)
		state.Put(&b.Homes, shard, home)
	}
}

// firstOf returns the first second of a group's oldest epoch that has begun and passes a test, or 0.
func (m *Manager) firstOf(b *state.Batch, group city.GroupID, test func(*epoch.Epoch) bool) reading.Second {
	row, _ := state.LookUp(m.View.Groups, &b.Groups, group)
	for i := range row.Epochs {
		if e := &row.Epochs[i]; e.First != 0 && test(e) {
			return e.First
		}
	}
	return 0
}

// revisionSeen returns a revision that the views of all stations have reached, or 0 while
// a station or a merger is silent. Nodes that count as dead are ignored.
func (m *Manager) revisionSeen(now node.Now) int64 {
	seen := m.View.Revision
	for _, member := range m.Registry.All {
		switch {
		case !member.Listed || m.Registry.Health(now, member) == plan.Dead:
		case member.Role == view.Merger && !member.Alive(now), member.Role == view.Station && m.heard(now, member.Station) == nil:
			return 0
		case member.Role == view.Station:
			seen = min(seen, m.stations[member.Station].revision)
		}
	}
	return seen
}

// mayBegin reports whether an announced move can become due. The nodes must have had time to hear of it, and both groups must be
// saving. The move can then be finished without the coordinators, and without a second that has no home.
func (m *Manager) mayBegin(now node.Now, b *state.Batch, move ownership.Move, seen int64) bool {
	if _, waits := m.seenAt[move.Announced]; !waits {
		m.seenAt[move.Announced] = now.Mono
	}
	if waited := now.Mono - m.seenAt[move.Announced]; waited < leastNotice || waited < mostNotice && seen < move.Announced {
		return false
	}
	from, to := m.openGroup(now, b, move.From), m.openGroup(now, b, move.To)
	unaware := func(p epoch.Process) bool {
		return to.isHeard(p.Station) && m.stations[p.Station].revision < move.Announced
	}
	return from.unrecorded() >= move.Earliest && from.isSaving() && to.isSaving() && !slices.ContainsFunc(to.newest().Members, unaware)
}

// isSaving reports whether the group's newest epoch is under way.
func (g *group) isSaving() bool {
	e := g.newest()
	return !e.Closed && !e.Frozen && e.First != 0 && g.watch(e.ID).mark >= e.First && g.watch(e.ID).stalledFor <= stalledAfter/2 && g.census(e).pairRuns
}

// forgetMoves drops the settled moves that are older than any second that a node may ask about.
func (m *Manager) forgetMoves(b *state.Batch) {
	oldest := m.oldestAsked()
	for shard, home := range m.View.Homes {
		if len(home.Moves) == 0 || home.Moving() != nil || home.Moves[0].Settled >= oldest || state.Touches(&b.Homes, shard) {
			continue
		}
		move := home.Moves[0]
		home.Group, home.Since, home.Moves = move.To, move.Settled, home.Moves[1:]
		home.Former = city.Union(home.Former, []city.GroupID{move.From})
		state.Put(&b.Homes, shard, home)
	}
}
