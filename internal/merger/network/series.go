package network

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A series is a query's readings as one version of the network matches them. It has each reading once, for windows and bins alike.
type series struct {
	query   *query
	region  *tally.Region
	from    reading.Second // the first second of arrival that it needs, which begins a step
	until   reading.Second // and the first that it does not
	began   reading.Second // the first that it needed
	settled reading.Second // few more readings are expected of earlier seconds
	beganAt int64          // in milliseconds of cluster time
	ended   bool

	uses      []view.MapUse // of its version, in order. It keeps only the readings of these windows and bins.
	binLength reading.Second

	classes            []*class       // in order
	sortedTo, binnedTo reading.Second // the query's next window and bin, by which the classes were made
	rounding           *task

	sum     *windowSum // nil unless the next window has been summed, or is being
	summing *task

	excess map[city.ShardID]time.Duration // see costly.go
}

// A class is the lots that count in exactly the same future windows and bins, and so may be merged. Its firm lots may have
// little of the bound left, so they are rounded again only if they are many steps of one bin.
type class struct {
	tally.Key
	loose, firm []*tally.Lot
}

// A windowSum stands for all lots of a window: the first lot is the sum of the lots that the window had when it was summed, and the rest came later.
type windowSum struct {
	end  reading.Second
	lots []*tally.Lot
}

func (s *series) pieces() int { return table.Pieces(s.region.Segments) }

// serves reports whether the window or bin that starts at some second has the series' version.
func (s *series) serves(start reading.Second) bool { return s.servesAny(start, start) }

// servesAny is serves for the starts from first through last.
func (s *series) servesAny(first, last reading.Second) bool {
	return slices.ContainsFunc(s.uses, func(u view.MapUse) bool { return u.From <= last && first < u.Until })
}

// narrow gives the series the uses that its version has now. It reports false if there are none, or if they need readings that it has
// dropped, as when the merger hears late that the version was put back.
func (s *series) narrow(uses []view.MapUse, newest reading.Second) bool {
	lacks := func(u view.MapUse) bool {
		return u.From <= newest && !slices.ContainsFunc(s.uses, func(had view.MapUse) bool { return had.From <= u.From && u.Until <= had.Until })
	}
	if len(uses) == 0 || slices.ContainsFunc(uses, lacks) {
		return false
	}
	if !slices.Equal(uses, s.uses) {
		s.uses = uses
		s.sortClasses()
	}
	return true
}

// counter returns a Counter that sorts readings by the first window that counts them, and by their bins. Any goroutine may use it.
func (s *series) counter() *tally.Counter {
	q, from, until, binLength := s.query, s.from, s.until, s.binLength
	window, refresh, answers, records := reading.Second(q.Window), reading.Second(q.Refresh), q.remake == nil, q.bin != 0
	before := s.uses[len(s.uses)-1].Until + max(window, binLength)
	return &tally.Counter{Filter: q.Filter, Step: q.step, Before: before, File: func(second, arrival reading.Second) (f tally.Filing) {
		if arrival < from || arrival >= until {
			return f
		}
		if records {
			f.Step, f.Arrival = floorTo(second, binLength), floorTo(arrival, binLength)
		}
		if !answers {
			return f
		}
		start := floorTo(second, q.step)
		end := ceilTo(max(start+q.step, arrival+1-q.Delay), refresh)
		if start >= from && end-window <= start {
			f.Step, f.Cutoff = start, end+q.Delay
		}
		// Only the next window to be cut off has both this step and this cut-off.
		next := ceilTo(arrival+1-q.Delay, refresh)
		ofNext := tally.Key{Step: next - window, Cutoff: next + q.Delay}
		if second == arrival && q.Delay > 0 && arrival+1 == ofNext.Cutoff { // Whoever is silent at the cut-off may still hold some of its readings.
			f.Silence = ofNext
		}
		if next > ceilTo(second+1, refresh) {
			f.Lag = ofNext
		}
		return f
	}}
}

