package network

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads/tally"
)

// Rounding is repeated, and each time may bring the slack up to a greater part of the query's bound. docs/error.md has the proof.
const (
	looseShare = 0.25
	firmShare  = 0.5
)

const (
	// Runs are rounded once they have this many bytes for each segment. With fewer, a block would be no smaller.
	runBytesPerSegment = 64
	leastRunBytes      = 128 << 10
	// A step that is over is rounded if its loose lots have this many bytes, or are this many.
	leastFirmBytes = 16 << 10
	mostLoose      = 16
	// A window with this many bytes is summed some seconds before its cut-off, so that little is left to do then.
	leastSummedBytes = 128 << 10
	sumAhead         = 8
)

// A series is a query's readings as one version of the network matches them.
type series struct {
	query   *query
	region  *tally.Region
	from    reading.Second // the first second that it needs, which begins a step
	until   reading.Second // and the first second of arrival that it does not
	began   reading.Second // the first that it needed
	over    reading.Second // no more punctual readings are expected of earlier seconds
	beganAt int64          // in milliseconds of cluster time
	ended   bool

	steps    []*step // in order
	bytes    int
	rounding *task

	sum     *windowSum // nil unless the next window has been summed, or is being
	summing *task
}

// A step has the lots of some seconds, and the additions that arrived in them. Firm ones are not rounded again, since they have little of the bound left.
type step struct {
	start       reading.Second
	loose, firm []*tally.Lot
}

// A windowSum stands for all lots of a window: the first is the sum of those that it had, and the others came later.
type windowSum struct {
	end  reading.Second
	lots []*tally.Lot
}

func (s *series) pieces() int { return table.Pieces(s.region.Segments) }

// counter returns one that sorts delayed readings by the first window that counts them, and by their bins. Any goroutine may use it.
func (s *series) counter(binLength reading.Second) *tally.Counter {
	q, from, until := s.query, s.from, s.until
	window, refresh, answers, records := reading.Second(q.Window), reading.Second(q.Refresh), q.remake == nil, q.bin != 0
	return &tally.Counter{Filter: q.Filter, File: func(second, arrival reading.Second) (f tally.Filing) {
		start := floorTo(second, q.step)
		end := ceilTo(max(start+q.step, arrival+1-q.Delay), refresh)
		inWindow := answers && start >= from && end-window <= start
		// Only the next window to be cut off has both this step and this cut-off.
		next := ceilTo(arrival+1-q.Delay, refresh)
		ofNext := &tally.Key{Step: next - window, Timing: tally.Delayed, Cutoff: next + q.Delay}
		switch {
		case arrival < from || arrival >= until:
		case second == arrival:
			if inWindow || records {
				f.Keys = append(f.Keys, tally.Key{Step: start})
			}
			if answers && q.Delay > 0 && arrival+1 == ofNext.Cutoff { // Whoever is silent at the cut-off may still hold some of its readings.
				f.Silence = ofNext
			}
		default:
			if inWindow {
				f.Keys = append(f.Keys, tally.Key{Step: start, Timing: tally.Delayed, Cutoff: end + q.Delay})
			}
			if records {
				f.Keys = append(f.Keys, tally.Key{Step: floorTo(second, binLength), Timing: tally.Addition, Cutoff: floorTo(arrival, q.step)})
			}
			if answers && next > ceilTo(second+1, refresh) {
				f.Lag = ofNext
			}
		}
		return f
	}}
}

func floorTo(s, step reading.Second) reading.Second { return s - (s%step+step)%step }
func ceilTo(s, step reading.Second) reading.Second  { return floorTo(s+step-1, step) }

func (s *series) add(lots []*tally.Lot) {
	for _, l := range lots {
		start := l.Step
		if l.Timing == tally.Addition {
			start = l.Cutoff
		}
		if s.ended || start < s.from {
			continue
		}
		i, found := slices.BinarySearchFunc(s.steps, start, func(st *step, start reading.Second) int { return int(st.start - start) })
		if !found {
			s.steps = slices.Insert(s.steps, i, &step{start: start})
		}
		s.steps[i].loose = append(s.steps[i].loose, l)
		s.bytes += l.Size()
		if s.sum != nil && s.query.counts(s.sum.end, l) {
			s.sum.lots = append(s.sum.lots, l)
		}
	}
}

// forget drops the steps before a second.
func (s *series) forget(before reading.Second) {
	s.from = max(s.from, before)
	for len(s.steps) > 0 && s.steps[0].start < s.from {
		s.bytes -= sizeOf(s.steps[0].loose) + sizeOf(s.steps[0].firm)
		s.steps[0], s.steps = nil, s.steps[1:]
	}
	if s.sum != nil && s.sum.end != s.query.end {
		s.sum, s.summing = nil, nil
	}
}

func sizeOf(lots []*tally.Lot) (bytes int) {
	for _, l := range lots {
		bytes += l.Size()
	}
	return bytes
}

// lotsOf returns those that a window counts.
func (s *series) lotsOf(end reading.Second) (lots []*tally.Lot) {
	if s.sum != nil && s.sum.end == end && s.summing == nil {
		return slices.Clone(s.sum.lots)
	}
	for _, st := range s.steps {
		lots = append(append(lots, st.firm...), st.loose...)
	}
	return slices.DeleteFunc(lots, func(l *tally.Lot) bool { return !s.query.counts(end, l) })
}

