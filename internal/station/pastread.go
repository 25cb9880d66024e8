package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A pastRead gets all that has been saved for one second from the disk.
type pastRead struct {
	ledger.Past
	reader   *ledger.Reader
	arrivals map[reading.Second]framestore.Read // of those that its punctual readings may depend on
	buffer   *highwater.Pooled[[]byte]          // of the punctual readings
	delayed  func([]byte) ([]byte, error)

	damaged    []framestore.Read
	spoolErr   error
	unreadable error // The arrivals are intact, and yet make no sense.
}

// pastOf returns a known second without its readings.
func (p *past) pastOf(at reading.Second) ledger.Past {
	return ledger.Past{At: at, Owner: p.seconds[at].owner, Graces: p.seconds[at].graces}
}

// silentAtEnd returns the sources that were silent when a grace of a known second ended, if it has that one.
func (p *past) silentAtEnd(at, delay reading.Second) []city.StationID {
	if !slices.Contains(p.seconds[at].graces, delay) {
		return nil
	}
	return p.silent[at+delay]
}

// canRead reports whether the station has all that was saved for a second, up to a due second.
func (g *group) canRead(at, due reading.Second) bool {
	if !g.past.known.Covers(at, due) {
		return false
	}
	for other, _ := g.ledger.Period(at); other <= at; other++ {
		if !g.station.arrivals.Has(g.series(wire.ArrivalsDelay), other) && g.epochAt(other) == g.epochAt(at) {
			return g.hasNoEpoch(at)
		}
	}
	return true
}

// readPast prepares a read for which canRead is true. Nothing else may use the reader meanwhile.
func (g *group) readPast(at reading.Second, reader *ledger.Reader) *pastRead {
	r := &pastRead{Past: g.past.pastOf(at), delayed: g.past.delayed.Reader(at), reader: reader, arrivals: map[reading.Second]framestore.Read{}}
	if !g.hasNoEpoch(at) {
		for other, _ := g.ledger.Period(at); other <= at; other++ {
			if store, series := g.station.arrivals, g.series(wire.ArrivalsDelay); store.Has(series, other) {
				r.arrivals[other] = store.Read(series, other, other)
			}
		}
	}
	return r
}

var punctualBuffers, rowBuffers highwater.Pool[[]byte]

// loadPunctual does the part of run that needs no more than the second's own seal.
func (r *pastRead) loadPunctual() {
	if r.buffer != nil {
		return
	}
	r.buffer = punctualBuffers.Get()
	r.Punctual, r.unreadable = r.reader.Punctual(r.At, func(at reading.Second) [][]byte {
		read, exists := r.arrivals[at]
		if !exists {
			return nil
		}
		encoded := read.Run()
		if len(encoded) == 0 {
			r.damaged = append(r.damaged, read)
			return nil
		}
		defer read.Release()
		a, _ := ledger.ReadArrivals(encoded[0])
		return a.PunctualEntries()
	}, &r.buffer.Memory)
	if len(r.damaged) > 0 {
		r.unreadable = nil
	}
}

// run calls use, unless something is damaged. It is for the background.
func (r *pastRead) run(use func(*ledger.Past)) {
	if r.loadPunctual(); len(r.damaged) > 0 || r.unreadable != nil {
		return
	}
	rows := rowBuffers.Get()
	defer func() { rowBuffers.Put(rows, len(rows.Memory), cap(rows.Memory)) }()
	if rows.Memory, r.spoolErr = r.delayed(rows.Memory); r.spoolErr == nil {
		r.Delayed = rows.Memory
		use(&r.Past)
	}
}

// finishRead has any damage mended that a read of some past has found.
func (g *group) finishRead(now node.Now, p *past, r *pastRead) {
	punctualBuffers.Put(r.buffer, len(r.buffer.Memory), cap(r.buffer.Memory))
	for _, read := range r.damaged {
		read.Finish()
	}
	if r.unreadable != nil {
		g.station.Log.Error("a second's delayed readings cannot be told from repeats, and stay in doubt", "error", r.unreadable)
	}
	if r.spoolErr != nil && g.past == p {
		g.restartPast(now, r.spoolErr)
	}
}
