package query

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// This file is the delayed readings' side of copying windows from the partner after a start (package restore).
//
// The merger that starts wants to answer the last minute again, and for that it needs every reading that arrived in the seconds that
// it copies. But if readings come very late, the partner has dropped or settled some of them, in a way that is right only for its own
// next window and later ones. The copy then begins with that window.

// slightlyLate is the greatest age of readings that are not very late.
const slightlyLate = 30

// heldBefore is for how many seconds before a window the filed readings are held, so that all that arrived within it can be copied.
func (d *delayed) heldBefore() reading.Second {
	if d.oldestAge > slightlyLate {
		return 0
	}
	return d.oldestAge
}

// CopyDelayed returns the local part's delayed readings for the partner: the settled ones by their own second, and the others by
// second of arrival. It reports false if the query cannot be copied, because some pane mixes several seconds of arrival, or the window
// has delayed readings that were shed.
func (q *State) CopyDelayed() (c *wire.CountedDelayed, ok bool) {
	p := q.Local()
	if p.delayed == nil && q.copiedTo == 0 && q.open == nil {
		return nil, true
	}
	d := cmp.Or(p.delayed, new(delayed))
	c = &wire.CountedDelayed{End: q.end}
	wholeFrom := max(d.wholeFrom, q.copiedTo)
	if o := q.open; o != nil {
		wholeFrom, c.OpenFrom, c.OpenTo = max(wholeFrom, o.end), max(o.first, max(o.oldest, q.Start())+1), o.end
	}
	byArrival := map[reading.Second]sketch.Aged{}
	for _, f := range d.filed {
		if f.settled.Size() > 0 {
			c.Settled = append(c.Settled, wire.Settled{Second: f.second, Pane: f.settled.Append(nil)})
		}
		for age, pane := range f.panes.All {
			byArrival[f.second+age] = byArrival[f.second+age].Append(age, pane)
		}
	}
	for _, s := range slices.Sorted(maps.Keys(byArrival)) {
		c.Arrived = append(c.Arrived, Arrived{Second: s, Panes: byArrival[s]})
	}
	c.Arrived = append(c.Arrived, d.arrived...)
	switch {
	case !q.Owned:
		c.WholeFrom = q.Oldest()
	case len(c.Settled) == 0 && wholeFrom <= q.Start()+slightlyLate:
		c.WholeFrom = max(q.Oldest(), wholeFrom)
	}
	return c, d.shedTo <= q.Start() && !slices.ContainsFunc(d.filed, func(f filedSecond) bool { return f.mixed })
}

// BeginCopy prepares the query to copy the partner's seconds before end, and takes the settled
// panes. It returns the first second that may be copied, or LastSecond if none may.
func (q *State) BeginCopy(c *wire.CountedDelayed, end reading.Second) (first reading.Second, _ error) {
	if c == nil {
		return q.Oldest(), nil
	}
	settled := make([]sketch.Pane, len(c.Settled))
	for i, s := range c.Settled {
		p, rest, err := sketch.ReadPane(s.Pane)
		if err != nil || len(rest) > 0 || !p.Within(q.PaneEpsilon) {
			return 0, errMalformed
		}
		settled[i] = p
	}
	if err := q.CheckArrived(c.Arrived); err != nil || c.WholeFrom > 0 {
		return max(q.Oldest(), c.WholeFrom), err
	}
	if c.OpenFrom < c.OpenTo && !(q.IsOpen(c.OpenFrom) && q.IsOpen(c.OpenTo-1)) {
		return LastSecond, nil
	}
	q.SkipTo(c.End)
	q.copiedTo, q.laggedAt = end, max(q.laggedAt, end-1)
	q.bins.skipTo(end)
	p := q.Local()
	for i, s := range c.Settled {
		if s.Second < q.Start() {
			continue
		}
		p.delayed = cmp.Or(p.delayed, new(delayed))
		at := p.delayed.place(s.Second, len(p.delayed.filed))
		if f := &p.delayed.filed[at]; f.settled.Size() == 0 {
			q.putSettled(p.delayed, f, settled[i])
		}
	}
	return q.Oldest(), nil
}

var errMalformed = errors.New("a pane of delayed readings is malformed, or exceeds its query's error bound")

// CheckArrived returns an error unless what another merger has sent may be given to AddArrived.
func (q *State) CheckArrived(all []Arrived) error {
	for _, a := range all {
		if !sketch.Aged(a.Panes).Within(q.PaneEpsilon) {
			return errMalformed
		}
		if slices.ContainsFunc(a.Shed, func(s observation.Shed) bool { return !(s.Unobserved >= 0 && s.Unobserved < math.MaxFloat32) }) {
			return errors.New("the unobserved area is out of range")
		}
		if slices.ContainsFunc(a.Shed, func(s observation.Shed) bool {
			return s.Run != nil && (s.Second < 0 || s.End() <= s.Second || s.End()-s.Second > schedule.MaxDelay || !slices.IsSorted(s.Run.Silent))
		}) {
			return errors.New("a run of unobserved seconds is malformed")
		}
	}
	return nil
}
