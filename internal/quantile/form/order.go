package form

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// A Demand is what some queries need of one home's readings.
type Demand struct {
	Keys      []uint64 // ascending, of the queries that need only some of them, because of a border or a filter, or weigh them
	Strictest float64  // the least bound of the queries that need them all, or NoBound
}

// NoBound is wider than any query's bound. It says that no query needs all of a home's readings.
const NoBound = 1

// An Order tells a station the Demand for one home's readings.
type Order struct {
	Home    city.StationID
	Corners grid.CellRange // the south-west and north-east cells of a rectangle around the home's cells
	Demand
	Queries []Query // the queries, among the Demand's keys, that the station may not know yet
}

// CornersOf returns an order's Corners for a home's cells, which are in order.
func CornersOf(g *grid.Grid, cells []grid.Cell) grid.CellRange {
	west, south := g.ColRow(cells[0])
	east, north := g.ColRow(cells[len(cells)-1])
	for _, cell := range cells {
		col, _ := g.ColRow(cell)
		west, east = min(west, col), max(east, col)
	}
	return grid.CellRange{First: g.At(west, south), Last: g.At(east, north)}
}

// A Query is what a station needs to know of a query.
type Query struct {
	Key     uint64         `cbor:"0,keyasint"`
	Epsilon float64        `cbor:"1,keyasint"`
	Filter  reading.Filter `cbor:"2,keyasint,omitzero"`
	Area    []byte         `cbor:"3,keyasint"`           // trimmed to the order's rectangle
	Course  []byte         `cbor:"4,keyasint,omitempty"` // trimmed in the same way
	Against bool           `cbor:"5,keyasint,omitempty"`
}

// Define adds a query to the order's Queries.
func (o *Order) Define(g *grid.Grid, q *view.Query) {
	box := o.box(g)
	defined := Query{Key: q.Key, Epsilon: q.Epsilon, Filter: q.Filter, Area: encodeArea(area.Trim(q.Area, box), box.Min), Against: q.Against}
	if q.Course != nil {
		defined.Course = encodeArea(area.Area{area.TrimLines(q.Course, box)}, box.Min)
	}
	o.Queries = append(o.Queries, defined)
}

func (o *Order) box(g *grid.Grid) grid.Box {
	return grid.Box{Min: g.Bounds(o.Corners.First).Min, Max: g.Bounds(o.Corners.Last).Max}
}

// EncodeOrders returns the bytes for wire.Orders or wire.FetchRequest.
func EncodeOrders(orders ...Order) []byte {
	b, err := cbor.Marshal(orders)
	if err != nil {
		panic(err) // every field can be encoded
	}
	return b
}

// decode prepares the query for the grid of its order's rectangle. It is compiled only when a frame is packed for it.
func (q *Query) decode(g *grid.Grid) (*query, error) {
	a, err := decodeArea(q.Area, g.Box.Min)
	if err != nil {
		return nil, err
	}
	c := &query{key: q.Key, epsilon: q.Epsilon, filter: q.Filter, crossings: area.Cost(g, a), shape: &shape{area: a, against: q.Against}}
	if q.Course != nil {
		lines, err := decodeArea(q.Course, g.Box.Min)
		if err != nil || len(lines) != 1 || slices.ContainsFunc(lines[0], func(l []grid.Point) bool { return len(l) != 2 || l[0] == l[1] }) {
			return nil, errMalformedOrder
		}
		c.lines = lines[0]
	}
	return c, nil
}

// encodeArea gives each vertex as its difference from the one before.
func encodeArea(a area.Area, last grid.Point) []byte {
	b := binary.AppendVarint(nil, int64(len(a)))
	for _, part := range a {
		b = binary.AppendVarint(b, int64(len(part)))
		for _, ring := range part {
			b = binary.AppendVarint(b, int64(len(ring)))
			for _, p := range ring {
				b = binary.AppendVarint(binary.AppendVarint(b, int64(p.X-last.X)), int64(p.Y-last.Y))
				last = p
			}
		}
	}
	return b
}

var errMalformedOrder = errors.New("malformed order")

func decodeArea(b []byte, last grid.Point) (a area.Area, err error) {
	next := func() int32 {
		v, n := binary.Varint(b)
		if n <= 0 {
			err = errMalformedOrder
			return 0
		}
		b = b[n:]
		return int32(v)
	}
	for parts := next(); parts > 0 && err == nil; parts-- {
		var part [][]grid.Point
		for rings := next(); rings > 0 && err == nil; rings-- {
			var ring []grid.Point
			for vertices := next(); vertices > 0 && err == nil; vertices-- {
				last.X += next()
				last.Y += next()
				ring = append(ring, last)
			}
			part = append(part, ring)
		}
		a = append(a, part)
	}
	return a, err
}
