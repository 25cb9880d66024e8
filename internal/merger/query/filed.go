package query

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"unsafe"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// Delayed readings come with the frames of their second of arrival, but enter and leave windows with their own. They pass three stages.
//
//  1. They wait by second of arrival, until that is complete and before the next window's cut-off. Only so long can it be counted
//     again, so nothing ever has to be taken back. In a territory that does not own the query they stay here, for the owner to ask for.
//  2. They are filed under their own second or step, as they are. A window adds and subtracts all that is filed under a second.
//  3. Once all of a second's young readings are filed, they are settled: one pane takes their place.
//
// So the cut-off decides what is filed, and nothing that reads the filed seconds has to look at an age.

// Arrived is what the frames of one second, or of one span, have added to earlier seconds.
type Arrived = wire.Arrived

// A filedSecond is the delayed readings of one second or step.
type filedSecond struct {
	second  reading.Second
	settled sketch.Pane // unless empty, it has all the young delayed readings
	panes   sketch.Aged // the other readings, with their ages rounded down to steps
	shed    *observation.Facts
	sample  answer.Sample // of all the panes; zero until findStop has needed it, and after a change
	mixed   bool          // one of the panes has open readings of several ages
}

// delayed is a part's delayed readings.
type delayed struct {
	arrived   []Arrived      // in order
	filed     []filedSecond  // in order
	bytes     int            // of all their panes
	oldestAge reading.Second // the greatest that it has had, in whole steps
	wholeFrom reading.Second // nothing that has arrived from this second on has been dropped
	lastCount uint64         // how many readings were filed of the last second of arrival that had any
	ahead     Arrived        // is filed too, see FileAhead
	aheadLags bool           // it has readings that the query does not wait for
	unsettled reading.Second // unless 0, settling has been put off for the seconds of arrival from this one on
	shedTo    reading.Second // no second from this one on has had delayed readings shed

	runs []observation.Shed // that are of many seconds, and so are filed under none
}

func (d *delayed) findArrived(s reading.Second) int {
	return sort.Search(len(d.arrived), func(i int) bool { return d.arrived[i].Second >= s })
}

func (d *delayed) findFiled(s reading.Second) int {
	if len(d.filed) == 0 || d.filed[0].second >= s {
		return 0
	}
	return sort.Search(len(d.filed), func(i int) bool { return d.filed[i].second >= s })
}

// ArrivedIn returns what waits of a range of seconds of arrival. The caller must not change it.
func (p *Part) ArrivedIn(from, to reading.Second) []Arrived {
	if p.delayed == nil || from >= to {
		return nil
	}
	return p.delayed.arrived[p.delayed.findArrived(from):p.delayed.findArrived(to)]
}

// filedIn returns the seconds of a range under which anything is filed.
func (p *Part) filedIn(from, to reading.Second) []filedSecond {
	if p.delayed == nil || from >= to {
		return nil
	}
	return p.delayed.filed[p.delayed.findFiled(from):p.delayed.findFiled(to)]
}

// all yields the second's panes.
func (f *filedSecond) all(yield func(sketch.Pane) bool) {
	if f.settled.Size() > 0 && !yield(f.settled) {
		return
	}
	for _, p := range f.panes.All {
		if !yield(p) {
			return
		}
	}
}

func (f *filedSecond) size() int { return f.settled.Size() + cap(f.panes) }

func sizeOf(a *Arrived) int { return cap(a.Panes) + cap(a.Shed)*int(unsafe.Sizeof(observation.Shed{})) }

// size is about the memory that the readings take.
func (d *delayed) size() int {
	if d == nil {
		return 0
	}
	return d.bytes + cap(d.arrived)*int(unsafe.Sizeof(Arrived{})) + cap(d.filed)*int(unsafe.Sizeof(filedSecond{})) + cap(d.runs)*int(unsafe.Sizeof(observation.Shed{}))
}

// windowed returns the oldest step of which a window can count readings that arrive in a second.
func (q *State) windowed(arrival reading.Second) reading.Second {
	return floorTo(arrival+1-q.width(), q.step)
}

// Filing says how to file the delayed readings that arrive in a span which begins with the second first. Any goroutine may call it. If
// that second of arrival is open, only old readings that a window counts are filed: the young ones, and the bins, are served from the
// store.
func (q *State) Filing(first reading.Second, how FilingMode) pane.Filing {
	if how.open {
		return pane.Filing{Base: first, Step: q.step, Windowed: q.windowed(first), OnlyOld: true, Dense: how.dense}
	}
	return pane.Filing{Base: first, Step: q.step, Windowed: q.windowed(first), Bin: q.binLength, Dense: how.dense}
}

// A FilingMode is what Filing needs of the state that changes. The zero value suits any query that has never been opened.
type FilingMode struct{ open, dense bool }

// FilingMode returns how the delayed readings of a second of arrival are filed.
func (q *State) FilingMode(arrival reading.Second) FilingMode {
	return FilingMode{q.IsOpen(arrival), q.sum.Totals().Count > pane.MostCohortedPerSecond*uint64(q.Window)}
}

