package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/repeats"
)

// This file refills the index of repeats from the store of arrivals, a period at a time and newest first, since most delayed
// readings are recent. A period is decoded in the background, and put in the index in small steps between the seals.
//
// A period of a surge can be larger than the station's memory. So only a few of its seconds are decoded at a time, the index makes
// room for them and for their dictionaries, and a station's groups take turns once their refills hold much.
//
// An hour of a hub's arrivals takes minutes to read. A refill that has not ended after hurriedFor therefore rests half of the
// time, or the station would have to shed readings to make room for it. From then on batches no longer wait for the refill, since
// nearly every batch has some old reading. Such readings are unknown meanwhile.

const hurriedFor = 2 * delayedPatience

// indexedAtOnce is about how many readings one such step takes.
const indexedAtOnce = 1 << 15

// refilling is the state of refilling a group's index of past readings from its arrivals.
type refilling struct {
	wantedFrom     reading.Second // the index needs the delayed readings that arrived from this second on
	wantedPunctual repeats.Seconds

	period    *periodRead // nil between periods
	decoding  bool        // the background has the period
	unindexed []readSecond
	held      int  // the bytes that the period takes, as far as they are known
	waits     bool // for other groups' refills to hold less

	began, periodBegan time.Duration // when the refill and its latest period began; began is 0 unless a refill is under way
	restsUntil         time.Duration // when a long refill goes on, or 0 if it is not resting
}

func (r *refilling) isLong(now node.Now) bool { return r.began != 0 && now.Mono-r.began > hurriedFor }

// A periodRead is a period that is being decoded, oldest second first.
type periodRead struct {
	first   reading.Second
	pending []readSecond
	reader  *ledger.Reader // has the dictionaries of the seconds so far

	// These are for one step. The reader may need any earlier second for a dictionary, but mostly needs none.
	reads map[reading.Second]framestore.Read
	begun []reading.Second
	last  ledger.Arrivals
}

// A readSecond is what has been decoded of a second's arrivals.
type readSecond struct {
	at                reading.Second
	ledger            *ledger.Group
	delayed, punctual bool // which kinds of its readings the index wanted
	lent              []frame.Transfer
	batches           []packed.Batch
	err               error
}

// refill starts to read the newest wanted period that the store has, unless a read is under way. On the way it marks as covered
// the wanted seconds that have no epoch, and so no readings. It marks as tried those that the store lacks, and has the store
// repair them.
func (g *group) refill(now node.Now) {
	s, p, series := g.station, g.past, g.series(wire.ArrivalsDelay)
	var next reading.Second
	advertised := false
	look := func(c *coverage, at reading.Second) {
		switch e := g.epochAt(at); {
		case g.predates(at) || g.hasNoEpoch(at):
			p.delayed.add(at)
			p.punctual.add(at)
			g.recheck = true
		case c.tried.Has(at):
		case s.arrivals.Has(series, at):
			next = max(next, at)
		case at < s.schedule.Sealing()-pushedWithin || e != nil && e.Fenced && !e.Closed:
			c.tried.Add(at)
			if !advertised {
				s.arrivals.Advertise(g.id)
				advertised = true
			}
		}
	}
	for at := range p.delayed.has.Missing(max(p.wantedFrom, p.index.Oldest()), g.newestOver()) {
		look(&p.delayed, at)
		if next != 0 {
			break
		}
	}
	for at := range p.wantedPunctual.All {
		if at < next {
			break
		} else if p.punctual.has.Has(at) {
			p.wantedPunctual.Remove(at)
		} else {
			look(&p.punctual, at)
		}
	}
	switch {
	case p.period != nil:
	case next == 0:
		p.began, p.waits = 0, false
	case p.restsUntil == 0 && g.indexHasRoom():
		p.began, p.periodBegan = cmp.Or(p.began, now.Mono), now.Mono
		p.waits = s.heldByRefills() >= s.decodedAtOnce()
		if !p.waits {
			g.beginPeriod(next)
		}
	}
}

// decodedAtOnce returns the bytes of readings after which a refill stops decoding, until the index has them.
func (s *Station) decodedAtOnce() int { return s.indexMemory() / 16 }

func (s *Station) heldByRefills() (bytes int) {
	for _, g := range s.groups {
		if g.past != nil {
			bytes += g.past.held
		}
	}
	return bytes
}

// beginPeriod starts to decode what the past lacks and wants of the period that has a second.
func (g *group) beginPeriod(at reading.Second) {
	s, p, series := g.station, g.past, g.series(wire.ArrivalsDelay)
	first, last := g.ledger.Period(at)
	withPunctual := false
	for at := first; at <= last; at++ {
		withPunctual = withPunctual || p.wantedPunctual.Has(at)
	}
	period := &periodRead{first: first}
	period.reader = g.ledger.NewReader(func(at reading.Second) [][]byte { return period.arrivals(at).Entries })
	for at := first; at <= last; at++ {
		if delayed, punctual := !p.delayed.has.Has(at), withPunctual && !p.punctual.has.Has(at); (delayed || punctual) && s.arrivals.Has(series, at) {
			in := g.ledger.In(cmp.Or(g.epochAt(at), new(epoch.Epoch)))
			period.pending = append(period.pending, readSecond{at: at, ledger: in, delayed: delayed, punctual: punctual})
		}
	}
	p.period = period
	g.decodeMore()
}

