package wire

import (
	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between a merger and a station: kinds 60 to 79.
func init() {
	register[SubscribeFrames](60)
	register[Delivery](61)
	register[FetchRequest](62)
	register[FetchReply](63)
	register[SpeculativeFrame](64)
	register[ConfirmFrame](65)
	register[UpdateThinning](66)
}

// FrameLeaseSeconds is how long a Follow lasts unless it is renewed.
const FrameLeaseSeconds = 30

// SubscribeFrames asks a member for the frames that it makes from now on, while it leads one of the
// groups. A merger tells every member, so that a new leader delivers at once; a new leader also
// delivers its newest two seconds again. Whatever a merger still misses, it fetches.
// A SubscribeFrames replaces the sender's last one, and ends early if the connection is lost.
type SubscribeFrames struct {
	Groups []GroupSubscription
}

// GroupSubscription is one group of a Follow.
type GroupSubscription struct {
	Group    city.StationID
	Thinning []byte `cbor:",omitempty"` // orders, in the encoding of package thinning
}

// UpdateThinning replaces the orders for some cells of a group that the sender follows. If it is lost, the next Follow does.
type UpdateThinning GroupSubscription

// A Delivery is one live frame. With thinning, Frame lacks the shares that are in Thinned.
type Delivery struct {
	Frame   []byte
	Thinned []byte `cbor:",omitempty"`
}

// A SpeculativeFrame is what a frame will be, unless more is saved before its seal. It counts for nothing by itself.
type SpeculativeFrame struct {
	Frame   []byte
	Thinned []byte `cbor:",omitempty"` // as in a Delivery
}

// Sum tells drafts apart.
func (d *SpeculativeFrame) Sum() uint64 {
	h := xxhash.New()
	h.Write(d.Frame)
	h.Write(d.Thinned)
	return h.Sum64()
}

// A ConfirmFrame stands for the Delivery of a frame that was sent as a Draft, and has not changed.
type ConfirmFrame struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Second reading.Second
	Sum    uint64 // the draft's
}

// FetchRequest asks any member for a group's exact frames of the seconds From to To inclusive.
type FetchRequest struct {
	ID       uint64
	Group    city.StationID
	From, To reading.Second
	Cells    []grid.Span `cbor:",omitempty"` // in order; only these cells' shares and loans are wanted. None means all.
	Pushdown []byte      `cbor:",omitempty"` // in the encoding of package thinning; extracts by it would do as well as frames
}

// FetchReply answers a Fetch with the frames that the member has of the seconds From to Through, oldest
// first. Through is less than To when the rest would pass about a megabyte, or is not sealed yet.
// Another member may have a frame that this one lacks.
type FetchReply struct {
	ID      uint64
	Frames  [][]byte
	Through reading.Second

	Extracts [][]byte `cbor:",omitempty"` // in place of the frames
	Read     int      `cbor:",omitempty"` // the bytes of frames that they were made from
}