// FiledRate is how many readings were filed of the last second of arrival that had any.
func (q *State) FiledRate() int {
	if d := q.Local().delayed; d != nil {
		return int(d.lastCount)
	}
	return 0
}

// AddArrived takes more delayed readings of a needed second that is not complete yet.
func (q *State) AddArrived(p *Part, more Arrived) {
	if q.done || len(more.Panes)+len(more.Shed) == 0 {
		return
	}
	if p.delayed == nil {
		p.delayed = new(delayed)
	}
	d := p.delayed
	i := d.findArrived(more.Second)
	if i < len(d.arrived) && d.arrived[i].Second == more.Second {
		d.bytes -= sizeOf(&d.arrived[i])
		d.arrived[i].Panes, d.arrived[i].Shed = append(slices.Clip(d.arrived[i].Panes), more.Panes...), append(slices.Clip(d.arrived[i].Shed), more.Shed...)
	} else {
		d.arrived = slices.Insert(d.arrived, i, more)
	}
	d.bytes += sizeOf(&d.arrived[i])
}

// dropArrived forgets what waits of a range of seconds of arrival.
func (d *delayed) dropArrived(from, to reading.Second) {
	if d == nil || len(d.arrived) == 0 || d.arrived[0].Second >= to {
		return
	}
	first, end := d.findArrived(from), d.findArrived(to)
	for i := first; i < end; i++ {
		d.bytes -= sizeOf(&d.arrived[i])
	}
	if first > 0 || end == len(d.arrived) {
		d.arrived = slices.Delete(d.arrived, first, end)
		return
	}
	clear(d.arrived[:end])
	d.arrived = d.arrived[end:]
}

// dropFiled forgets the steps that are held no longer once a window begins with a second.
func (d *delayed) dropFiled(start, step reading.Second) {
	if d != nil && len(d.runs) > 0 {
		d.runs = slices.DeleteFunc(d.runs, func(run observation.Shed) bool { return run.End() <= start })
	}
	for ; d != nil && len(d.filed) > 0 && d.filed[0].second < start-d.heldBefore(); d.filed = d.filed[1:] {
		d.wholeFrom = max(d.wholeFrom, d.filed[0].second+d.oldestAge+step)
		d.bytes -= d.filed[0].size()
		d.filed[0] = filedSecond{}
	}
}

// fileArrived files the steps of arrival around a range that are complete, and that the next window counts.
func (q *State) fileArrived(p *Part, from, to reading.Second) {
	from, to = floorTo(from, q.step), min(floorTo(to+q.step-1, q.step), q.cutoff())
	if !q.Answers() || p.delayed == nil || from >= to {
		return
	}
	for run := range p.Coverage.Runs(from, to) {
		if !run.Complete() {
			continue
		}
		first, end := q.WholeSteps(run.From, run.To) // One second of a span may be complete while the span is not.
		for _, a := range p.ArrivedIn(first, end) {
			if q.fileRest(p, a) {
				q.laggedAt = max(q.laggedAt, floorTo(a.Second, q.step))
			}
		}
		p.delayed.dropArrived(first, max(first, end))
	}
	if d := p.delayed; p == q.Local() && q.step == 1 && from >= q.cutoff()-2 && (d.unsettled == 0 || q.cutoff()-d.unsettled < mostUnsettled) {
		d.unsettled = cmp.Or(d.unsettled, from) // An answer may be waiting.
		return
	}
	q.settleAround(p, from, to)
	q.settlePutOff()
}

// mostUnsettled is for how many new seconds of arrival the settling may be put off, if no speculative frames come.
const mostUnsettled = 4

func (q *State) settlePutOff() {
	if p := q.Local(); p.delayed != nil && p.delayed.unsettled != 0 {
		q.settleAround(p, p.delayed.unsettled, q.cutoff())
		p.delayed.unsettled = 0
	}
}

// file files the readings of one complete second of arrival under their own seconds, and adds to the sum those that belong in it.
// Readings that are too old for any window are dropped. It reports whether some came later than the query waits for.
func (q *State) file(p *Part, a Arrived) (lags bool) {
	d, arrival := p.delayed, floorTo(a.Second, q.step)
	if len(a.Panes) > 0 {
		d.lastCount = 0
	}
	d.prefetch(a)
	at, windowed, isOpen := len(d.filed), q.windowed(a.Second), p == q.Local() && q.IsOpen(a.Second)
	for age, more := range sketch.Aged(a.Panes).All {
		own := a.Second - age
		d.lastCount += more.Count()
		if isOpen && age <= pane.SettleAge { // It has been copied from a partner that files.
			continue
		}
		lags = lags || arrival-own > q.wait
		d.oldestAge = max(d.oldestAge, arrival-own)
		if own < max(q.Start()-d.heldBefore(), windowed) {
			d.wholeFrom = max(d.wholeFrom, arrival+q.step)
			continue
		}
		at = d.place(own, at)
		f := &d.filed[at]
		if arrival-own > pane.SettleAge || f.settled.Size() == 0 { // or else the partner had settled it
			q.putFiled(d, f, arrival-own, more)
		}
	}
	for _, shed := range a.Shed {
		own := floorTo(shed.Second, q.step)
		d.wholeFrom = max(d.wholeFrom, arrival+q.step)
		if shed.Run != nil && shed.End() > q.Start() {
			d.runs, d.shedTo = append(d.runs, shed), max(d.shedTo, shed.End())
		} else if own >= q.Start() {
			at = d.place(own, at)
			f := &d.filed[at]
			if f.shed == nil {
				f.shed = new(observation.Facts)
			}
			f.shed.Add(shed.FactsIn(own, own+q.step))
			d.shedTo = max(d.shedTo, own+1)
		}
	}
	return lags
}

