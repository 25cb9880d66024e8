package importer

import (
	"slices"
	"sync"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func newQuery(r *api.Registered, c *city.City) (*view.Query, error) {
	counted := r.Query
	counted.GraceMS, counted.BackfillFromMS = 0, 0
	q, err := httpapi.Compile(r.ID, counted, c)
	q.Key = r.FirstGeneration
	return &q, err
}

// needsHeading reports whether a query can count only readings that have a heading.
func needsHeading(q *view.Query) bool { return q.Course != nil || q.NeedsHeading() }

func needsClass(q *view.Query) bool { return q.NeedsClass() }

// A counter makes the queries' bins from imported rows. It also counts with wider forms of the queries, without the filters on heading or
// class, to find the rows that a query might have counted if they had stated a heading or class. It is safe for concurrent use.
type counter struct {
	city                          *city.City
	queries                       []*view.Query
	exact, anyHeading, anyVehicle func() *history.Binner
	byHeading, byClass            bool // some query filters by heading; by class
}

func newCounter(c *city.City, queries []*view.Query) *counter {
	wider := func(keepClasses bool) func() *history.Binner {
		return sync.OnceValue(func() *history.Binner {
			forms := make([]*view.Query, len(queries))
			for i, q := range queries {
				forms[i] = new(*q)
				forms[i].Filter, forms[i].Course, forms[i].Against = (reading.Filter{Tags: q.Tags}), nil, false
				if keepClasses {
					forms[i].Classes = q.Classes
				}
			}
			return history.NewBinner(c, forms)
		})
	}
	return &counter{
		city: c, queries: queries, exact: sync.OnceValue(func() *history.Binner { return history.NewBinner(c, queries) }), anyHeading: wider(true), anyVehicle: wider(false),
		byHeading: slices.ContainsFunc(queries, needsHeading), byClass: slices.ContainsFunc(queries, needsClass),
	}
}

// count returns each query's bin. A bin's observed share is lowered by the fraction of the query's possible rows that
// could not be judged, because they were unreadable or lacked a heading or class that the query needs.
func (c *counter) count(b *bin) []history.Bin {
	bins := c.bins(c.exact(), b.start, b.readings)
	for i := range bins {
		bins[i].Observed = b.observed
		if b.observed == 0 {
			bins[i].Lack(uint64(b.unplaced))
		}
	}
	var headless, unclassed []reading.Reading
	for i, rows := range [][]reading.Reading{b.readings, b.unreadable} {
		for _, r := range rows {
			if c.byHeading && i == 0 && r.Attributes.Heading() == reading.NoHeading {
				headless = append(headless, r)
			}
			if c.byClass && r.Attributes.Class() == unknownClass {
				unclassed = append(unclassed, r)
			}
		}
	}
	if len(headless)+len(unclassed)+len(b.unreadable) == 0 {
		return bins
	}
	read, unread := c.bins(c.anyHeading(), b.start, b.readings), c.bins(c.anyHeading(), b.start, b.unreadable)
	noHeading, noClass := c.bins(c.anyHeading(), b.start, headless), c.bins(c.anyVehicle(), b.start, unclassed)
	for i, q := range c.queries {
		clear, all := read[i].Count, read[i].Count+unread[i].Count
		if needsHeading(q) {
			clear -= noHeading[i].Count
		}
		if needsClass(q) {
			all += noClass[i].Count
		}
		bins[i].Observed *= shareOf(int(clear), int(all))
		if bins[i].Observed == 0 {
			bins[i].Lack(all + uint64(b.unplaced))
		}
	}
	return bins
}

// bins counts some rows as readings of one bin that came on time.
func (c *counter) bins(binner *history.Binner, startMS int64, rows []reading.Reading) []history.Bin {
	readings := slices.Clone(rows)
	for i := range readings {
		r := &readings[i]
		r.Time = startMS
		if r.Attributes.Class() == unknownClass {
			r.Attributes = reading.AttributesOf(r.Attributes.Heading(), reading.Other).With(r.Attributes.Cohort())
		}
	}
	from, tally := reading.SecondOf(startMS), binner.Tally()
	to := from + reading.Second(c.city.HistoryBinS)
	for _, block := range past.Blocks(c.city, from, to, readings) {
		tally.Add(block)
	}
	return slices.DeleteFunc(binner.Bins(tally, from, to), func(b history.Bin) bool { return b.ArrivalMS != 0 })
}
