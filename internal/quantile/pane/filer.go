package pane

import (
	"math"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A delayed reading must leave a sliding window when its own second does, and not with the others that arrived with it. So the delayed
// readings of one call give a query several panes: one for each step that their own seconds lie in, and for seconds that no window
// needs any more, one for each bin. This file picks a query's readings from a batch, sorts them into those panes by a counting sort,
// and encodes the panes as a sketch.Aged.

// SettleAge is the greatest age of a young reading. So this many seconds after a second, all its young readings have arrived, and can
// be made into one pane.
const SettleAge reading.Second = 120

// A Filing says into which panes a query's delayed readings go. Each pane is named by the first second of its step or bin.
type Filing struct {
	Base     reading.Second // a second in the step of the arrivals; a pane's age is Base less the pane's first second
	Step     reading.Second
	Windowed reading.Second // the readings of the seconds from this one on, which begins a step, are filed by step
	Bin      reading.Second // the length of the bins by which the earlier ones are filed; 0 to leave those out
	Dense    bool           // the query's seconds have lately had too many readings for cohorts, so steps get none while many go on arriving
	OnlyOld  bool           // the young readings are left out; all must have arrived in one second
}

// ByBin returns the filing of all the readings by bins of some length.
func ByBin(base, length reading.Second) Filing {
	return Filing{Base: base, Step: 1, Windowed: base + 1, Bin: length}
}

// ages returns the range of ages that the filing takes of the readings that arrived in a second. The range may be empty.
func (f *Filing) ages(arrival reading.Second) (youngest, oldest reading.Second) {
	youngest, oldest = 1, anyAge
	if f.OnlyOld {
		youngest = SettleAge + 1
	}
	if f.Bin == 0 {
		oldest = min(oldest, arrival-f.Windowed)
	}
	return youngest, oldest
}

// filedShare is the part of a query's bound that a pane of delayed readings may spend. The rest is left for rounding again when the
// panes of one second are summed.
const filedShare = 0.5

// A filer files the readings of a batch for one query at a time.
type filer struct {
	builder                     *sketch.Builder
	judged, headless, classless picker

	picked  []filedReading
	slots   []slot
	sorted  []filedReading
	moving  []reading.Speed
	cohorts reading.Cohorts
	encoded sketch.Aged
}

// A filedReading is a reading with the index of the pane that it goes into.
type filedReading struct {
	slot       uint16
	speed      reading.Speed
	attributes reading.Attributes
}

// A slot has the counts for one of the panes that a filer is making. It is zero between two queries.
type slot struct {
	count               uint32 // of its readings; the counting sort turns it into where they end
	headless, classless uint32
}

var (
	filers  = sync.Pool{New: func() any { return &filer{builder: sketch.NewBuilder()} }}
	batches = sync.Pool{New: func() any { return new(batch) }}
)

// A picker is a Selection that tells which readings of a batch it takes.
type picker struct {
	area.Selection
	firsts []int // where in the batch each list that was added begins
}

// next notes that a list of the batch is about to be added, and returns it with ordinals in place of speeds.
func (p *picker) next(b *batch, first, end int, list *frame.Share) *frame.Share {
	p.firsts = append(p.firsts, first)
	*list = rowsOf(&b.Share, first, end)
	list.Speeds = area.Ordinals[:end-first]
	return list
}

// each calls take for each list, with the index before its first reading and the ordinals of those that were taken.
func (p *picker) each(take func(before int, ordinals []reading.Speed)) {
	firsts := p.firsts
	p.Select(func(ordinals []reading.Speed) {
		take(firsts[0]-1, ordinals)
		firsts = firsts[1:]
	})
	p.firsts = p.firsts[:0]
}

// add gives the pickers the readings [first, end) of a batch: judged takes those that count for the query, and headless and classless
// those that it leaves out only for lack of a heading, or of a class or tag.
func (f *filer) add(b *batch, q *Query, first, end int, clip area.Clip, bend *area.Bend) {
	var list frame.Share
	for ; first < end; first += len(area.Ordinals) {
		to := min(end, first+len(area.Ordinals))
		f.judged.AddMatching(clip, f.judged.next(b, first, to, &list), 0, to-first, &q.Filter, q.course, bend)
		if q.needs == 0 {
			continue
		}
		o := q.needs & omissionsIn(&b.Share, first, to)
		if o&noHeading != 0 {
			f.headless.AddJudged(clip, f.headless.next(b, first, to, &list), 0, to-first, &q.Filter, nil, nil, reading.Passes, true)
		}
		if o&noClassOrTag != 0 {
			f.classless.AddJudged(clip, f.classless.next(b, first, to, &list), 0, to-first, &q.Filter, q.course, bend, reading.Unstated, false)
		}
		if o&noHeading != 0 && o&noClassOrTag != 0 {
			f.classless.AddJudged(clip, f.classless.next(b, first, to, &list), 0, to-first, &q.Filter, nil, nil, reading.Unstated, true)
		}
	}
}

// A slotting gives each age the number of its pane. The steps come first, from the newest on, and then the bins.
type slotting struct {
	youngest, oldest, windowed uint32 // ages
	step, inStep               uint32 // the length of a step, and the seconds of the newest that come after the last arrival
	bin, inBin                 uint32
	steps                      uint32
}

func slottingOf(f *Filing, last reading.Second) slotting {
	youngest, oldest := f.ages(last)
	s := slotting{youngest: uint32(youngest), oldest: uint32(max(oldest, 0)), windowed: uint32(min(max(last-f.Windowed, 0), anyAge/2))}
	s.step, s.inStep = uint32(f.Step), uint32(f.Step-1-last%f.Step)
	s.steps = (s.windowed+s.inStep)/s.step + 1
	if f.Bin > 0 {
		s.bin, s.inBin = uint32(f.Bin), uint32(f.Bin-1-last%f.Bin)
	}
	return s
}

func (s *slotting) of(age uint32) uint32 {
	switch {
	case age > s.windowed:
		return s.steps + (age+s.inBin)/s.bin
	case s.step == 1:
		return age
	}
	return (age + s.inStep) / s.step
}

// pick appends to a list some readings of a batch, each with its slot, leaving out those that are too slow or outside the filing's
// ages. The readings are at before plus each ordinal.
func (s *slotting) pick(list []filedReading, b *batch, before int, ordinals []reading.Speed, least reading.Speed) []filedReading {
	if s.youngest > s.oldest {
		return list
	}
	first, n := len(list), len(list)
	list = extended(list, len(ordinals))
	for _, ordinal := range ordinals {
		i := before + int(ordinal)
		age, speed := b.Ages[i], b.Speeds[i]
		list[n] = filedReading{age, speed, b.AttributesAt(i)}
		n += int(within(uint32(age), s.youngest, s.oldest-s.youngest) & within(uint32(speed), uint32(least), math.MaxUint16))
	}
	for i := first; i < n; i++ {
		list[i].slot = uint16(s.of(uint32(list[i].slot)))
	}
	return list[:n]
}

// seconds returns how many seconds a slot's pane covers.
func (s *slotting) seconds(slot uint32) uint32 {
	if slot >= s.steps {
		return s.bin
	}
	return s.step
}

// age returns the age of the first second of a slot's pane.
func (s *slotting) age(slot uint32) reading.Second {
	if slot >= s.steps {
		return reading.Second((slot-s.steps+1)*s.bin - 1 - s.inBin)
	}
	return reading.Second((slot+1)*s.step - 1 - s.inStep)
}

// file returns a query's panes of a batch. They are useless if the box has expired.
func (f *filer) file(b *batch, q *Query, filing *Filing, box *timebox.Box) sketch.Aged {
	f.judged.Box, f.headless.Box, f.classless.Box = box, box, box
	s := slottingOf(filing, b.last)
	for _, tile := range q.tiles {
		first, end := b.rangeOf(tile)
		if q.Filter.ReadsAttributes() {
			f.add(b, q, first, end, area.Everywhere, nil)
			continue
		}
		for ; first < end && box.Spend(len(area.Ordinals)); first += len(area.Ordinals) {
			f.picked = s.pick(f.picked, b, first-1, area.Ordinals[:min(end-first, len(area.Ordinals))], q.Filter.MinSpeed)
		}
	}
	b.borderRanges(q, func(first, end int, clip area.Clip, bend *area.Bend) { f.add(b, q, first, end, clip, bend) })
	pickAll := func(p *picker, list []filedReading) []filedReading {
		p.each(func(before int, ordinals []reading.Speed) {
			list = s.pick(list, b, before, ordinals, q.Filter.MinSpeed)
		})
		return list
	}
	f.picked = pickAll(&f.judged, f.picked)
	used := 0
	count := func(list []filedReading, add func(*slot)) {
		for _, r := range list {
			used = max(used, int(r.slot)+1)
		}
		f.slots = append(f.slots, make([]slot, max(0, used-len(f.slots)))...)
		for i := 0; add != nil && i < len(list); i++ {
			add(&f.slots[list[i].slot])
		}
	}
	count(f.picked, nil)
	if q.needs != 0 {
		f.sorted = pickAll(&f.headless, f.sorted[:0])
		count(f.sorted, func(s *slot) { s.headless++ })
		f.sorted = pickAll(&f.classless, f.sorted[:0])
		count(f.sorted, func(s *slot) { s.classless++ })
	}
	return f.encode(q, f.slots[:used], &s, b.last-filing.Base, filing.Dense && (filing.OnlyOld || len(f.picked) > MostCohortedPerSecond))
}

// encode sorts the picked readings by slot, makes a pane of each slot, and empties the slots. before is by how much the filing's Base
// precedes the last arrival, since the panes' ages count from Base. If dense, the panes of steps get no cohorts.
func (f *filer) encode(q *Query, slots []slot, s *slotting, before reading.Second, dense bool) sketch.Aged {
	for _, r := range f.picked {
		slots[r.slot].count++
	}
	start := uint32(0)
	for i := range slots {
		slots[i].count, start = start, start+slots[i].count
	}
	f.sorted = extended(f.sorted[:0], len(f.picked))
	for _, r := range f.picked {
		f.sorted[slots[r.slot].count] = r
		slots[r.slot].count++
	}
	f.moving = extended(f.moving[:0], len(f.picked))
	start, f.picked, f.encoded = 0, f.picked[:0], f.encoded[:0]
	for i, slot := range slots {
		readings, unjudged := f.sorted[start:slot.count], reading.Unjudged{Heading: uint64(slot.headless), Class: uint64(slot.classless)}
		if len(readings) == 0 && unjudged == (reading.Unjudged{}) {
			continue
		}
		moving, age := 0, s.age(uint32(i))-before
		for _, r := range readings {
			f.moving[moving] = r.speed
			moving += int(-uint32(r.speed) >> 31)
		}
		var cohorts *reading.Cohorts
		if (!dense || uint32(i) >= s.steps) && uint64(len(readings)) <= MostCohortedPerSecond*uint64(s.seconds(uint32(i))) {
			cohorts, f.cohorts = &f.cohorts, reading.Cohorts{}
			for _, r := range readings {
				cohorts.Note(r.attributes.Cohort(), r.speed)
			}
		}
		f.encoded = f.encoded.AppendReadings(age, f.builder, sketch.Readings{Moving: f.moving[:moving], Stopped: len(readings) - moving, Unjudged: unjudged, Cohorts: cohorts}, filedShare*q.Epsilon, q.Filter.Weight)
		start = slot.count
	}
	clear(slots)
	if len(f.encoded) == 0 {
		return nil
	}
	return slices.Clip(slices.Clone(f.encoded))
}

// File returns this query's panes of some delayed readings. Like Pane, its cost grows with the shares given.
func (q *Query) File(box *timebox.Box, t *Tiling, delayed []Delayed, filing Filing) sketch.Aged {
	youngest, oldest := reading.Second(1), reading.Second(anyAge)
	if filing.OnlyOld && len(delayed) > 0 {
		youngest, oldest = filing.ages(delayed[0].Arrival)
	}
	if youngest > oldest {
		return nil
	}
	var touched []Delayed
	for _, d := range delayed {
		start := 0
		for i := 0; i <= len(d.Shares); i++ {
			if i < len(d.Shares) && q.Cover.Touches(d.Shares[i].Cell) {
				continue
			}
			if start < i {
				touched = append(touched, Delayed{d.Arrival, d.Shares[start:i]})
			}
			start = i + 1
		}
	}
	if len(touched) == 0 {
		return nil
	}
	b, f := batches.Get().(*batch), filers.Get().(*filer)
	defer batches.Put(b)
	defer filers.Put(f)
	b.load(t, touched, youngest, oldest, 1)
	return f.file(b, q, &filing, box)
}

// File gives each task that has not been given up its panes of some delayed readings.
func (b *Builder) File(tasks []*Task, delayed []Delayed, filingOf func(i int) Filing) {
	if len(delayed) == 0 {
		return
	}
	// Queries that leave out the young readings get a batch of the others, which are few.
	arrival, all, old := delayed[0].Arrival, &b.batches[0], &b.batches[1]
	loadAll := sync.OnceFunc(func() { all.load(b.pyramid.Tiling, delayed, 1, anyAge, b.workers) })
	loadOld := sync.OnceFunc(func() {
		oldest := SettleAge + 1
		for i := range tasks {
			if filing := filingOf(i); filing.OnlyOld {
				oldest = max(oldest, arrival-filing.Windowed)
			}
		}
		old.load(b.pyramid.Tiling, delayed, SettleAge+1, oldest, b.workers)
	})
	var limits allowance
	const queriesPerWorker = 100
	workers := min(b.workers, 1+len(tasks)/queriesPerWorker)
	limits.open(b.Limits, workers)
	const neighbours = 16
	parallel.For(workers, (len(tasks)+neighbours-1)/neighbours, func(chunk int) {
		w, f := &worker{clock: limits.Clocks.Stopwatch()}, filers.Get().(*filer)
		defer filers.Put(f)
		var previous *batch
		for i := chunk * neighbours; i < min((chunk+1)*neighbours, len(tasks)); i++ {
			t, filing, from, load := tasks[i], filingOf(i), all, loadAll
			youngest, oldest := filing.ages(arrival)
			if t.GivenUp || filing.OnlyOld && youngest > oldest {
				continue
			}
			if youngest > SettleAge {
				from, load = old, loadOld
			}
			load()
			if from != previous {
				previous, w.now = from, 0 // No query is charged for the loading.
			}
			t.GivenUp = !limits.begin(w, t)
			if !t.GivenUp {
				t.Delayed = f.file(from, t.query, &filing, &w.box)
				t.GivenUp = !limits.end(w, t, len(t.Delayed))
			}
		}
	})
}