// decodeMore decodes the period's next seconds in the background: at least one, and no more once they have decodedAtOnce bytes.
func (g *group) decodeMore() {
	s, p, period := g.station, g.past, g.past.period
	_, last := g.ledger.Period(period.first)
	period.reads = map[reading.Second]framestore.Read{}
	stored, limit := 0, s.decodedAtOnce()
	for at := period.first; at <= last; at++ {
		period.reads[at] = s.arrivals.Read(g.series(wire.ArrivalsDelay), at, at)
		stored += period.reads[at].Bytes()
	}
	p.decoding, p.held = true, max(p.held, min(stored, limit)) // Until the seconds are decoded, their stored size stands for them.
	var decoded []readSecond
	bytes := 0
	s.Env.Background(func() {
		for ; len(period.pending) > 0 && (bytes < limit || decoded == nil); period.pending = period.pending[1:] {
			r := period.pending[0]
			r.decode(period.reader, period.arrivals(r.at))
			decoded = append(decoded, r)
			for _, b := range r.batches {
				bytes += len(b)
			}
		}
	}, func(node.Now) {
		for _, at := range period.begun {
			period.reads[at].NoteDamage()
		}
		period.reads, period.begun, period.last = nil, nil, ledger.Arrivals{}
		p.decoding, p.unindexed, p.held = false, decoded, bytes+period.reader.Bytes()
	})
}

// arrivals reads a second's arrivals from the store. They are empty if it has none that are intact.
func (r *periodRead) arrivals(at reading.Second) ledger.Arrivals {
	read, ok := r.reads[at]
	if !ok {
		return ledger.Arrivals{}
	}
	if r.last.Second != at {
		r.last, r.begun = ledger.Arrivals{}, append(r.begun, at)
		if encoded := read.Run(); len(encoded) > 0 {
			r.last, _ = ledger.ReadArrivals(slices.Clone(encoded[0]))
		}
		read.Release()
	}
	return r.last
}

func (r *readSecond) decode(reader *ledger.Reader, a ledger.Arrivals) {
	var delayed, punctual []packed.Batch
	if r.lent, r.err = r.ledger.LentIn(&a); a.Second != r.at {
		r.err = repeats.ErrDamaged // The read has told the store of the damage, and the store has the arrivals repaired.
	}
	if r.delayed && r.err == nil {
		delayed, r.err = reader.Delayed(r.at)
	}
	if r.punctual && r.err == nil {
		punctual, r.err = reader.Punctual(r.at)
	}
	r.batches = append(punctual, delayed...)
}

// indexRead puts about indexedAtOnce decoded readings in the index, unless a seal is near. It reports whether it should be called
// again at once.
func (g *group) indexRead(now node.Now) bool {
	p := g.past
	if p.restsUntil != 0 && now.Mono >= p.restsUntil {
		p.restsUntil = 0
		g.refill(now)
	}
	if p.period == nil || p.decoding || g.station.awaitsSeal(now) {
		return false
	}
	for indexed := 0; len(p.unindexed) > 0; {
		r := &p.unindexed[0]
		switch {
		case indexed >= indexedAtOnce || len(r.batches) > 0 && !g.indexHasRoom():
			return g.indexHasRoom()
		case r.err != nil: // An earlier second of its period may be missing.
			p.delayed.tried.Add(r.at)
			p.punctual.tried.Add(r.at)
		case len(r.batches) > 0:
			b := r.batches[0]
			r.batches, indexed = r.batches[1:], indexed+b.Len()
			if !b.Delayed() || r.at >= g.ladderEnd() {
				p.index.Add(b)
			} else if !g.indexLadder(b) { // A later round reads the second again. Its punctual readings came first.
				r.batches, r.delayed = nil, false
				p.delayed.tried.Add(r.at)
			}
			continue
		default:
			if r.delayed {
				p.noteArrived(r.at, r.lent)
			}
			if r.punctual {
				p.punctual.add(r.at)
				p.droppedBefore = min(p.droppedBefore, r.at)
			}
		}
		p.unindexed = p.unindexed[1:]
	}
	p.unindexed = nil
	if len(p.period.pending) == 0 {
		g.endPeriod(now)
	} else if g.indexHasRoom() {
		g.decodeMore()
	}
	return false
}

// endPeriod lets go of a period that the index has. The refills that wait go on before the group's own.
func (g *group) endPeriod(now node.Now) {
	p, groups := g.past, g.station.groups
	p.period, p.held, g.recheck = nil, 0, true
	if p.isLong(now) {
		p.restsUntil = now.Mono + min(now.Mono-p.periodBegan, time.Second)
	}
	own := slices.Index(groups, g)
	for _, other := range slices.Concat(groups[own+1:], groups[:own]) {
		if other.past != nil && other.past.waits {
			other.refill(now)
		}
	}
	g.refill(now)
}
