package station

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A reading that has missed its first grace is logged in the oldest second that is open, its second of arrival. That decides
// its grace. Nothing is looked up: a repeat is acknowledged too, and dropped when the grace's frame is made.
// Only after its last grace is a reading looked up, among all that arrived from its own second to that grace's end.
//
// Both are the work of the station that writes the second of arrival. A batch waits there, in a queue, while live readings need the log
// or the group's past lacks what it needs.

const (
	// Delayed readings are appended only while fewer bytes than this are not yet durable, and a narrow uplink needs less time for those.
	maxDelayedInflight, maxDelayedUplink = maxInflight / 2, 100 * time.Millisecond
	// Routers are asked to shed them while so many bytes wait.
	maxDelayedWaiting = 2 << 20
	// finalKept is how long a second stays in memory after its last lookup.
	finalKept = 2 * time.Second
)

// A finalSecond is one whose last grace is over, and that has been read for lookups.
type finalSecond struct {
	*ledger.Final
	usedAt time.Duration
}

// openSecond returns the oldest second whose first grace is not about to end, by the clock.
func (s *Station) openSecond(now node.Now) reading.Second {
	return s.view.City.Schedule.Open(s.schedule.Clock(now) + onTime.Milliseconds())
}

// arrivalWriter returns nil unless the station writes the group's oldest open second.
func (g *group) arrivalWriter(now node.Now) *writer {
	open := g.station.openSecond(now)
	for _, seat := range g.seats {
		w := seat.writer
		if w == nil || seat.End() != 0 && w.closed+1 >= seat.End() {
			continue
		}
		precedes := func(e epoch.Epoch) bool { return e.Number < seat.id.Number && !e.Fenced && !e.Closed }
		if seat.First() <= open || !slices.ContainsFunc(g.row().Epochs, precedes) {
			return w
		}
	}
	return nil
}

// takeDelayed is take for a batch of seconds that have later graces, and have missed the first.
func (g *group) takeDelayed(now node.Now, from acks.Origin, b packed.Batch) bool {
	if g.arrivalWriter(now) == nil {
		return false
	}
	g.delayed.Add(now, from, b)
	return true
}

// answerDelayed saves or looks up such a batch, or reports false if it must wait.
func (g *group) answerDelayed(now node.Now, from acks.Origin, b packed.Batch) bool {
	w, at := g.arrivalWriter(now), b.Second()
	if w == nil {
		g.station.replies.Return(from)
		return true
	}
	arrival, contested := w.closed+1, w.contestedThrough()
	switch second := g.past.seconds[at]; {
	case b.Delayed():
	case second == nil || at >= arrival:
		return g.refuseIfLacking(from, at, at)
	case arrival > lastDue(at, second.graces):
		return g.lookUpFinal(now, from, b) || g.refuseIfLacking(from, at, lastDue(at, second.graces))
	case at <= contested:
		g.station.replies.Unknown(from)
		return true
	}
	if !w.hasRoomForDelayed() || arrival > w.seat.Mark() || !w.keepsOrder(arrival) {
		return false
	}
	accepted, reply := g.screen(b, contested, arrival, from.Lent)
	if accepted.Len() == 0 {
		g.station.replies.Others(from, reply)
	} else {
		w.offered.Add(accepted)
		w.enqueue(now, queued{from: from, reply: reply}, accepted)
	}
	return true
}

// Of two copies, the one with the earlier second of arrival stands. So a reading is acknowledged only once no copy of it can be logged
// in an earlier second. Clocks cannot show that: a fenced writer may run on beyond a cut, and be any time behind.

// mayTakeMore reports whether an epoch is before the writer's, and is not known to have sealed its last second.
func (w *writer) mayTakeMore(e *epoch.Epoch) bool {
	return e.Number < w.seat.id.Number && !e.Closed && w.station.anchor(e, ownership.Forever).Second+1 < cmp.Or(e.End, w.seat.First())
}

// keepsOrder reports false while delayed readings must wait for the seals that a switch or a hand-over has left to be made.
func (w *writer) keepsOrder(arrival reading.Second) bool {
	handsOver := func(e epoch.Epoch) bool { return !e.Fenced && w.mayTakeMore(&e) }
	return arrival >= w.leastArrival && !slices.ContainsFunc(w.group.row().Epochs, handsOver)
}

// contestedThrough returns the newest second whose delayed readings a fenced epoch may still take. Those are unknown until its close,
// like the readings of its seconds in doubt, which hold up their frames anyway.
func (w *writer) contestedThrough() (through reading.Second) {
	for _, e := range w.group.row().Epochs {
		if e.Fenced && w.mayTakeMore(&e) {
			through = cmp.Or(e.End, w.seat.First()) - 1
		}
	}
	return through
}

