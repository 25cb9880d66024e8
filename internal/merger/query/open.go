package query

import (
	"cmp"

	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// Filing reads every delayed reading of an area, and shares no work with other queries. So where many arrive, a query is opened, and
// counts the young ones in another way. It adds their exact counts by speed to its sum as they arrive, and subtracts the exact counts
// of each second when that second leaves the window or is settled. It keeps no panes of them meanwhile: both counts come from a store
// (package arrivals) and from tallies that all queries share. docs/error.md has the proof.
//
// A query is open for one range of seconds of arrival. The young readings that arrive in the range are not filed, and its readings
// reach the bins in bulk (openbins.go). The query advances by a Step for each second of arrival.

// open is how far a query has got with its open range.
type open struct {
	store      *arrivals.Store
	outline    *pane.Outline
	first, end reading.Second // of the range; end is LastSecond until it is closed

	// The sum has the young readings of the seconds from oldest up to cutoff-wait, which arrived in the range and before cutoff.
	// Those of earlier seconds have left the window, or have been settled.
	oldest, cutoff reading.Second
	guessed        bool             // the last of those seconds of arrival was counted from speculative frames
	count          uint64           // of those readings
	cohorts        *reading.Cohorts // theirs; nil unless the window is thin

	enteredTo reading.Second // no second from this one on has had readings added
	extent    openExtent

	blocked bool // the store lacks what the next step needs
	lost    bool // it never will have it, or a step was given up: the query must be Reset

	// The values of cutoff at which many readings last arrived, at which few last did, and from which CheckSparse may count again.
	busyAt, sparseAt, checkAt reading.Second

	// The young readings that arrived before binned have been added to the bins, or need not be. So have the old ones that arrived before
	// oldBinned, which is never after binned.
	binned, oldBinned reading.Second
}

// MayOpen reports whether the query may begin to count its young readings while they are open, if it IsSimple.
func (q *State) MayOpen() bool {
	o := q.open
	return q.step == 1 && !q.Once && q.Answers() && (o == nil || o.finished() && q.has(max(o.first, q.Oldest()), o.end))
}

// IsSimple reports whether the area has few enough edges for its steps, which are not taken in the background.
func (q *State) IsSimple() bool {
	const mostEdges = 1024 // in a cell
	return !q.Footprint.Empty() && !q.Account.Large() && q.Compiled.Cover.MostEdges() <= mostEdges
}

// Open begins the open range with the second of arrival first, or as soon after it as the store can. No frame of that or a later
// second may have been filed for the query.
func (q *State) Open(now node.Now, store *arrivals.Store, outline *pane.Outline, first reading.Second) {
	first = store.Hold(now, outline.Patches, first)
	q.open = &open{store: store, outline: outline, first: first, end: LastSecond, cutoff: first, binned: first, oldBinned: first, busyAt: store.Newest()}
	q.open.oldest = first - q.openSeconds()
}

// Close ends the range, if it has not ended. No frame of that or a later second may have been counted for the query.
func (q *State) Close(end reading.Second) { q.open.end = min(q.open.end, max(end, q.open.first)) }

// IsOpen reports whether a second of arrival lies in the range.
func (q *State) IsOpen(arrival reading.Second) bool {
	return q.open != nil && q.open.first <= arrival && arrival < q.open.end
}

// openSeconds is by how much the oldest second with open readings is before the cut-off.
// With a short late_s it is the same for nearly all queries, which then share their steps.
func (q *State) openSeconds() reading.Second {
	return min(q.width(), min(q.times.Late(), pane.SettleAge)+1)
}

// drained reports whether the range is closed, and the sum has no open readings left.
func (o *open) drained() bool  { return o.oldest >= o.end && !o.guessed }
func (o *open) finished() bool { return o.drained() && o.oldBinned >= o.end }

// isHeldFrom reports whether the store still has the open readings of the seconds from one on.
func (o *open) isHeldFrom(s reading.Second) bool {
	return max(o.first, s+1) >= min(o.store.First(), o.end)
}

// An OpenStatus is what the owner of the store must know of a query.
type OpenStatus struct {
	Finished, Lost  bool
	SparseFor       reading.Second // for how long few readings have arrived; 0 if many do
	Needs, NeedsOld reading.Second // the first second of arrival that it still needs, and whose old readings it needs
}

// OpenStatus must be called only for a query that has been opened, and is not done.
func (q *State) OpenStatus() OpenStatus {
	o := q.open
	q.skipUnbinned()
	s := OpenStatus{Finished: o.finished(), Lost: o.lost, SparseFor: max(0, o.sparseAt-o.busyAt), Needs: LastSecond, NeedsOld: LastSecond}
	if o.oldBinned < o.end {
		s.Needs, s.NeedsOld = o.oldBinned, o.oldBinned
	}
	if !o.drained() {
		s.Needs = min(s.Needs, max(o.first, o.oldest))
	}
	return s
}

// Patches returns those of an open query.
func (q *State) Patches() []pane.Patch { return q.open.outline.Patches }

// isOpenCounted reports whether the sum has the open readings of the next window, and no others.
func (q *State) isOpenCounted() bool {
	o := q.open
	if o == nil {
		return true
	}
	return !o.lost && (o.drained() || o.isHeldFrom(o.oldest) && q.confirmGuess() && o.cutoff >= q.cutoff())
}

// confirmGuess reports whether all the open readings in the sum are final. If the last second of arrival was counted from speculative
// frames, it first checks whether the store has since confirmed them.
func (q *State) confirmGuess() bool {
	o := q.open
	if o.guessed && o.store.Has(o.cutoff-1, q.Footprint) && !o.store.Misguessed(o.cutoff-1, o.outline.Patches) {
		o.guessed = false
	}
	return !o.guessed
}

// openLags reports whether the open readings are counted only up to a cut-off before the given one, and whether the next step waits
// for data that the store lacks.
func (q *State) openLags(cutoff reading.Second) (lags, blocked bool) {
	o := q.open
	return o != nil && !o.drained() && (o.lost || o.cutoff < min(cutoff, q.cutoff())), o != nil && o.blocked
}

// A Step moves the open readings in a sum on towards the next second of arrival. Queries that take the same step share its piles.
type Step struct {
	Kind     StepKind
	Arrival  reading.Second
	Entering arrivals.Region
	Newest   [2]arrivals.Region // with a wait, the second that enters the window: what had arrived, and what arrives now
	Leaving  arrivals.Region
}

// A StepKind says what a step does about its second of arrival.
type StepKind uint8

const (
	Counts   StepKind = iota
	Guesses           // it counts what speculative frames have
	Corrects          // it replaces a guess that was wrong
	Prepares          // it only takes out the second that leaves, which needs no new frame
)

// region returns the open readings of some seconds that arrived in some seconds.
func (o *open) region(from, to, arrivedFrom, arrivedTo reading.Second, source arrivals.Source) arrivals.Region {
	return arrivals.Region{From: from, To: to, ArrivedFrom: max(arrivedFrom, o.first), ArrivedTo: min(arrivedTo, o.end), Source: source}.Clipped()
}

// NextStep returns the step that the query can take now, given the newest sealed second. It reports false if there is none.
func (q *State) NextStep(newest reading.Second) (_ Step, ok bool) {
	o := q.open
	if q.done || o.lost || o.drained() {
		return Step{}, false
	}
	if !o.isHeldFrom(o.oldest) {
		q.recount(max(o.oldest, q.Start()))
		o.lost = !o.isHeldFrom(o.oldest)
		return q.NextStep(newest)
	}
	arrival := o.cutoff
	if !q.confirmGuess() {
		arrival--
	}
	var step Step
	switch has := !q.IsOpen(arrival) || arrival <= o.oldest || o.store.Has(arrival, q.Footprint); {
	case !has && arrival <= q.Start(): // No window needs what is missing.
		q.recount(max(o.oldest, q.Start()))
		return q.NextStep(newest)
	case has && o.guessed:
		step.Kind = Corrects
		step.Entering = o.region(o.oldest, o.cutoff-q.wait, arrival, o.cutoff, arrivals.Corrections)
		step.Leaving = o.region(o.oldest, o.cutoff-q.wait, arrival, o.cutoff, arrivals.WrongGuesses)
	case o.guessed || arrival >= q.cutoff():
		o.blocked = o.guessed
		return step, false
	case has && arrival <= newest:
		step = q.stepFrom(arrivals.Final)
	case !has && o.store.Guessed(arrival):
		step = q.stepFrom(arrivals.Guess)
		step.Kind = Guesses
	case arrival == newest+1 && o.oldest < q.nextOldest():
		step = Step{Kind: Prepares, Leaving: q.stepFrom(arrivals.Final).Leaving}
	default:
		o.blocked = !has
		return step, false
	}
	step.Arrival, o.blocked = arrival, false
	return step, true
}

// stepFrom returns the step that counts the next second of arrival. With a wait, a second whose readings have been arriving enters too.
func (q *State) stepFrom(source arrivals.Source) (step Step) {
	o := q.open
	oldest, end := q.nextOldest(), o.cutoff-q.wait
	step.Entering = o.region(oldest, end, o.cutoff, o.cutoff+1, source)
	step.Newest[0] = o.region(max(oldest, end), end+1, 0, o.cutoff, arrivals.Final)
	step.Newest[1] = o.region(max(oldest, end), end+1, o.cutoff, o.cutoff+1, source)
	step.Leaving = o.region(o.oldest, oldest, 0, o.cutoff, arrivals.Final)
	return step
}

func (q *State) nextOldest() reading.Second {
	return max(q.open.oldest, q.open.cutoff+1-q.openSeconds())
}

// recount empties the sum, which is then counted again with the open readings from some second on.
func (q *State) recount(oldest reading.Second) {
	q.sum.Clear()
	q.summed, q.ahead = q.kept, sketch.Pane{}
	o := q.open
	o.oldest, o.cutoff, o.guessed = oldest, max(o.first, oldest), false
	o.count, o.cohorts = 0, nil
	o.extent.forget()
}

// These are the indexes of a step's parts.
const (
	enteringPart = iota
	newestPart
	leavingPart
)

// Parts returns the readings that enter, those of the newest second, and those that leave. Each may be empty.
func (s *Step) Parts() [3][2]arrivals.Region {
	return [...][2]arrivals.Region{{s.Entering}, s.Newest, {s.Leaving}}
}

// Piles are the readings of a step's parts, for all the queries that count them. Where one is nil, a query reads the store itself.
type Piles [3]*pane.Pile

// TakeStep takes the step that NextStep has just returned: it adds to the sum the readings that enter, subtracts those that leave, and
// settles the leaving second if the window still needs it. It returns how many readings entered. If the box expires, the sum is
// emptied and the query is lost, which means that it must be Reset.
func (q *State) TakeStep(step *Step, piles Piles, c *pane.Counter, box *timebox.Box) (entered uint64) {
	o := q.open
	parts := step.Parts()
	count := func(i int) sketch.Totals {
		if piles[i] == nil {
			return o.store.CountAlone(c, q.Compiled, o.outline, box, parts[i][:]...)
		}
		return c.Count(piles[i], q.Compiled, box)
	}
	for _, i := range [...]int{enteringPart, newestPart} {
		if parts[i] == [2]arrivals.Region{} {
			continue
		}
		totals := count(i)
		q.sum.AddCounts(&c.Counts)
		entered, o.count = entered+totals.Count, o.count+totals.Count
		if o.cohorts != nil && totals.Count > 0 {
			o.cohorts.Add(q.cohortsOf(parts[i], piles[i], c, box))
		}
		if i == newestPart {
			o.extent.entered = enteredSecond{second: o.cutoff - q.wait, cutoff: o.cutoff + 1, totals: totals}
		}
	}
	if entered > 0 {
		o.enteredTo = max(o.enteredTo, step.Entering.To, step.Newest[0].To, step.Newest[1].To)
	}
	leaves := step.Leaving != arrivals.Region{}
	var gone uint64
	var cohorts *reading.Cohorts
	if leaves {
		gone = count(leavingPart).Count
	}
	settles := leaves && step.Kind != Corrects && q.width() > q.openSeconds() && o.oldest >= q.Start()
	if gone > 0 && (o.cohorts != nil || settles && gone <= pane.MostCohortedPerSecond) {
		cohorts = q.cohortsOf(parts[leavingPart], piles[leavingPart], c, box)
	}
	if box.Expired() {
		o.lost = true
		q.recount(o.oldest)
		return 0
	}
	left := o.oldest
	if leaves && (step.Kind == Corrects || left < o.cutoff-q.wait) {
		q.sum.SubtractCounts(&c.Counts)
		o.count -= gone
		if o.cohorts != nil && gone > 0 {
			o.cohorts.Subtract(cohorts)
		}
	}
	switch step.Kind {
	case Corrects:
		o.guessed = false
		o.extent.forget()
		return entered
	case Prepares:
		o.oldest = q.nextOldest()
	default:
		o.oldest, o.cutoff, o.guessed = q.nextOldest(), o.cutoff+1, step.Kind == Guesses
	}
	if settles {
		q.settleOpen(left, c, cohorts)
	}
	if step.Kind != Prepares && o.extent.wanted && o.cutoff == q.cutoff() && !o.drained() {
		q.findExtent()
	}
	return entered
}

// settleOpen files the counts of all the open readings of a second, with their cohorts unless those are nil.
func (q *State) settleOpen(s reading.Second, c *pane.Counter, cohorts *reading.Cohorts) {
	p, whole := q.Local(), q.IsOpen(s+1) && q.IsOpen(s+q.openSeconds()-1)
	epsilon := q.PaneEpsilon
	if !whole {
		epsilon /= 2
	}
	counted := c.Pane(c.Builder, epsilon).WithCohorts(cohorts)
	if counted.Size() == 0 {
		return
	}
	p.delayed = cmp.Or(p.delayed, new(delayed))
	at := p.delayed.place(s, len(p.delayed.filed))
	switch f := &p.delayed.filed[at]; {
	case f.settled.Size() > 0: // The partner had settled it.
	case whole:
		q.putSettled(p.delayed, f, counted)
	default:
		q.putFiled(p.delayed, f, 0, counted) // No second of arrival has that age.
		f.mixed = true
		q.settleAround(p, s+1, s+1+pane.SettleAge)
	}
}

// hasOpen reports whether some young readings of a second may be neither filed nor settled yet.
func (q *State) hasOpen(s reading.Second) bool {
	o := q.open
	return o != nil && s >= o.oldest && s+pane.SettleAge >= o.first && s+1 < o.end
}

// CheckSparse finds out whether the query should be closed again. It is called after each step, with the number of readings that
// entered the sum. If those are fewer than least, many may still be arriving that are too old for the window, so every few seconds it
// counts all that arrived.
func (q *State) CheckSparse(entered uint64, least int) {
	const checkEvery = 10
	o := q.open
	if entered >= uint64(least) {
		o.busyAt = o.cutoff
		return
	}
	arrival := o.cutoff - 2
	if o.cutoff < o.checkAt || !q.IsOpen(arrival) || !o.store.Has(arrival, q.Footprint) || !o.store.HasOld(arrival) {
		return
	}
	count := o.store.Count(q.Compiled, o.outline, o.region(0, arrival, arrival, arrival+1, arrivals.Final)).Count
	for _, p := range q.Compiled.File(nil, o.store.Tiling, o.store.Old(arrival, arrival+1, o.outline.Patches)(), pane.ByBin(arrival, q.binLength)).All {
		count += p.Count()
	}
	o.checkAt = o.cutoff + checkEvery
	if count < uint64(least) {
		o.sparseAt = o.cutoff
	} else {
		o.busyAt = o.cutoff
	}
}