func floorTo(s, step reading.Second) reading.Second { return s - (s%step+step)%step }
func ceilTo(s, step reading.Second) reading.Second  { return floorTo(s+step-1, step) }

// classOf returns the class of some readings, which it makes if need be. It is nil if no window and no bin needs them any more.
func (s *series) classOf(of tally.Key) *class {
	q, key := s.query, tally.Key{Step: of.Step}
	cutoff := max(of.Cutoff, q.cutoff())
	if of.Cutoff != 0 && of.Step >= q.start() && s.servesAny(cutoff-q.Delay-reading.Second(q.Window), of.Step) {
		key.Cutoff = cutoff
	}
	if of.Arrival != 0 && of.Arrival >= q.bin && s.serves(floorTo(of.Step, s.binLength)) {
		key.Arrival = of.Arrival
	}
	if s.ended || key.Cutoff == 0 && key.Arrival == 0 {
		return nil
	}
	if key.Cutoff == 0 { // Only windows tell a bin's steps apart.
		key.Step = floorTo(key.Step, s.binLength)
	}
	i, found := slices.BinarySearchFunc(s.classes, key, func(c *class, key tally.Key) int {
		return cmp.Or(cmp.Compare(c.Step, key.Step), cmp.Compare(c.Cutoff, key.Cutoff), cmp.Compare(c.Arrival, key.Arrival))
	})
	if !found {
		s.classes = slices.Insert(s.classes, i, &class{Key: key})
	}
	return s.classes[i]
}

func (s *series) add(lots []*tally.Lot) {
	for _, l := range lots {
		c := s.classOf(l.Key())
		if c == nil {
			continue
		}
		c.loose = append(c.loose, l)
		if s.sum != nil && s.query.counts(c.Key) {
			s.sum.lots = append(s.sum.lots, l)
		}
	}
}

// forget drops the readings that only past windows and bins needed, and joins the classes that only past windows and bins told apart.
func (s *series) forget() {
	q := s.query
	if s.sortedTo == q.end && s.binnedTo == q.bin {
		return
	}
	s.from, s.sortedTo, s.binnedTo = max(s.from, q.from()), q.end, q.bin
	s.sortClasses()
	if s.sum != nil && s.sum.end != q.end {
		s.sum, s.summing = nil, nil
	}
}

// sortClasses must follow each change of what classOf goes by.
func (s *series) sortClasses() {
	old := s.classes
	s.classes = nil
	for _, was := range old {
		if c := s.classOf(was.Key); c != nil {
			c.loose, c.firm = append(c.loose, was.loose...), append(c.firm, was.firm...)
		}
	}
}

func sizeOf(lots []*tally.Lot) (bytes int) {
	for _, l := range lots {
		bytes += l.Size()
	}
	return bytes
}

// lotsOf returns the lots of the classes that pass a test.
func (s *series) lotsOf(test func(tally.Key) bool) (lots []*tally.Lot) {
	for _, c := range s.classes {
		if test(c.Key) {
			lots = append(append(lots, c.firm...), c.loose...)
		}
	}
	return lots
}

// weigh returns the bytes that the series holds, and would hold with a full window.
func (s *series) weigh() (held, whenFull int) {
	if s.sum != nil && s.summing == nil {
		held += s.sum.lots[0].Size()
	}
	var firm, steps, firmSteps int
	var last, lastFirm reading.Second
	for _, c := range s.classes {
		held += sizeOf(c.loose) + sizeOf(c.firm)
		if c.Cutoff == 0 || c.Step < s.began {
			continue
		}
		if c.Step != last {
			steps, last = steps+1, c.Step
		}
		if len(c.firm) > 0 && c.Step != lastFirm {
			firmSteps, lastFirm = firmSteps+1, c.Step
		}
		firm += sizeOf(c.firm)
	}
	q := s.query
	if lacking := int((reading.Second(q.Window)+q.Delay)/q.step) - steps; firmSteps > 0 && lacking > 0 && s.from == s.began {
		return held, held + firm/firmSteps*lacking
	}
	return held, held
}
