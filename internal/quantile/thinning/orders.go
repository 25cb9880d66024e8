package thinning

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// Orders tell one group which cells to thin for one merger, and which panes to make. They are immutable.
type Orders struct{ byCell map[grid.Cell]*order }

// An order lists the panes to make of one cell's shares.
type order struct {
	epsilon float64 // of the whole share's pane
	cuts    []cut
}

// A cut describes the pane of one query that uses only some of a share's readings.
type cut struct {
	key     uint64
	epsilon float64
	filter  reading.Filter
	clipped bool
	clip    area.Clip
}

// maxEpsilon is the widest bound that a query can have.
const maxEpsilon = 0.5

// AppendOrder appends the order for one cell, given its error budget and the queries that touch it (pane.Set.Touching).
// A group's orders, for wire.GroupSubscription.Thinning, are those of its cells, concatenated.
func AppendOrder(orders []byte, cell grid.Cell, errorBudget float64, queries []*pane.Query) []byte {
	if !(errorBudget > 0) {
		return orders
	}
	errorBudget = min(errorBudget, 1)
	strictest, count := maxEpsilon, uint64(0)
	var cuts []byte
	for _, q := range queries {
		clip, clipped := q.Cover.ClipOf(cell)
		if !clipped && q.Filter.KeepsAll() {
			strictest = min(strictest, q.Epsilon)
			continue
		}
		count++
		cuts = appendFilter(appendNumbers(cuts, q.Key, math.Float64bits(errorBudget*q.Epsilon)), q.Filter)
		if clipped {
			cuts = clip.Append(append(cuts, 1))
		} else {
			cuts = append(cuts, 0)
		}
	}
	return append(appendNumbers(orders, uint64(cell), math.Float64bits(errorBudget*strictest), count), cuts...)
}

// ReadOrders checks and decodes orders, once for each wire.SubscribeFrames.
func ReadOrders(b []byte) (*Orders, error) {
	orders := &Orders{byCell: map[grid.Cell]*order{}}
	r := reader{rest: b}
	for r.more() {
		cell, o := r.cell(), &order{epsilon: math.Float64frombits(r.number())}
		for n := r.number(); n > 0 && r.err == nil; n-- {
			c := cut{key: r.number(), epsilon: math.Float64frombits(r.number()), filter: r.filter(), clipped: r.number() != 0}
			if c.clipped && r.err == nil {
				c.clip, r.rest, r.err = area.ReadClip(r.rest)
			}
			o.cuts = append(o.cuts, c)
		}
		orders.byCell[cell] = o
	}
	if r.err != nil {
		return nil, r.err
	}
	return orders, nil
}

// With returns o, which may be nil, with the orders of some cells added or replaced.
func (o *Orders) With(changes *Orders) *Orders {
	if o == nil {
		return changes
	}
	updated := &Orders{maps.Clone(o.byCell)}
	maps.Copy(updated.byCell, changes.byCell)
	return updated
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendFilter(b []byte, f reading.Filter) []byte { return appendNumbers(b, uint64(f.MinSpeed)) }

func (r *reader) filter() reading.Filter { return reading.Filter{MinSpeed: reading.Speed(r.number())} }

var errMalformed = errors.New("malformed thinning")

// A reader yields zeros after its first error.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) more() bool { return r.err == nil && len(r.rest) > 0 }

func (r *reader) number() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || r.err != nil {
		r.err = errMalformed
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) cell() grid.Cell {
	n := r.number()
	if n >= grid.MaxCells {
		r.err = errMalformed
	}
	return grid.Cell(n)
}
