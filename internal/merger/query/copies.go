package query

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A merger that has just started copies its partner's windows. The partner's delayed readings are filed and settled for its
// next window, so they are of no use for an earlier one. The copy therefore begins with that window, unless there never were any.

// CopyDelayed returns the local part's delayed readings by their seconds of arrival, and the settled ones.
// It reports false if they cannot be told apart in that way.
func (q *State) CopyDelayed() (c *wire.CountedDelayed, ok bool) {
	p := q.Local()
	if p.delayed == nil && q.copiedTo == 0 {
		return nil, true
	}
	c = new(wire.CountedDelayed)
	if q.Owned {
		c.End = q.end
	}
	if p.delayed == nil {
		return c, true
	}
	byArrival := map[reading.Second]sketch.Aged{}
	for _, f := range p.filedIn(q.Start(), LastSecond) {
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
	c.Arrived = append(c.Arrived, p.delayed.arrived...)
	return c, p.delayed.shedTo <= q.Start()
}

// BeginCopy prepares the query for the partner's seconds, which end with one, and takes the settled panes. It reports false if it cannot use them.
func (q *State) BeginCopy(c *wire.CountedDelayed, end reading.Second) (ok bool, _ error) {
	if c == nil {
		return true, nil
	}
	settled := make([]sketch.Pane, len(c.Settled))
	for i, s := range c.Settled {
		p, rest, err := sketch.ReadPane(s.Pane)
		if err != nil || len(rest) > 0 || !p.Within(q.PaneEpsilon) {
			return false, errMalformed
		}
		settled[i] = p
	}
	if err := q.CheckArrived(c.Arrived); err != nil || c.End == 0 || !q.Answers() {
		return err == nil, err
	}
	q.SkipTo(c.End)
	// The partner has kept no readings that were too old for its windows.
	q.copiedTo, q.laggedAt = end, max(q.laggedAt, end-1)
	q.bins.skipTo(end)
	p := q.Local()
	for i, s := range c.Settled {
		if s.Second < q.Start() {
			continue
		}
		if p.delayed == nil {
			p.delayed = new(delayed)
		}
		at := p.delayed.place(s.Second, len(p.delayed.filed))
		if f := &p.delayed.filed[at]; f.settled.Size() == 0 {
			q.putSettled(p.delayed, f, settled[i])
		}
	}
	return true, nil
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
	}
	return nil
}
