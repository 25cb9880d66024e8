// Package query holds the queries of one territory: their panes, their sliding windows and their answers.
//
// It does not know where panes come from, or what time it is. Different States share nothing that changes
// but a pool of panes, which has a lock, so they may be updated and answered in parallel.
//
// A window is a running sum of panes, one for each second or step. A query whose area reaches into other territories has a [Part] for each.
// These words describe delayed readings, which arrive after their own second's seal:
//
//   - A young reading is at most pane.SettleAge seconds late, and any other is old.
//   - A filed reading is held in a pane under its own second (filed.go).
//   - An open reading is held only as an exact count in the window's sum, which is cheaper where many arrive (open.go).
//   - A second is settled once all its young readings have arrived, and one pane has replaced them.
//
// Some other words are used throughout:
//
//   - The next window is the oldest that has not been answered. Its cut-off is its end plus the query's wait for delayed readings.
//   - A query's step is how many seconds share one pane (steps.go). In open.go a Step is something else: one advance of the open
//     readings by a second of arrival.
//   - The owner is the territory that answers a query, and the local part is this territory's own.
//   - A row is a query's definition in the view.
//   - A bin is given up when the query cannot complete it. Package recorder then makes it again from the frames.
package query

import (
	"iter"
	"slices"

	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A State is one query's state in one territory. The territory that owns the query sums the panes of all
// territories, and answers. Any other keeps only its own panes, in case the owner asks for them again.
type State struct {
	// The fields are in the order of how often they are read, since many queries do not fit in the CPU cache.

	// Copies of fields of the query's row.
	Key             uint64
	Window, Refresh int
	Delay           reading.Second
	Patience        int64
	Once            bool

	end      reading.Second // of the oldest window that is not answered yet
	Small    bool           // as area.Cover.Small
	Owned    bool           // the owner is this territory
	Behind   bool           // it has more windows due than are answered at a time, and is in the list of such queries
	Outgrown bool           // it was finished for lack of memory, and must be Reset
	done     bool           // no window is left

	wasComplete bool // its last answer was complete

	firstBin   reading.Second
	firstHeld  reading.Second // the first second that is needed though it is in no window
	heldBefore reading.Second // by how much the oldest such second may be before Start
	wait       reading.Second // for how many seconds after a window's end its delayed readings count
	step       reading.Second // see steps.go
	Admitted   int64          // when it was last resumed, or entered the Table, in milliseconds of cluster time
	Compiled   *pane.Query
	Parts      []Part // this territory's first
	Account    budget.Account

	times    *schedule.Schedule
	open     *open      // nil unless it has counted open readings
	measures *view.Spec // the figures that its answers give, shared with the queries that ask for the same
	Deadline *int64     // where the answerer keeps the deadline of the next window
	pool     *panePool  // nil unless another query has had the same subject

	// sum is the sum of the panes that a window from kept up to summed counts. Slide moves these to the start and the end of the next window.
	// Later panes are added only when that has been answered, since it may still be waiting for data.
	kept, summed reading.Second
	sum          sketch.Window
	ahead        sketch.Pane // is in the sum too, see CountAhead

	bins binning

	*view.Query
	PaneEpsilon float64            // the part of its bound that its panes may spend
	Cadence     reading.Second     // for how many seconds it is built at a time: its step, or 1 if that has taken too long
	Footprint   coverage.Footprint // in this territory
	Owner       int                // the territory that answers
	LiveFrom    reading.Second     // the first second that it gets live, and not by backfill
	FiledUntil  reading.Second     // before this second the query must file its delayed readings, and is not opened
	place       uint64
	loose       reading.Second // if not 0, a second whose step is yet to be condensed
	lostEnd     reading.Second // the seconds before it are missing for good
	binLength   reading.Second // the city's
	laggedAt    reading.Second // the newest filed step of arrival that has had, or may have had, readings which the query does not wait for
	copiedTo    reading.Second // the seconds before it may have been copied without their readings that were too old for a window
}

func newState(row *view.Query) *State {
	return &State{
		Key: row.Key, Window: row.Window, Refresh: row.Refresh, Delay: row.Delay, Patience: row.Patience, Once: row.Once,
		Query: row, measures: &row.Spec, PaneEpsilon: row.Epsilon, step: 1,
	}
}

// A Part is what one territory contributes to a query.
type Part struct {
	Territory int
	Coverage  timeline.Timeline // what is missing from each second's frames

	all      timeline.Missing // what is missing from a second of which nothing has arrived
	panes    sketch.Series    // of punctual readings
	delayed  *delayed         // nil until there are any
	observed observations
}

// compile returns nil if the territory neither owns the query nor is touched by it.
func (t *Table) compile(row *view.Query) *State {
	l, territory := t.layout, t.territory
	q := newState(row)
	if row.KeepsHistory() {
		q.PaneEpsilon *= paneShare
	}
	q.Compiled = pane.Compile(&l.City.Grid, q.ForPanes(), t.tiles)
	touched, owner := l.Assign(row, q.Compiled.Cover)
	q.Owner = owner
	q.Owned = owner == territory
	if !q.Owned && !slices.Contains(touched, territory) {
		return nil
	}
	q.Footprint = l.Territories[territory].Footprint(q.Compiled.Cover)
	q.place, q.Small = q.Compiled.Place(), q.Compiled.Cover.Small()
	q.binLength = t.binLength()
	q.chooseStep(len(touched))
	q.useSchedule(&l.City.Schedule)
	q.Parts = []Part{{Territory: territory, all: l.Territories[territory].AllMissing(q.Footprint)}}
	if !q.Owned {
		return q
	}
	for _, other := range touched {
		if theirs := l.Territories[other]; other != territory {
			q.Parts = append(q.Parts, Part{Territory: other, all: theirs.AllMissing(theirs.Footprint(q.Compiled.Cover))})
		}
	}
	return q
}

// ForPanes returns the query as the builders of its panes need it, with only the panes' part of the error bound.
func (q *State) ForPanes() *view.Query {
	row := *q.Query
	row.Epsilon = q.PaneEpsilon
	return &row
}

// Outline returns a copy of what the query is, without any of what it has counted. Other goroutines may use that.
func (q *State) Outline() *State {
	outline := newState(q.Query)
	outline.PaneEpsilon, outline.Compiled = q.PaneEpsilon, q.Compiled
	return outline
}

// begin chooses the first window to answer. Seconds before the cluster's first are complete and unobserved,
// unless an earlier cluster may have saved readings of them. They are then missing for good.
func (q *State) begin(cluster *view.Cluster, newest reading.Second) {
	q.end = q.FirstEnd
	q.kept, q.summed = q.Start(), q.Start()
	q.SkipOld(newest)
	q.Slide()
	for i := range q.Parts {
		switch p := &q.Parts[i]; {
		case q.Footprint.Empty(): // an area outside the city never waits for data
			p.Coverage.Set(q.Oldest(), LastSecond, timeline.Missing{})
		case cluster.UnknownPast:
			q.lostEnd = cluster.First
			p.Coverage.Set(q.Start(), cluster.First, p.all)
		default:
			p.observed.missed.Set(q.Start(), cluster.First, timeline.Missing{Weight: p.all.Weight})
			p.Coverage.Set(q.Start(), cluster.First, timeline.Missing{})
		}
	}
}

// LastSecond is later than any real second, and small enough to convert to milliseconds.
const LastSecond = reading.Second(1) << 40

// Start is the first second of the next window, and so the oldest that is still needed.
func (q *State) Start() reading.Second { return q.end - reading.Second(q.Window) }

// End is the end of the next window: the oldest that is not answered yet.
func (q *State) End() reading.Second { return q.end }

// Done reports whether the query was dropped, or was a one-off and is answered.
func (q *State) Done() bool { return q.done }

// Answers reports whether this territory has windows of the query left to answer.
func (q *State) Answers() bool { return !q.done && q.Owned }

// Local returns this territory's part.
func (q *State) Local() *Part { return &q.Parts[0] }

// Part returns a territory's part, or nil if there is none.
func (q *State) Part(territory int) *Part {
	for i := range q.Parts {
		if p := &q.Parts[i]; p.Territory == territory {
			return p
		}
	}
	return nil
}

// Homes yields the homes of this territory that the query touches, and whether it needs all of each one's readings.
func (q *State) Homes(t *coverage.Territory) iter.Seq2[city.StationID, bool] {
	return func(yield func(city.StationID, bool) bool) {
		for home, whole := range t.HomesOf(q.Footprint) {
			if !yield(home, whole && q.Filter.KeepsAll() && q.Course == nil) {
				return
			}
		}
	}
}

// Pane returns what has been counted of a needed second.
func (q *State) Pane(p *Part, s reading.Second) sketch.Pane { return p.panes.At(s) }

// Panes yields the panes of a range of seconds, skipping empty ones.
func (p *Part) Panes(from, to reading.Second) iter.Seq2[reading.Second, sketch.Pane] {
	return p.panes.Between(from, to)
}

// Bytes is about the size of all its panes and facts.
func (p *Part) Bytes() int {
	_, bytes := p.panes.Size()
	return bytes + p.observed.size() + p.delayed.size()
}

// Add counts more readings of a needed second. They are merged into the second's
// one pane, which is exactly what is subtracted when the second leaves the window.
func (q *State) Add(p *Part, s reading.Second, more ...sketch.Pane) {
	sum, changed := q.Pane(p, s), false
	for _, pane := range more {
		switch {
		case pane.Size() == 0:
		case sum.Size() == 0:
			sum, changed = pane, true
		default:
			sum, changed = sketch.Join(q.PaneEpsilon, sum, pane), true
		}
	}
	if changed {
		q.replace(p, s, sum)
	}
}

// MarkComplete records that everything in the frames of some seconds has been added to a part, and files their delayed readings. The
// seconds must not have been complete before, and their facts must be given to Observe too.
func (q *State) MarkComplete(p *Part, from, to reading.Second) {
	p.Coverage.Set(from, to, timeline.Missing{})
	if p.delayed != nil {
		if p == q.Local() {
			q.checkAhead(from, to)
		}
		q.keepForBins(p, from, to)
		q.fileArrived(p, from, to)
	}
	if q.step > 1 {
		q.tidy()
		q.loose = from
		if to != q.cutoff() || q.keepsSum() { // or else very many answers may be waiting
			q.tidy()
		}
	}
}

// Discard forgets what has been counted of some needed seconds, so that they can be counted again from the start.
func (q *State) Discard(p *Part, from, to reading.Second) {
	for s := from; s < min(to, p.panes.End()); s++ {
		q.replace(p, s, sketch.Pane{})
	}
	p.delayed.dropArrived(from, to)
	p.Coverage.Clear(from, to)
}

func (q *State) replace(p *Part, s reading.Second, with sketch.Pane) {
	summed := q.isSummed(s)
	if q.done || summed && with != q.ahead && !q.Reserve(q.sum.Growth(with)) {
		return
	}
	old := q.Pane(p, s)
	if summed {
		q.sum.Subtract(old)
		q.addToSum(with)
	}
	q.pool.release(old)
	p.panes.Set(s, q.pool.hold(with), q.packs())
}

// packs reports whether small panes are packed together. That would copy a pool's, and a step's are replaced too often.
func (q *State) packs() bool { return q.pool == nil && q.step == 1 }

// Complete reports whether nothing is missing from the next window.
func (q *State) Complete() bool { return q.has(q.Start(), q.cutoff()) && q.isOpenCounted() }

// Awaits reports whether anything that may yet come is missing from the frames that the next window needs, of the seconds before end.
func (q *State) Awaits(end reading.Second) bool {
	return !q.has(max(q.Start(), q.lostEnd), min(end, q.cutoff())) || end >= q.cutoff() && q.lostEnd <= q.Start() && !q.isOpenCounted()
}

// has reports whether nothing is missing from the frames of a range of seconds.
func (q *State) has(from, to reading.Second) bool {
	for i := 0; i < len(q.Parts) && from < to; i++ {
		if !q.Parts[i].Coverage.Complete(from, to) {
			return false
		}
	}
	return true
}

// Lacks reports whether a second is needed, and not complete.
func (q *State) Lacks(s reading.Second) bool { return q.Needs(s) && !q.has(s, s+1) }

// hasUnknown reports whether nothing is known of some needed second, not even what is missing, in a range.
func (q *State) hasUnknown(from, to reading.Second) bool { return q.hasUnknownIn(q.Parts, from, to) }

// lacksOwnPart reports whether the local part knows nothing of some needed second in a range.
func (q *State) lacksOwnPart(from, to reading.Second) bool {
	return q.hasUnknownIn(q.Parts[:1], from, to)
}

// missesOwnPart reports whether some needed second in a range is not complete in the local part.
func (q *State) missesOwnPart(from, to reading.Second) bool {
	return q.hasRunIn(q.Parts[:1], from, to, func(r timeline.Run) bool { return !r.Complete() })
}

func (q *State) hasUnknownIn(parts []Part, from, to reading.Second) bool {
	return q.hasRunIn(parts, from, to, isUnknown)
}

func (q *State) hasRunIn(parts []Part, from, to reading.Second, test func(timeline.Run) bool) bool {
	first, end := q.Needed(to)
	for i := range parts {
		if parts[i].hasRun(max(first, from), end, test) {
			return true
		}
	}
	return false
}

func isUnknown(r timeline.Run) bool { return r.Unknown }

func (p *Part) hasUnknown(from, to reading.Second) bool { return p.hasRun(from, to, isUnknown) }

func (p *Part) hasRun(from, to reading.Second, test func(timeline.Run) bool) bool {
	for r := range p.Coverage.Runs(from, to) {
		if test(r) {
			return true
		}
	}
	return false
}

// lookback is for how many seconds after its patience has ended a window is still answered. It is long
// enough for a restart of the whole cluster. Older windows are left to the gateways' gap notices.
const lookback = 60

// SkipOld skips the windows that are too old to answer, given the newest sealed second.
//
// A merger that starts, or resumes after a pause, cannot know which of the windows that it missed were answered
// by its replica or by its earlier run. A gateway waits for each window until the query's patience ends, and delivers
// nothing later meanwhile. So the merger answers every window that a gateway may still be waiting for.
func (q *State) SkipOld(newest reading.Second) { q.SkipTo(OldestEnd(&q.Spec, newest)) }

// OldestEnd is the earliest end of a window that SkipOld leaves.
func OldestEnd(q *view.Spec, newest reading.Second) reading.Second {
	return newest - q.Delay - lookBehind(q)
}

// lookBehind is for how many seconds after a window was due a gateway may still be waiting for it.
func lookBehind(q *view.Spec) reading.Second { return reading.Second(q.Patience/1000) + lookback }

// SkipTo moves on to the first window that ends at or after a second. Slide frees the panes before it.
func (q *State) SkipTo(end reading.Second) {
	if !q.Once && !q.done && end > q.end {
		q.moveEnd(end)
		q.Slide()
	}
}

// moveEnd moves the next window on to the first that ends at or after a second. It adds the panes that will be dropped to their bins,
// and files the delayed readings that the new cut-off lets in. It does not slide the sum.
func (q *State) moveEnd(end reading.Second) {
	refresh, filedTo := reading.Second(q.Refresh), q.cutoff()
	step := (end - q.end + refresh - 1) / refresh * refresh
	oldest := q.Start() + step - q.heldBefore
	q.takePanes(floorTo(oldest+q.step-1, q.step), LastSecond)
	q.end += step
	q.unfileAhead()
	for i := range q.Parts {
		p := &q.Parts[i]
		p.Coverage.Forget(oldest)
		p.observed.forget(oldest)
		if p.delayed != nil {
			p.delayed.dropArrived(0, oldest)
			q.fileArrived(p, filedTo, q.cutoff())
		}
	}
}

func (p *Part) blank() Part { return Part{Territory: p.Territory, all: p.all} }

// Finish ends the query and frees its memory at once, since spans may point to it for a while yet.
func (q *State) Finish() {
	for i := range q.Parts {
		q.forget(&q.Parts[i], LastSecond)
		q.Parts[i] = q.Parts[i].blank()
	}
	q.done = true
	q.sum, q.ahead = sketch.Window{}, sketch.Pane{}
	q.bins, q.open = binning{}, nil
}
