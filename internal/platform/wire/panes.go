package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between the mergers of different territories: kinds 80 to 99, of which 82 is retired.
func init() {
	register[Panes](80)
	register[PanesRequest](81)
}

// Panes carries one territory's part of some queries to the territory that answers them. Each merger of the
// first sends to each merger of the second, which uses whichever copy of a second arrives first.
type Panes struct {
	Layout   int64
	From, To int // territories, by their place in the layout
	Parts    []PaneRange
	More     bool `cbor:",omitempty"` // a reply to a PanesRequest was truncated: ask again

	Delay  reading.Second `cbor:",omitempty"` // of the grace that the parts are of; their seconds are its due seconds
	Graces int            `cbor:",omitempty"` // how many later graces the sender knows

	MaskChanges int `cbor:",omitempty"` // how many the sender knows of, in all groups
}

// A PaneRange is what a territory has of consecutive seconds of one query. Either the seconds are complete and each
// has a pane, or they all miss the same part and there are no panes. The two mergers of a pair may have
// received different shares of an incomplete second, so panes of such a second could not be combined.
type PaneRange struct {
	_           struct{} `cbor:",toarray"`
	Seconds     QueryRange
	Panes       []byte  // concatenated, in the encoding of package sketch
	MissingArea float64 // how much of the area, in cells
	Missing     []city.StationID

	// Of each complete second, as in observation.Facts.
	Unobserved     float64 // how much of the area, in cells
	Refused, Saved uint64
	Silent         []city.StationID
}

// QueryRange is consecutive seconds of one query.
type QueryRange struct {
	_     struct{} `cbor:",toarray"`
	Query uint64
	First reading.Second
	Count int
}

// PanesRequest asks a territory for what it has of some seconds. The reply, if any, is Panes.
type PanesRequest struct {
	Layout   int64
	From, To int
	Wanted   []QueryRange
	Delay    reading.Second `cbor:",omitempty"` // as in Panes
}
