package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between the mergers of different territories: kinds 80 to 99, apart from those in windows.go.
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

	Late reading.Second `cbor:",omitempty"` // the late_s that the sender knows

	MaskChanges int `cbor:",omitempty"` // how many the sender knows of, in all groups
}

// A PaneRange is what a territory has of consecutive seconds of one query. Either the seconds are complete and each
// has a pane, or they all miss the same part and there are no panes. The two mergers of a pair may have
// received different shares of an incomplete second, so panes of such a second could not be combined.
type PaneRange struct {
	_           struct{} `cbor:",toarray"`
	Seconds     QueryRange
	Panes       []byte    // concatenated, in the encoding of package sketch
	Arrived     []Arrived // of those seconds that have any, in order
	MissingArea float64   // how much of the area, in cells
	Missing     []city.StationID

	// Of each complete second, as in observation.Facts.
	Unobserved float64 // how much of the area, in cells
	Refusals   observation.Refusals
	Silent     []city.StationID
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
}

// Arrived is what the frames of one second, or of a few from that one on, add to earlier seconds of one query.
type Arrived struct {
	_      struct{} `cbor:",toarray"`
	Second reading.Second
	Panes  []byte // a sketch.Aged, whose ages count from that second
	Shed   []observation.Shed
}
