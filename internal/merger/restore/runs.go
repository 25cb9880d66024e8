package restore

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// mostQueryBytes is how much of one query is sent. A longer message would hold up the frames that are relayed behind it.
const mostQueryBytes = replyBytes

// counted returns the whole steps that are complete of a query.
func counted(q *query.State) wire.CountedQuery {
	delayed, ok := q.CopyDelayed()
	if !ok {
		return wire.CountedQuery{Key: q.Key}
	}
	c := wire.CountedQuery{Key: q.Key, Delayed: delayed}
	for run := range q.Local().Coverage.Runs(q.Oldest(), query.LastSecond) {
		if from, to := q.WholeSteps(run.From, run.To); run.Complete() && from < to {
			c.Runs = append(c.Runs, runOf(q.Local(), from, to))
		}
	}
	return c
}

func runOf(p *query.Part, from, to reading.Second) wire.CountedRun {
	const usualPane = 256
	run := wire.CountedRun{From: from, To: to, Panes: make([]byte, 0, min(p.Bytes(), usualPane*int(to-from)))}
	for s, pane := range p.Panes(from, to) {
		run.Panes = pane.Append(binary.AppendUvarint(run.Panes, uint64(s-from)))
	}
	for o := range p.Observed(from, to) {
		if o.Unobserved > 0 || o.Refusals != (observation.Refusals{}) || len(o.Silent) > 0 {
			run.Facts = append(run.Facts, wire.ObservedRun{From: o.From, To: o.To, Unobserved: o.Unobserved, Refusals: o.Refusals, Silent: o.Silent})
		}
	}
	return run
}

// count adds to a query the seconds that it needs from the partner's copy.
func count(n need, c *wire.CountedQuery) error {
	q := n.query
	if q.Done() || len(c.Runs) == 0 {
		return nil
	}
	first, err := q.BeginCopy(c.Delayed, n.until)
	if err != nil {
		return err
	}
	var arrived []query.Arrived
	if c.Delayed != nil {
		arrived = c.Delayed.Arrived
	}
	for i := 0; i < len(c.Runs) && !q.Done(); i++ {
		run := &c.Runs[i]
		from, to := q.WholeSteps(max(run.From, first), min(run.To, n.until))
		for _, own := range slices.Collect(q.Local().Coverage.Runs(from, to)) {
			if !own.Unknown { // such as the seconds before the cluster's first
				continue
			}
			if err := countRun(q, q.Local(), run, arrived, own.From, own.To); err != nil {
				return err
			}
		}
	}
	return nil
}

// countRun counts a range of a run, or nothing if the run is malformed.
func countRun(q *query.State, p *query.Part, run *wire.CountedRun, arrived []query.Arrived, from, to reading.Second) error {
	if slices.ContainsFunc(run.Facts, func(o wire.ObservedRun) bool { return !(o.Unobserved >= 0 && o.Unobserved < math.MaxFloat32) }) {
		return errors.New("the unobserved area is out of range")
	}
	malformed := false
	q.Fill(p, from, to, func(yield func(reading.Second, sketch.Pane) bool) {
		for rest := run.Panes; len(rest) > 0; {
			offset, n := binary.Uvarint(rest)
			pane, after, err := sketch.BorrowPane(rest[max(n, 0):])
			rest, malformed = after, n <= 0 || err != nil || !pane.Within(q.PaneEpsilon)
			if s := run.From + reading.Second(offset); malformed || from <= s && s < to && !yield(s, pane) {
				return
			}
		}
	})
	if malformed {
		q.Discard(p, from, to)
		return errors.New("a pane is malformed, or exceeds its query's error bound")
	}
	for _, o := range run.Facts {
		facts := observation.Facts{Unobserved: o.Unobserved, Refusals: o.Refusals, Silent: o.Silent}
		for s := max(o.From, from); s < min(o.To, to); s++ {
			p.Observe(s, facts)
		}
	}
	first, _ := query.StepAround(q.StepLength(), from) // The cluster may have begun within that step.
	for _, a := range arrived {
		if first <= a.Second && a.Second < to {
			q.AddArrived(p, a)
		}
	}
	q.MarkComplete(p, from, to)
	return nil
}
