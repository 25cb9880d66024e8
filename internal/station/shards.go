package station

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/observed"
)

// This file is a station's part in moving a shard, whose steps package ownership lists. The writer of the old home's first epoch without
// the shard tells the new home where that epoch began. So a move that has begun ends without the coordinators.

// A release identifies one move of a shard. The old home's word for it is the second from which that home no longer has the
// shard.
type release struct {
	shard     city.ShardID
	announced int64
}

// moving is a writer's part in the moves that concern its seconds.
type moving struct {
	shards []city.ShardID // the shards that its epoch lists or that it is taking, in order
	taking []shardMove
	given  []shardMove // the shards that its epoch has given up
}

type shardMove struct {
	shard city.ShardID
	ownership.Move
}

// followHomes lists the writer's moves.
func (w *writer) followHomes() {
	homes, e := w.station.view.Homes, w.seat.Epoch()
	w.moving = moving{shards: e.Homes()}
	for _, shard := range slices.Sorted(maps.Keys(homes)) {
		listed := slices.Contains(e.Homes(), shard)
		for _, m := range homes[shard].Moves {
			switch {
			case listed:
			case m.To == w.group.id && (m.Settled == 0 || m.Settled > max(w.closed+1, w.seat.First())):
				w.taking, w.shards = append(w.taking, shardMove{shard, m}), city.Union(w.shards, []city.ShardID{shard})
			case m.From == w.group.id && m.Settled == 0 && e.Number > m.After:
				w.given = append(w.given, shardMove{shard, m})
			}
		}
	}
}

// forgetReleases drops what old homes have said about moves that the view no longer has.
func (g *group) forgetReleases() {
	maps.DeleteFunc(g.released, func(r release, _ reading.Second) bool {
		return !slices.ContainsFunc(g.station.view.Homes[r.shard].Moves, func(m ownership.Move) bool { return m.Announced == r.announced })
	})
}

// releasedFrom returns a second from which the old home is known not to have a shard, or Forever.
func (g *group) releasedFrom(m shardMove) reading.Second {
	return min(cmp.Or(m.Released, ownership.Forever), cmp.Or(g.released[release{m.shard, m.Announced}], ownership.Forever))
}

// takeShards logs, in each open second that allows it, that the group is the home of the shards that their old homes have
// released. It skips a second whose speculative frame has been sent.
func (w *writer) takeShards() {
	for at := max(w.closed, w.speculated) + 1; at <= w.seat.Mark() && len(w.taking) > 0; at++ {
		var shards []city.ShardID
		for _, m := range w.taking {
			if max(m.Earliest, w.group.releasedFrom(m)) <= at && at < cmp.Or(m.Settled, ownership.Forever) {
				shards = append(shards, m.shard)
			}
		}
		if len(shards) > 0 && w.second(at) != nil {
			w.second(at).TakeShards(shards, w.append)
		}
	}
}

// tellReleased tells the new homes' members of the shards that the writer's epoch has given up.
func (w *writer) tellReleased(now node.Now) {
	s := w.station
	var messages []*wire.Released
	for _, m := range w.given {
		i := slices.IndexFunc(messages, func(r *wire.Released) bool { return r.To == m.To && r.Announced == m.Announced })
		if i < 0 {
			i, messages = len(messages), append(messages, &wire.Released{From: m.From, To: m.To, Announced: m.Announced, Second: w.seat.First()})
		}
		messages[i].Shards = append(messages[i].Shards, m.shard)
	}
	for _, m := range messages {
		m.Feeders = w.tracker.FeedersOf(m.Shards)
		for _, id := range s.view.StationsOf(m.To) {
			if id == s.ID {
				s.receiveReleased(now, s.name, m)
			} else {
				s.Env.Send(id.Name(), m)
			}
		}
	}
}

// receiveReleased keeps an old home's word that it has given some shards up from a second on. Every member keeps it, so that a
// new writer need not wait for the next message.
func (s *Station) receiveReleased(now node.Now, from string, m *wire.Released) {
	g := s.findGroup(m.To)
	if g == nil || m.Second <= 0 || !s.view.MayLead(from, m.From) {
		return
	}
	for _, shard := range m.Shards {
		move := s.view.Homes[shard].Moving()
		if move != nil && move.From == m.From && move.To == m.To && move.Announced == m.Announced {
			key := release{shard, m.Announced}
			g.released[key] = min(m.Second, cmp.Or(g.released[key], m.Second))
		}
	}
	for _, seat := range g.seats {
		if w := seat.writer; w != nil {
			w.takeShards()
			w.tracker.Recall(now, m.Feeders)
		}
	}
}

// withoutEpoch returns an empty second, for looking up readings of a second in which the group had no epoch. It has only the
// shards that can have had no other home then, since only their readings are certain to be late.
func (g *group) withoutEpoch(at reading.Second) *ledger.Second {
	v, shards := g.station.view, []city.ShardID{}
	for _, e := range g.row().Epochs {
		for _, shard := range e.Homes() {
			if v.Homes.At(shard, at).IsOnly(g.id) {
				shards = city.Union(shards, []city.ShardID{shard})
			}
		}
	}
	return g.ledger.In(&epoch.Epoch{Shards: shards}).Open(at)
}

// homeStation returns the station that has the group's id, if that station's shard is the epoch's only one, and otherwise
// observed.NoHome. Most of such a group's readings come in at that station.
func (seat *seat) homeStation() city.StationID {
	if g := seat.group; seat.Epoch().Shards == nil && g.station.view.City.HasStation(g.id) {
		return g.id
	}
	return observed.NoHome
}