// refuseIfLacking says unknown, and reports true, if the past lacks one of some seconds and is not about to get it. One that is
// in doubt may take hours, and a queue that is always behind has the lookups of other seconds shed.
func (g *group) refuseIfLacking(from acks.Origin, first, last reading.Second) bool {
	p := g.past
	if last = min(last, g.station.schedule.Sealing()-pushedWithin-1); first > last || p.known.Covers(first, last) || p.loading || g.laterDue {
		return false
	}
	g.station.replies.Unknown(from)
	return true
}

func (w *writer) hasRoomForDelayed() bool {
	waiting, width := len(w.queue)+w.pendingBytes, w.station.meter.UplinkLimit()
	return waiting < maxDelayedInflight && (width == 0 || float64(waiting) < width*maxDelayedUplink.Seconds())
}

// lastDue returns the due second of a second's last grace.
func lastDue(at reading.Second, graces []reading.Second) reading.Second {
	if len(graces) == 0 {
		return at
	}
	return at + graces[len(graces)-1]
}

// screen returns those of a batch's readings that can be saved in a second of arrival, and the reply that holds once they are durable.
// The result is valid until the next call.
func (g *group) screen(b packed.Batch, contested, arrival reading.Second, lent bool) (packed.Batch, wire.Ack) {
	s, p, block := g.station, g.past, b.Block()
	accepted := packed.NewDelayedBatch(s.buffer, arrival, block).Fill()
	reply := wire.Ack{Statuses: make([]reading.Status, b.Len()), Delays: s.view.City.Schedule.Delays()}
	explained := map[reading.Second]bool{} // by second and place
	var screen ledger.Screen
	var screened *pastSecond
	newest := p.seconds[p.newest]
	for i := range reply.Statuses {
		at, r, second := b.SecondOf(i), b.At(i), newest
		if at < p.alikeFrom || at > p.newest {
			second = p.seconds[at]
		}
		if second == nil || at <= contested || at >= arrival || arrival > lastDue(at, second.graces) {
			reply.Statuses[i] = ownership.BySecond
			continue
		}
		if second != screened {
			screen, screened = second.owner.In(block), second
		}
		switch reply.Statuses[i] = screen.Status(r, lent); reply.Statuses[i] {
		case reading.Saved:
			reply.Statuses[i] = second.savedAfter(arrival-at, reply.Delays)
			accepted.Add(r, arrival-at)
		case ownership.NotOwner:
			if key := at<<8 | reading.Second(r.Place()); !explained[key] {
				explained[key] = true
				reply.Transfers = second.owner.AppendLent(reply.Transfers, r.Cell(&s.view.City.Grid, block), at)
			}
		}
	}
	s.buffer = accepted.Batch()
	return s.buffer, reply
}

// savedAfter returns the status of a reading that is saved so many seconds after this one, given the delays of all the city's graces.
func (second *pastSecond) savedAfter(lag reading.Second, all []reading.Second) reading.Status {
	missed := 0
	for _, delay := range second.graces {
		if delay < lag {
			missed++
		}
	}
	if len(second.graces) < len(all) {
		missed = slices.Index(all, second.graces[missed])
	}
	return reading.SavedLater(missed)
}

func (g *group) lookUpFinal(now node.Now, from acks.Origin, b packed.Batch) bool {
	s, final := g.station, g.finals[b.Second()]
	// A close may have settled the last grace early, and the sender is not late yet.
	if final == nil || lastDue(final.At, final.Graces) > s.schedule.Sealable(s.schedule.Clock(now)) {
		return false
	}
	final.usedAt = now.Mono
	reply := wire.Ack{Statuses: final.Lookup(b), Delays: final.Graces}
	for _, cell := range b.CellsWith(&s.view.City.Grid, reply.Statuses, ownership.NotOwner) {
		reply.Transfers = final.Owner.AppendLent(reply.Transfers, cell, final.At)
	}
	s.replies.Others(from, reply)
	return true
}

// isFinalOnDisk reports whether a second can be read for lookups, and has not been.
func (g *group) isFinalOnDisk(at reading.Second) bool {
	second := g.past.seconds[at]
	return second != nil && g.finals[at] == nil && g.canRead(at, lastDue(at, second.graces))
}

func (g *group) loadFinal(at reading.Second, done func(node.Now, [][]byte)) {
	var final *ledger.Final
	p, read := g.past, g.readPast(at, g.ledger.NewReader(nil))
	g.station.Env.Background(func() { read.run(func(second *ledger.Past) { final = second.Final() }) }, func(now node.Now) {
		if g.finishRead(now, p, read); final == nil {
			done(now, nil)
			return
		}
		g.finals[at] = &finalSecond{final, now.Mono}
		done(now, [][]byte{read.Delayed})
	})
}

// evictFinals drops the seconds that are no longer asked about, and those for which there is no room.
func (g *group) evictFinals(now node.Now) {
	readings := 0
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(g.finals))) {
		if readings += g.finals[at].Len(); readings > maxCached || now.Mono-g.finals[at].usedAt > finalKept {
			delete(g.finals, at)
		}
	}
}
