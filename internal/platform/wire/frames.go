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

// FrameLeaseSeconds is how long a SubscribeFrames lasts unless it is renewed.
const FrameLeaseSeconds = 30

// SubscribeFrames asks a member for the frames that it makes from now on, while it leads one of the
// groups. A merger tells every member, so that a new leader delivers at once; a new leader also
// delivers its newest two seconds again. Whatever a merger still misses, it fetches.
// A SubscribeFrames replaces the sender's last one, and ends early if the connection is lost.
type SubscribeFrames struct {
	Groups []GroupSubscription
}

// GroupSubscription is one group of a SubscribeFrames.
type GroupSubscription struct {
	Group    city.StationID
	Thinning []byte `cbor:",omitempty"` // the thinning settings, in the encoding of package thinning
}

// UpdateThinning replaces the thinning settings for some cells of a group that the sender subscribes to.
// If it is lost, the next SubscribeFrames has the same effect.
type UpdateThinning GroupSubscription

// A Delivery is one live frame. With thinning, Frame lacks the shares that are in Thinned.
type Delivery struct {
	Frame   []byte
	Thinned []byte `cbor:",omitempty"`
}

// A SpeculativeFrame is what a frame will be, unless more is saved before its seal. No answer uses it until it is confirmed.
type SpeculativeFrame struct {
	Frame   []byte
	Thinned []byte `cbor:",omitempty"` // as in a Delivery
}

// Sum is a hash that identifies the speculative frame.
func (d *SpeculativeFrame) Sum() uint64 {
	h := xxhash.New()
	h.Write(d.Frame)
	h.Write(d.Thinned)
	return h.Sum64()
}

// A ConfirmFrame replaces the Delivery of a frame that was sent as a SpeculativeFrame, and has not changed.
type ConfirmFrame struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Second reading.Second
	Sum    uint64 // of the SpeculativeFrame
}

// FetchRequest asks any member for a group's exact frames of the seconds From to To inclusive.
type FetchRequest struct {
	ID       uint64
	Group    city.StationID
	From, To reading.Second
	Cells    []grid.Span `cbor:",omitempty"` // in order; only these cells' shares and slot transfers are wanted. None means all.
	Pushdown []byte      `cbor:",omitempty"` // in the encoding of package thinning; the member may apply it and reply with Extracts
}

// FetchReply answers a FetchRequest with the frames that the member has of the seconds From to Through, oldest
// first. Through is less than To when the rest would exceed about a megabyte, or is not sealed yet.
// Another member may have a frame that this one lacks.
type FetchReply struct {
	ID      uint64
	Frames  [][]byte
	Through reading.Second

	Extracts [][]byte `cbor:",omitempty"` // the results of the request's Pushdown, in place of the frames
	Read     int      `cbor:",omitempty"` // the bytes of frames that they were made from
}
