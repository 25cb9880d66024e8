// Package pane turns shares of readings into each query's pane.
package pane

import (
	"github.com/gridline/gridline/internal/area"
	"github.com/gridline/gridline/internal/frame"
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/reading"
	"github.com/gridline/gridline/internal/sketch"
	"github.com/gridline/gridline/internal/view"
)

// A Territory is the cells whose shares a merger is sent. It is immutable.
type Territory struct{}

// NewTerritory returns the territory of the given cells.
func NewTerritory(g *grid.Grid, cells []grid.Cell) *Territory { panic("unwritten") }

// Overlaps reports whether a box, such as area.Bounds, touches one of the territory's cells.
func (t *Territory) Overlaps(box grid.Box) bool { panic("unwritten") }

// A Query is a view.Query laid over a grid. It is immutable, and safe for concurrent use.
type Query struct {
	Key      uint64
	Epsilon  float64
	MinSpeed reading.Speed
	Cover    *area.Cover // of the whole area, whatever the territory
}

// Compile prepares a query for shares of a territory's cells only; nil means the whole city.
// It is safe to compile many queries at once.
func Compile(g *grid.Grid, q *view.Query, t *Territory) *Query { panic("unwritten") }

// Pane returns this query's pane of some lists of shares, such as those of several frames, in any order.
// Its cost follows the shares given, so leave out frames that the query does not touch.
func (q *Query) Pane(shares ...[]frame.Share) sketch.Pane { panic("unwritten") }

// A Thinned is a share that its station has already made into panes.
type Thinned struct {
	Cell  grid.Cell
	Slots reading.Slots
	Whole sketch.Pane // of all its readings
	Cuts  []Cut       // in order of key
}

// A Cut is the readings of a share that one query takes, when that is not all of them.
type Cut struct {
	Key  uint64
	Pane sketch.Pane
}

// A Set is the standing queries of a merger. It is not safe for concurrent use.
type Set struct{}

// NewSet returns an empty set whose Panes uses up to the given number of goroutines.
func NewSet(g *grid.Grid, workers int) *Set { panic("unwritten") }

// Add adds a query, in place of any with the same key.
func (s *Set) Add(q *Query) { panic("unwritten") }

// Remove removes the query with this key, if there is one.
func (s *Set) Remove(key uint64) { panic("unwritten") }

// A Result is one query's part of some shares.
type Result struct {
	Query *Query
	Pane  sketch.Pane
	Unmet []int // indexes of thinned shares that it touches but cannot use; Pane leaves them out
}

// Panes returns the pane of every query that has readings, or an unmet need, in the given shares, in order of key.
// The shares may be a whole second or a few late ones, in any order, several to a cell: the cost follows them.
// They are not kept. The slice returned is good until the next call, and the panes for ever.
func (s *Set) Panes(shares []frame.Share, thinned []Thinned) []Result { panic("unwritten") }

// Touching returns the queries that touch a cell, in order of key. It looks at every query.
func (s *Set) Touching(cell grid.Cell) []*Query { panic("unwritten") }
