package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between the mergers of a pair, when one has just started.
func init() {
	register[WindowsRequest](82)
	register[WindowsReply](83)
}

// A WindowsBasis is all that two mergers must agree on, if one is to count what the other has counted.
type WindowsBasis struct {
	Layout      int64
	Territory   int
	MaskChanges int // of all groups
	Late        reading.Second
	UnknownPast bool
}

// A WindowsRequest asks for what the partner has counted for some queries. The reply is a WindowsReply.
type WindowsRequest struct {
	Basis WindowsBasis
	Keys  []uint64 // ascending
}

// A WindowsReply has the first few of those queries, or none if the partner cannot help with any.
type WindowsReply struct {
	Basis   WindowsBasis // the request's
	Queries []CountedQuery
}

// A CountedQuery is the complete seconds that a merger has of one query.
type CountedQuery struct {
	_       struct{} `cbor:",toarray"`
	Key     uint64
	Runs    []CountedRun
	Delayed *CountedDelayed // nil if it has never had any delayed readings
}

// CountedDelayed is the delayed readings that a merger has of one query.
type CountedDelayed struct {
	_         struct{}       `cbor:",toarray"`
	End       reading.Second // of its next window
	WholeFrom reading.Second // unless 0, it has all that arrived from this second on, and not just what that window and later ones count
	Arrived   []Arrived      // in any order
	Settled   []Settled

	OpenFrom, OpenTo reading.Second // the young readings that arrived in this range are left out, unless they are settled
}

// Settled is a pane of all the young readings of one second or step. None of them is also sent as an arrived reading.
type Settled struct {
	_      struct{} `cbor:",toarray"`
	Second reading.Second
	Pane   []byte
}

// A CountedRun is consecutive seconds.
type CountedRun struct {
	_        struct{} `cbor:",toarray"`
	From, To reading.Second
	Panes    []byte // the panes that are not empty, each after a varint of its second less From
	Facts    []ObservedRun
}

// An ObservedRun is seconds of which the same is known to have gone unobserved, as in observation.Facts.
type ObservedRun struct {
	_          struct{} `cbor:",toarray"`
	From, To   reading.Second
	Unobserved float64
	Refusals   observation.Refusals
	Silent     []city.StationID
}