// prefetch asks for the ends of the lists to which some panes will probably be appended, so that their cache misses overlap.
func (d *delayed) prefetch(a Arrived) {
	const fewBytes = 64
	if len(d.filed) == 0 || len(a.Panes) < fewBytes {
		return
	}
	last := len(d.filed) - 1
	for age := range sketch.Aged(a.Panes).All {
		if i := last - int(d.filed[last].second-(a.Second-age)); 0 <= i && i <= last { // if every second has some
			if list := d.filed[i].panes; len(list) > 0 {
				prefetch.Line(&list[len(list)-1])
			}
		}
	}
}

func (q *State) putFiled(d *delayed, f *filedSecond, age reading.Second, more sketch.Pane) {
	d.bytes -= cap(f.panes)
	f.panes, f.sample = f.panes.Append(age, more), answer.Sample{}
	d.bytes += cap(f.panes)
	if q.isSummed(f.second) {
		q.sum.Add(more)
	}
}

// place returns the index in filed of a second, and inserts the second if need be. It needs no search if the second belongs just
// before the index near.
func (d *delayed) place(s reading.Second, near int) int {
	i := near
	switch {
	case i > 0 && d.filed[i-1].second == s:
		return i - 1
	case i > 0 && d.filed[i-1].second > s, i < len(d.filed) && d.filed[i].second < s:
		i = d.findFiled(s)
	}
	if i == len(d.filed) || d.filed[i].second != s {
		d.filed = slices.Insert(d.filed, i, filedSecond{second: s})
	}
	return i
}

// settleAround is called when the seconds of arrival from from to to have been filed. It
// settles the seconds whose last young readings may have been among them.
func (q *State) settleAround(p *Part, from, to reading.Second) {
	reach := pane.SettleAge + q.step
	if q.width() <= reach || len(p.delayed.filed) == 0 { // The seconds leave the window before they would settle.
		return
	}
	for run := range p.Coverage.Runs(from-reach-q.step, min(to+reach, q.cutoff())) {
		if !run.Complete() {
			continue
		}
		whole := p.filedIn(run.From, min(to, run.To-reach+1, q.cutoff()-reach))
		for i := range whole {
			if p != q.Local() || !q.hasOpen(whole[i].second) {
				q.settle(p.delayed, &whole[i])
			}
		}
	}
}

// settle replaces the panes of a second's young readings by one, if there are several.
func (q *State) settle(d *delayed, f *filedSecond) {
	if f.settled.Size() > 0 {
		return
	}
	young := make([]sketch.Pane, 0, 2*pane.SettleAge)
	for age, p := range f.panes.All {
		if age <= pane.SettleAge {
			young = append(young, p)
		}
	}
	if len(young) > 1 || f.mixed {
		q.putSettled(d, f, sketch.Join(q.PaneEpsilon, young...))
	}
}

// putSettled gives a second that has none its settled pane, in place of any young readings that are filed under it.
func (q *State) putSettled(d *delayed, f *filedSecond, settled sketch.Pane) {
	if q.isSummed(f.second) {
		q.sum.Add(settled)
	}
	q.removeFiled(d, f, func(age reading.Second) bool { return age <= pane.SettleAge })
	f.settled, f.mixed = settled, false
	d.bytes += settled.Size()
}

// removeFiled takes the panes of some ages from a second, and from the sum.
func (q *State) removeFiled(d *delayed, f *filedSecond, goes func(age reading.Second) bool) {
	var kept sketch.Aged
	for age, p := range f.panes.All {
		if !goes(age) {
			kept = kept.Append(age, p)
		} else if q.isSummed(f.second) {
			q.sum.Subtract(p)
		}
	}
	d.bytes += cap(kept) - cap(f.panes)
	f.panes, f.sample = kept, answer.Sample{}
}

// counted yields every pane that a window counts in a range of its seconds: each part's punctual readings, and its delayed readings.
func (q *State) counted(from, to reading.Second) iter.Seq2[reading.Second, sketch.Pane] {
	return func(yield func(reading.Second, sketch.Pane) bool) {
		for i := range q.Parts {
			p := &q.Parts[i]
			for s, pane := range p.panes.Between(from, to) {
				if !yield(s, pane) {
					return
				}
			}
			filed := p.filedIn(from, to)
			for j := range filed {
				for pane := range filed[j].all {
					if !yield(filed[j].second, pane) {
						return
					}
				}
			}
		}
	}
}
