package query

import (
	"slices"

	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

const (
	// paneShare is the part of its bound that a query with history spends on its panes. The rest is left for rounding each bin,
	// which would otherwise have an entry for nearly every speed.
	paneShare = 7.0 / 8
	// sumEvery is how many seconds apart a bin's panes are added up. Each time costs about as much as the sum has entries.
	sumEvery = 32
	// BinPatience is for how many seconds after its end a bin waits for missing data, at least. It also waits
	// while the query's own windows do. After that it has to be remade.
	BinPatience = 5
)

// A Bin is the panes of one query for some consecutive seconds, all complete.
type Bin struct {
	Query string
	Key   uint64 // the query's first
	Start reading.Second
	Panes []sketch.Pane
	Facts observation.Facts // in seconds of the whole area
	Bound float64           // to which the sum of the panes may be rounded
}

// Size is about the memory that the bin takes.
func (b *Bin) Size() int {
	const fixed, perPane = 100, 16
	size := fixed
	for _, p := range b.Panes {
		size += perPane + p.Size()
	}
	return size
}

// binning sums a standing query's panes into bins, before they leave its window.
type binning struct {
	length   reading.Second // of a bin; 0 if the query's own panes make none
	next     reading.Second // the first second that has not been taken
	panes    []sketch.Pane  // of the bin's seconds before next
	facts    observation.Facts
	finished []Bin
}

// SkipsSeconds reports whether some seconds are in none of the query's windows, so that its own panes cannot make bins.
func (q *State) SkipsSeconds() bool { return q.Refresh > q.Window }

// beginBins starts with the first bin of which no second has been skipped.
func (q *State) beginBins(length reading.Second) {
	if q.Owned && q.KeepsHistory() && !q.SkipsSeconds() {
		q.bins = binning{length: length, next: max(q.FirstBin(length), (q.Start()+length-1)/length*length)}
	}
}

// takePanes adds the panes of the seconds before end to their bins. It stops at an incomplete second, whose data may yet come.
// But if that second's bin had ended by giveUp, it skips the whole bin, which the recorder remakes later.
func (q *State) takePanes(end, giveUp reading.Second) {
	for b := &q.bins; b.length > 0 && b.next < end; {
		start := b.next / b.length * b.length
		upTo := min(end, start+b.length)
		switch {
		case q.CompleteFrom(b.next, upTo):
			b.panes = q.appendPanes(b.panes, b.next, upTo)
			b.facts.Add(q.observation(b.next, upTo))
			if b.next = upTo; upTo < start+b.length {
				return
			}
			b.finished = append(b.finished, q.bin(start, b.panes, b.facts))
		case start+b.length > giveUp:
			return
		}
		b.next, b.panes, b.facts = start+b.length, nil, observation.Facts{}
	}
}

func (q *State) appendPanes(panes []sketch.Pane, from, to reading.Second) []sketch.Pane {
	for i := range q.Parts {
		for _, p := range q.Parts[i].panes.between(from, to) {
			panes = append(panes, p)
		}
	}
	return panes
}

func (q *State) bin(start reading.Second, panes []sketch.Pane, facts observation.Facts) Bin {
	return Bin{Query: q.historyID(), Key: q.FirstKey(), Start: start, Panes: panes, Facts: facts, Bound: q.Epsilon}
}

// TakeBins returns the bins that have become complete. It must be called once a second, with the newest sealed one.
func (q *State) TakeBins(newest reading.Second) []Bin {
	b := &q.bins
	switch {
	case q.done:
		return nil
	case q.Remake != nil:
		return q.takeRemade(newest)
	case b.length == 0:
		return nil
	}
	turn := (q.Key+uint64(newest))%sumEvery == 0
	if turn || (newest+1)/b.length > b.next/b.length {
		q.takePanes(newest+1, min(newest+1-BinPatience, q.end-reading.Second(q.Refresh)))
	}
	if turn && len(b.panes) > 1 {
		b.panes = []sketch.Pane{sketch.Merge(0, b.panes...)}
	}
	finished := b.finished
	b.finished = nil
	return finished
}

// A Remake is what makes a one-off query count some bins of a standing query afresh. It is never answered.
type Remake struct {
	Of     uint64 // the standing query's key
	ID     string // and its id
	Length reading.Second
	Left   []reading.Second // the starts of the bins that are not complete yet
}

func (q *State) historyID() string {
	if q.Remake != nil {
		return q.Remake.ID
	}
	return q.ID
}

// takeRemade takes each bin as soon as it is complete, since another may never be.
func (q *State) takeRemade(newest reading.Second) (finished []Bin) {
	r := q.Remake
	r.Left = slices.DeleteFunc(r.Left, func(start reading.Second) bool {
		end := start + r.Length
		complete := q.Owned && end <= newest+1 && q.CompleteFrom(start, end)
		if complete {
			finished = append(finished, q.bin(start, q.appendPanes(nil, start, end), q.observation(start, end)))
		}
		return complete
	})
	return finished
}
