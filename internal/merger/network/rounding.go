package network

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A step's readings may be rounded several times. Each rounding may bring the error up to a greater share of the query's bound:
// looseShare while more readings are expected, firmShare once the step has settled, and all of it when a window is summed.
// docs/error.md has the proof.
const (
	looseShare = 0.25
	firmShare  = 0.5
)

// A rounding costs as much for each segment as some thirty readings do, so it is put off for as long as memory allows.
const (
	// settleSeconds after its end, a step has had most of its delayed readings, also from suppliers that send a minute's at once.
	settleSeconds = 60
	// The runs of steps that have not settled may have this many bytes for each segment.
	runBytesPerSegment = 256
	leastRunBytes      = 128 << 10
	// With fewer bytes than the following, a block would be larger than its runs.
	blockBytesPerSegment = 16
	leastBlockBytes      = 16 << 10

	mostLoose     = 16      // small runs of one class, and blocks likewise
	smallRunBytes = 1 << 20 // Larger ones are not worth copying to have fewer.
)

// A window is summed some seconds before its cut-off, so that little is left to do then. A larger one begins sooner.
const (
	leastSummedBytes    = 128 << 10
	sumAhead            = 8
	summedBytesInSecond = 256 << 20
)

// sumWindow begins to sum what the next window has so far, if that is worth it.
func (s *series) sumWindow(newest reading.Second) {
	q := s.query
	left := q.cutoff() - newest
	if s.sum != nil || left < 3 || left > reading.Second(q.Refresh)/2 {
		return
	}
	lots := s.lotsOf(q.counts)
	if bytes := sizeOf(lots); bytes < leastSummedBytes || left > sumAhead+reading.Second(bytes/summedBytesInSecond) {
		return
	}
	sum := &windowSum{end: q.end, lots: []*tally.Lot{tally.NewLot(tally.Key{Step: q.start()})}}
	s.sum, s.summing = sum, s.roundInto(sum.lots[0], lots, 1)
	s.summing.done = func(node.Now) {
		if s.sum == sum {
			s.summing = nil
		}
	}
}

// round begins to make one lot of several, if any class needs that.
func (s *series) round() {
	if s.rounding != nil {
		return
	}
	worthwhile := max(leastBlockBytes, blockBytesPerSegment*s.region.Segments)
	var fullest *class
	var allRuns, mostRuns int
	for _, c := range s.classes {
		if lots := s.pastStepsOf(c, worthwhile); lots != nil {
			s.replace(c.Key, lots, firmShare)
			return
		}
		settled, loose := c.Step+s.query.step <= s.settled, sizeOf(c.loose)
		if settled && loose >= worthwhile && loose >= sizeOf(c.firm)/2 {
			s.replace(c.Key, slices.Clone(c.loose), firmShare)
			return
		}
		if small := smallRunsAmong(c.loose); small != nil {
			s.replace(c.Key, small, 0)
			return
		}
		if settled {
			continue
		}
		runs := sizeOf(runsAmong(c.loose))
		allRuns += runs
		if runs > mostRuns {
			fullest, mostRuns = c, runs
		}
	}
	if allRuns < max(leastRunBytes, runBytesPerSegment*s.region.Segments) || mostRuns < worthwhile {
		return
	}
	lots := runsAmong(fullest.loose)
	if len(fullest.loose)-len(lots) >= mostLoose {
		lots = slices.Clone(fullest.loose)
	}
	s.replace(fullest.Key, lots, looseShare)
}

// pastStepsOf returns all lots of a class, if it has the steps that have left the windows of a bin that is still open, and enough of them
// have come since they were last made one. Apart, the steps of a short window would take many times what the window does.
func (s *series) pastStepsOf(c *class, worthwhile int) []*tally.Lot {
	if c.Cutoff != 0 || c.Step != c.Arrival || s.query.cutoff() >= c.Arrival+s.binLength {
		return nil
	}
	lots, largest := slices.Concat(c.firm, c.loose), 0
	for _, l := range lots {
		largest = max(largest, l.Size())
	}
	if sizeOf(lots)-largest < max(worthwhile, largest/2) {
		return nil
	}
	return lots
}

func runsAmong(lots []*tally.Lot) []*tally.Lot {
	return slices.DeleteFunc(slices.Clone(lots), func(l *tally.Lot) bool { return l.Run == nil })
}

// smallRunsAmong returns some runs to be joined, if there are too many. It leaves out any run
// that is much larger than the others, so that no reading is copied often.
func smallRunsAmong(lots []*tally.Lot) []*tally.Lot {
	if len(lots) <= mostLoose {
		return nil
	}
	small := slices.DeleteFunc(runsAmong(lots), func(l *tally.Lot) bool { return l.Size() > smallRunBytes })
	if len(small) <= mostLoose {
		return nil
	}
	small = small[:min(len(small), 2*mostLoose)]
	bytes := sizeOf(small)
	return slices.DeleteFunc(small, func(l *tally.Lot) bool { return l.Size() > bytes/4 })
}

// replace begins to make one lot of some of a class's lots, rounded to a share of the query's bound. With a share of 0 it joins
// them without rounding, and they must be runs. The old lots stay in use until the new one is ready.
func (s *series) replace(key tally.Key, lots []*tally.Lot, share float64) {
	sum := tally.NewLot(key)
	if share > 0 {
		s.rounding = s.roundInto(sum, lots, share)
	} else {
		s.rounding = &task{series: s, pieces: 1, work: func(*keyed.Summer, int) {
			sum.Run = keyed.Join(tally.SourcesOf(lots))
			sum.Facts, sum.Unmatched = tally.SumFacts(lots)
		}}
	}
	s.rounding.done = func(node.Now) {
		s.rounding = nil
		defer s.round()
		c := s.classOf(key)
		if c == nil {
			return
		}
		isReplaced := func(l *tally.Lot) bool { return slices.Contains(lots, l) }
		c.loose, c.firm = slices.DeleteFunc(c.loose, isReplaced), slices.DeleteFunc(c.firm, isReplaced)
		if share == firmShare {
			c.firm = append(c.firm, sum)
		} else {
			c.loose = append(c.loose, sum)
		}
	}
}

// roundInto returns a task that fills a lot with the sum of others, rounded to a share of the query's bound.
func (s *series) roundInto(sum *tally.Lot, lots []*tally.Lot, share float64) *task {
	k := &task{series: s, sources: tally.SourcesOf(lots), pieces: s.pieces()}
	rounding := keyed.Rounding{Weight: s.query.Weight, Epsilon: share * s.query.Epsilon, Step: sum.Step}
	sum.Block = make(keyed.Block, k.pieces)
	k.work = func(summer *keyed.Summer, piece int) {
		sum.Block[piece] = summer.Round(k.sources, piece, rounding)
		if piece == 0 {
			sum.Facts, sum.Unmatched = tally.SumFacts(lots)
		}
	}
	return k
}
