package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between the mergers of different territories: kinds 80 to 99.
func init() {
	register[Panes](80)
	register[PanesRequest](81)
}

// Panes carries one territory's part of some queries to the territory that is their home. Each
// merger of the one sends to each of the other, and a home takes a second from whichever is first.
type Panes struct {
	Layout   int64
	From, To int // territories, by their place in the layout
	Parts    []PaneRange
	More     bool `cbor:",omitempty"` // a reply to MissedPanes was cut short: ask again
}

// A PaneRange is a territory's account of a run of seconds of one query. Either the seconds are whole
// and each has a pane, or they all lack the same and there are no panes. Twins may have taken
// different shares of a second that is not whole, so panes of such a second could not be combined.
type PaneRange struct {
	_           struct{} `cbor:",toarray"`
	Seconds     QueryRange
	Panes       []byte  // end to end, in the encoding of package sketch
	MissingArea float64 // how much of the area, in cells
	Missing     []city.StationID

	Unobserved float64 // of each whole second: how much of the area, in cells
}

// QueryRange is a run of seconds of one query.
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
