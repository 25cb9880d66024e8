package importer

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A query is one that gets history. Its wider forms find the rows that it might have counted, had they said more.
type query struct {
	id              string
	firstGeneration uint64
	// It counts no reading that lacks a heading, or a class.
	needsHeading, needsClass bool

	grid                        *grid.Grid
	row                         view.Query
	compiled, wider, unfiltered *pane.Query
}

func newQuery(r *api.Registered, c *city.City) (*query, error) {
	row, err := httpapi.Compile(r.ID, r.Query, c)
	if err != nil {
		return nil, err
	}
	exact := row
	exact.Epsilon = 0
	return &query{
		id: r.ID, firstGeneration: r.FirstGeneration, grid: &c.Grid, row: row, compiled: pane.Compile(&c.Grid, &exact, nil),
		needsHeading: row.Course != nil || !row.Headings.Has(reading.NoHeading), needsClass: row.Classes != 0 && row.Classes.With(reading.Other) != row.Classes,
	}, nil
}

func namesOf(queries []*query) []api.BatchQuery {
	names := make([]api.BatchQuery, len(queries))
	for i, q := range queries {
		names[i] = api.BatchQuery{ID: q.id, FirstGeneration: q.firstGeneration}
	}
	return names
}

func (q *query) exact() *pane.Query { return q.compiled }

// anyHeading is the query for its area and classes.
func (q *query) anyHeading() *pane.Query {
	if q.wider == nil {
		q.wider = q.with(reading.Filter{Classes: q.row.Classes})
	}
	return q.wider
}

// anyVehicle is the query for its area.
func (q *query) anyVehicle() *pane.Query {
	if q.row.Classes == 0 {
		return q.anyHeading()
	}
	if q.unfiltered == nil {
		q.unfiltered = q.with(reading.Filter{})
	}
	return q.unfiltered
}

func (q *query) with(filter reading.Filter) *pane.Query {
	row := q.row
	row.Filter, row.Course, row.Against = filter, nil, false
	return pane.Compile(q.grid, &row, nil)
}
