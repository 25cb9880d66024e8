package station

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A station holds a second of an epoch at rest if its own log has all the second's entries, or it
// has copied them (logcopy.go). This file serves held seconds to the other members.

// A heldAsker is a station for which an epoch's log is being read.
type heldAsker struct {
	epoch epoch.ID
	name  string
}

// periodIn returns the first second of the period that contains at, or the epoch's first second if that is later.
func (g *group) periodIn(e *epoch.Epoch, at reading.Second) reading.Second {
	first, _ := g.ledger.Period(at)
	return max(first, e.First)
}

func (g *group) hasCopied(at reading.Second) bool { return g.station.copied.Has(g.id, at) }

// findHeld finds which of some seconds of one period the station holds, and gives them to done in a later call of the logic. A
// log may have only a part of a second, which only replaying it can show. That costs as much as saving it did, so it is skipped
// where the log is known to be whole.
func (g *group) findHeld(e *epoch.Epoch, from, through reading.Second, done func(node.Now, []reading.Second)) {
	var held, logged []reading.Second
	for at := from; at <= through; at++ {
		seat := g.logOf(at)
		isLogged := seat != nil && seat.id == e.ID
		if g.hasCopied(at) || isLogged && seat.IsWhole(g.periodIn(e, at)) && seat.IsWhole(at) {
			held = append(held, at)
		} else if isLogged {
			logged = append(logged, at)
		}
	}
	if len(logged) == 0 {
		g.station.Env.Background(func() {}, func(now node.Now) { done(now, held) })
		return
	}
	isLogged := func(at reading.Second) bool { return slices.Contains(logged, at) }
	g.logOf(logged[0]).readBack(logged[0], isLogged, func(now node.Now, seconds map[reading.Second]*ledger.Second, _ [][]byte, _ bool) {
		done(now, append(held, slices.DeleteFunc(logged, func(at reading.Second) bool { return seconds[at] == nil })...))
	})
}

// sharedWith returns the group and the epoch that a request is about, or nil if the request must be ignored. Logs name vehicles,
// so only a member of that epoch is answered, only for the epoch's own seconds, and only while little is queued for it.
func (s *Station) sharedWith(name string, m wire.LogRequest) (*group, *epoch.Epoch) {
	id, isStation := city.StationNamed(name)
	e := s.epoch(m.Epoch)
	if e == nil || !isStation || e.Seat(id) < 0 || m.Second < e.First || m.Second > e.LastFramed() || s.Env.Queued(name) >= limits.ForwardQueueBytes {
		return nil, nil
	}
	return s.findGroup(e.Group), e
}

// sendHeld tells another member which seconds of a period this station holds. It ignores the request until the station has
// finished the epoch, since it needs the digests to tell. The member asks again.
func (s *Station) sendHeld(to string, m *wire.HeldRequest) {
	g, e := s.sharedWith(to, wire.LogRequest(*m))
	asker := heldAsker{m.Epoch, to}
	if g == nil || !e.HasRested() || !s.hasFinished(e) || g.answering[asker] {
		return
	}
	g.answering[asker] = true
	g.findHeld(e, g.periodIn(e, m.Second), m.Second, func(_ node.Now, held []reading.Second) {
		delete(g.answering, asker)
		s.Env.Send(to, &wire.HeldReply{HeldRequest: *m, Held: held})
	})
}

// sendLog gives another member of an epoch the entries of a second, as this station's log or its copy has them.
func (s *Station) sendLog(to string, m *wire.LogRequest) {
	g, _ := s.sharedWith(to, *m)
	if g == nil {
		return
	}
	reply, member := &wire.LogReply{LogRequest: *m}, s.host.Member(m.Epoch)
	if g.hasCopied(m.Second) {
		s.copied.Read(g.id, m.Second, func(_ node.Now, entries [][]byte, ok bool) {
			reply.Entries, reply.Vouches = entries, ok
			s.Env.Send(to, reply)
		})
		return
	}
	if member != nil {
		reply.Entries, reply.Vouches = member.Entries(m.Second), member.Vouches(m.Second)
	}
	if member == nil || reply.Entries != nil || !member.Has(m.Second) {
		s.Env.Send(to, reply)
		return
	}
	member.Read(m.Second, m.Second, func(_ node.Now, seconds [][][]byte, err error) {
		if err == nil {
			reply.Entries = seconds[0]
		}
		s.Env.Send(to, reply)
	})
}

// loadCopy brings a copied second into memory, for lookups.
func (g *group) loadCopy(at reading.Second, done func(node.Now, [][]byte)) {
	g.station.copied.Read(g.id, at, func(now node.Now, entries [][]byte, ok bool) {
		e := g.epochAt(at)
		group := g.ledger.In(cmp.Or(e, new(epoch.Epoch)))
		g.loadWith(at, entries, done, func() *ledger.Second {
			if second, err := group.ReplayAlone(at, entries); ok && e != nil && err == nil {
				return second
			}
			return nil
		})
	})
}

// loadWith runs replay in the background, and keeps the resulting second in memory for lookups. If replay returns nil, it
// remembers that the second cannot be looked up here.
func (g *group) loadWith(at reading.Second, entries [][]byte, done func(node.Now, [][]byte), replay func() *ledger.Second) {
	var second *ledger.Second
	g.station.Env.Background(func() { second = replay() }, func(now node.Now) {
		if second != nil {
			g.remember(now, second)
		} else if g.sealed[at] == nil {
			g.sealed[at] = &sealedSecond{keptAt: now.Mono}
		}
		done(now, append(slices.Clip(entries), nil))
	})
}