// lotsOfBin returns those that arrived in a bin.
func (s *series) lotsOfBin(start, end reading.Second) (lots []*tally.Lot) {
	for _, st := range s.steps {
		if start <= st.start && st.start < end {
			lots = append(append(lots, st.firm...), st.loose...)
		}
	}
	return slices.DeleteFunc(lots, func(l *tally.Lot) bool { return l.Timing == tally.Delayed })
}

// roundInto returns a task that fills a lot with the sum of others, rounded to a share of the query's bound.
func (s *series) roundInto(sum *tally.Lot, lots []*tally.Lot, share float64, done func()) *task {
	k := &task{series: s, sources: tally.SourcesOf(lots), pieces: s.pieces(), done: func(node.Now) { done() }}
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

// sumWindow begins to sum what the next window has so far, if that is worth it.
func (s *series) sumWindow(newest reading.Second) {
	q := s.query
	if left := q.cutoff() - newest; s.sum != nil || s.bytes < leastSummedBytes || left > min(sumAhead, reading.Second(q.Refresh)/2) || left < 3 {
		return
	}
	lots := s.lotsOf(q.end)
	sum := &windowSum{end: q.end, lots: []*tally.Lot{{Source: keyed.Source{Step: q.start()}}}}
	s.sum, s.summing = sum, s.roundInto(sum.lots[0], lots, 1, func() {
		if s.sum == sum {
			s.summing = nil
		}
	})
}

// round begins to make one block of some lots, if any need it.
func (s *series) round() {
	if s.rounding != nil {
		return
	}
	var fullest *step
	var allRuns, mostRuns int
	for _, st := range s.steps {
		for _, lots := range s.alike(st.loose) {
			bytes := sizeOf(lots)
			switch isOver := st.start+s.query.step <= s.over; {
			case isOver && bytes >= max(leastFirmBytes, sizeOf(st.firm)/2):
				s.replace(st, lots, true)
				return
			case isOver && len(lots) > mostLoose:
				s.replace(st, lots, false)
				return
			}
		}
		runs := sizeOf(runsAmong(st.loose))
		allRuns += runs
		if runs > mostRuns {
			fullest, mostRuns = st, runs
		}
	}
	if allRuns < max(leastRunBytes, runBytesPerSegment*s.region.Segments) {
		return
	}
	lots := slices.MaxFunc(s.alike(fullest.loose), func(a, b []*tally.Lot) int { return sizeOf(runsAmong(a)) - sizeOf(runsAmong(b)) })
	if runs := runsAmong(lots); len(lots)-len(runs) < mostLoose {
		lots = runs
	}
	s.replace(fullest, lots, false)
}

func runsAmong(lots []*tally.Lot) []*tally.Lot {
	return slices.DeleteFunc(slices.Clone(lots), func(l *tally.Lot) bool { return l.Run == nil })
}

// alike divides a step's lots into those that count in the same bins, and in the same of the windows that are yet to be answered.
func (s *series) alike(lots []*tally.Lot) (sets [][]*tally.Lot) {
	next := s.query.cutoff()
	for _, l := range lots {
		i := slices.IndexFunc(sets, func(set []*tally.Lot) bool {
			return set[0].Step == l.Step && set[0].Timing == l.Timing && max(set[0].Cutoff, next) == max(l.Cutoff, next)
		})
		if i < 0 {
			i, sets = len(sets), append(sets, nil)
		}
		sets[i] = append(sets[i], l)
	}
	return sets
}

// replace begins to round some of a step's loose lots into one. They stay in use until that is done.
func (s *series) replace(st *step, lots []*tally.Lot, firm bool) {
	sum, share := &tally.Lot{Source: keyed.Source{Step: lots[0].Step}, Timing: lots[0].Timing}, looseShare
	for _, l := range lots {
		sum.Cutoff = max(sum.Cutoff, l.Cutoff)
	}
	if firm {
		share = firmShare
	}
	s.rounding = s.roundInto(sum, lots, share, func() {
		s.rounding = nil
		defer s.round()
		if st.start < s.from {
			return
		}
		st.loose = slices.DeleteFunc(st.loose, func(l *tally.Lot) bool { return slices.Contains(lots, l) })
		s.bytes += sum.Size() - sizeOf(lots)
		if firm {
			st.firm = append(st.firm, sum)
		} else {
			st.loose = append(st.loose, sum)
		}
	})
}

// weigh returns the bytes that the series holds, and would hold with a full window.
func (s *series) weigh() (held, whenFull int) {
	held = s.bytes
	if s.sum != nil && s.summing == nil {
		held += s.sum.lots[0].Size()
	}
	var firm, steps int
	for _, st := range s.steps {
		if len(st.firm) > 0 {
			firm, steps = firm+sizeOf(st.firm), steps+1
		}
	}
	q := s.query
	if lacking := int((reading.Second(q.Window)+q.Delay)/q.step) - len(s.steps); steps > 0 && lacking > 0 && s.from == s.began && q.remake == nil {
		return held, held + firm/steps*lacking
	}
	return held, held
}
