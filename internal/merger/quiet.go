package merger

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// An engine keeps up each later grace's query.Quiet. A new due second joins the run when every group has sent a quiet frame.
// Any other frame ends the run, and so does one that is overdue. That second is then opened for the queries, like one of the first grace.

// quietWait is how many milliseconds an answer may wait for others, once its quiet frames have come.
const quietWait = 10

// expectQuiet begins to wait for the frames of the ith later grace's new due second.
func (e *engine) expectQuiet(now node.Now, i int, due reading.Second) {
	e.endQuiet(now, i) // if the last one is still waited for
	run := e.queries.Quiet(i)
	if due < run.Due(run.Grace.From) {
		run.To++ // That second does not have the grace.
		return
	}
	run.Next = e.territory.Open(e.territory.Everything(), e.view.Homes, due-run.Delay)
	for _, home := range e.territory.Homes() {
		for _, f := range e.cache.Frames(due, run.Delay, home) {
			e.offerQuiet(now, f.Frame)
		}
	}
}

// offerQuiet takes note of a frame, before it is offered to the spans.
func (e *engine) offerQuiet(now node.Now, f *form.Frame) {
	i := slices.IndexFunc(e.graces[1:], func(g grace) bool { return g.Delay == f.Delay })
	if i < 0 || !e.territory.IsHome(f.Group) {
		return
	}
	switch run := e.queries.Quiet(i); {
	case run.Next == nil || run.To != f.Due():
	case !f.Quiet:
		e.endQuiet(now, i)
	case run.Next.TakeQuiet(f.Group):
		if run.Next.Complete() {
			run.To, run.Next = run.To+1, nil
		}
		// Until the first grace is built, only a few queries can be waiting for no more than this.
		if run.Next == nil || e.pending.NewestBuilt() >= f.Due() {
			e.answers.checkWithin(now, quietWait)
		}
	}
}

// endQuiet opens the due second that is waited for in the ith later grace, if there is one.
func (e *engine) endQuiet(now node.Now, i int) {
	if run := e.queries.Quiet(i); run.Next != nil {
		e.openLater(now, i, run.To, func(q *query.State) bool {
			q.CopyQuiet(i)
			return q.SharesQuiet()
		})
		run.From, run.To, run.Next = run.To+1, run.To+1, nil
	}
}

// endOverdueQuiet stops waiting for the due seconds up to one, so that their frames are fetched.
func (e *engine) endOverdueQuiet(now node.Now, overdue reading.Second) {
	for i := range e.graces[1:] {
		if e.queries.Quiet(i).To <= overdue {
			e.endQuiet(now, i)
		}
	}
}

// restartQuiet begins new runs with a due second. Those that are skipped must be backfilled.
func (e *engine) restartQuiet(now node.Now, due reading.Second) {
	for i := range e.graces[1:] {
		e.endQuiet(now, i)
		for _, q := range e.queries.All() {
			q.CopyQuiet(i)
		}
		run := e.queries.Quiet(i)
		run.From, run.To = due, due
	}
}
