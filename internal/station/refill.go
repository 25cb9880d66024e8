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

	reading   bool
	unindexed []readSecond

	began, periodBegan time.Duration // when the refill and its latest period began; began is 0 unless a refill is under way
	restsUntil         time.Duration // when a long refill goes on, or 0 if it is not resting
}

func (r *refilling) isLong(now node.Now) bool { return r.began != 0 && now.Mono-r.began > hurriedFor }

// A readSecond is what has been decoded of a second's arrivals.
type readSecond struct {
	at                reading.Second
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
	case p.reading || len(p.unindexed) > 0:
	case next == 0:
		p.began = 0
	case p.restsUntil == 0 && g.indexHasRoom():
		p.began, p.periodBegan = cmp.Or(p.began, now.Mono), now.Mono
		g.readPeriod(next)
	}
}

// readPeriod decodes what the past lacks and wants of the period that has a second.
func (g *group) readPeriod(at reading.Second) {
	s, p, series := g.station, g.past, g.series(wire.ArrivalsDelay)
	first, last := g.ledger.Period(at)
	withPunctual := false
	for at := first; at <= last; at++ {
		withPunctual = withPunctual || p.wantedPunctual.Has(at)
	}
	reads, ledgers := map[reading.Second]framestore.Read{}, map[reading.Second]*ledger.Group{}
	var seconds []readSecond
	for at := first; at <= last; at++ {
		if !s.arrivals.Has(series, at) {
			continue
		}
		reads[at], ledgers[at] = s.arrivals.Read(series, at, at), g.ledger.In(cmp.Or(g.epochAt(at), new(epoch.Epoch)))
		if delayed, punctual := !p.delayed.has.Has(at), withPunctual && !p.punctual.has.Has(at); delayed || punctual {
			seconds = append(seconds, readSecond{at: at, delayed: delayed, punctual: punctual})
		}
	}
	p.reading = true
	s.Env.Background(func() {
		arrivals := map[reading.Second]ledger.Arrivals{}
		for at, read := range reads {
			if encoded := read.Run(); len(encoded) > 0 {
				arrivals[at], _ = ledger.ReadArrivals(slices.Clone(encoded[0]))
			}
		}
		reader := g.ledger.NewReader(func(at reading.Second) [][]byte { return arrivals[at].Entries })
		for i := range seconds {
			seconds[i].decode(ledgers[seconds[i].at], reader, arrivals[seconds[i].at])
		}
	}, func(node.Now) {
		for at := first; at <= last; at++ {
			if read, began := reads[at]; began {
				read.Finish()
			}
		}
		p.reading, p.unindexed = false, seconds
	})
}

func (r *readSecond) decode(g *ledger.Group, reader *ledger.Reader, a ledger.Arrivals) {
	var delayed, punctual []packed.Batch
	if r.lent, r.err = g.LentIn(&a); a.Second != r.at {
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
	if len(p.unindexed) == 0 || g.station.awaitsSeal(now) {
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
	p.unindexed, g.recheck = nil, true
	if p.isLong(now) {
		p.restsUntil = now.Mono + min(now.Mono-p.periodBegan, time.Second)
	}
	g.refill(now)
	return false
}
