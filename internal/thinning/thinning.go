// Package thinning trades rank error for latency: a station sends panes in place of a hot cell's readings.
package thinning

import (
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/pane"
)

// AppendOrder adds to orders the order for one cell, given the queries that touch it (pane.Set.Touching)
// and the cell's allowance. A group's orders, for wire.Followed.Thinning, are those of its cells end to end.
func AppendOrder(orders []byte, cell grid.Cell, allowance float64, queries []*pane.Query) []byte {
	panic("unwritten")
}

// Orders are what one merger asks of one group. They are immutable.
type Orders struct{}

// ReadOrders checks and decodes orders, once for each wire.Follow.
func ReadOrders(b []byte) (*Orders, error) { panic("unwritten") }

// Apply returns the two fields of a wire.Delivery for an encoded frame. When o is nil, or thinning
// would save nothing, these are the frame itself and nil.
func (o *Orders) Apply(encodedFrame []byte) (rest, thinned []byte) { return encodedFrame, nil }

// Read checks and decodes wire.Delivery.Thinned. The shares are of the group and second of the frame beside them.
func Read(thinned []byte) ([]pane.Thinned, error) { panic("unwritten") }
