package wire

import (
	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/model/view"
)

// Between a merger and a station: kinds 60 to 79, of which 65, 68 and 69 are retired.
func init() {
	register[SubscribeFrames](60)
	register[Delivery](61)
	register[FetchRequest](62)
	register[FetchReply](63)
	register[SpeculativeFrame](64)
	register[Orders](66)
	register[PartnerAlive](67)
	register[ConfirmFrame](70)
	register[FrameAck](71)
	register[Blocked](72)
	register[LastReadings](73)
}

// FrameLeaseSeconds is how long a SubscribeFrames lasts unless it is renewed.
const FrameLeaseSeconds = 30

// SubscribeFrames asks a member for the frames that it makes from now on, while it leads one of the
// groups. A merger tells every member, so that a new leader delivers at once; a new leader also
// delivers its newest two seconds again. Whatever a merger still misses, it fetches.
// A SubscribeFrames replaces the sender's last one, and ends early if the connection is lost.
//
// If two subscribers to a group's packed frames name each other as partners, only one is sent them, and relays them to the other.
type SubscribeFrames struct {
	Groups  []GroupSubscription
	Partner string `cbor:",omitempty"`
	Clock   int64  `cbor:",omitempty"` // the merger's, in Unix milliseconds
}

// GroupSubscription is one group of a SubscribeFrames.
type GroupSubscription struct {
	Group       city.StationID
	Form        view.Form `cbor:",omitempty"`
	ErrorBudget float64   `cbor:",omitempty"`
}

// Orders tell a station how to pack the live frames that it delivers. If they are lost, its frames will show it.
type Orders struct {
	Orders []byte // in the encoding of package form
}

// PartnerAlive is what the mergers of a pair tell each other a few times a second.
type PartnerAlive struct {
	// Established is sent once a second: the keys of the large queries that the sender has served for a while.
	Established []uint64 `cbor:",omitempty"`
}

// A Delivery is one live frame, in any of the forms of package form.
type Delivery struct {
	Group  city.StationID `cbor:"-"`
	Frame  []byte         `cbor:"-"`
	Number uint64         `cbor:"-"` // for its FrameAck; 0 if it was relayed
	Relay  bool           `cbor:"-"` // the receiver is to pass the message on to its partner
	Holdup *trace.Holdup  `cbor:",omitempty"`
	Stamp  epoch.Stamp    `cbor:"-"`
}

// Blocked says that a group's frames are waiting for room in its send window. The merger acknowledges it like a frame.
type Blocked struct {
	_          struct{} `cbor:",toarray"`
	Group      city.StationID
	Number     uint64 // of the group's last frame
	Persistent bool   // that keeps happening
}

// A FrameAck says that a group's frames up to a number have been read, or lost. It makes room in the group's window.
type FrameAck struct {
	Group  city.StationID `cbor:"-"`
	Number uint64         `cbor:"-"`
}

// A SpeculativeFrame is what a frame will be, unless more is saved before its seal. No answer uses it until it is confirmed.
type SpeculativeFrame Delivery

// Sum is a hash that identifies the speculative frame.
func (d *SpeculativeFrame) Sum() uint64 { return xxhash.Sum64(d.Frame) }

// A ConfirmFrame replaces the Delivery of a frame that was sent as a SpeculativeFrame.
type ConfirmFrame struct {
	Group  city.StationID `cbor:"-"`
	Second reading.Second `cbor:"-"`
	Sum    uint64         `cbor:"-"` // of the SpeculativeFrame
	More   []byte         `cbor:"-"` // the form.Difference between the two, if there is any
	Relay  bool           `cbor:"-"`
	Holdup *trace.Holdup
	Stamp  epoch.Stamp `cbor:"-"`
}

// LastReadings is what a ConfirmFrame is expected to add. A writer that closes a second ahead of its seal sends it then,
// so that the merger can count those readings while they are synced. No answer uses it until the confirmation has the same.
type LastReadings struct {
	Group  city.StationID
	Second reading.Second
	Sum    uint64 // of the SpeculativeFrame
	More   []byte `cbor:",omitempty"`
}

// FetchRequest asks any member for a group's frames of the seconds From to To inclusive.
type FetchRequest struct {
	ID       uint64
	Group    city.StationID
	From, To reading.Second
	Delay    reading.Second   `cbor:",omitempty"` // of the grace whose frames are wanted
	Cells    []grid.CellRange `cbor:",omitempty"` // in order; only these cells' shares and slot transfers are wanted. None means all.
	MaxBytes int              `cbor:",omitempty"` // at which the reply ends, though it has at least one second

	// The member may pack the frames in this form, by these orders.
	Form        view.Form `cbor:",omitempty"`
	ErrorBudget float64   `cbor:",omitempty"`
	Orders      []byte    `cbor:",omitempty"`
}

// FetchReply answers a FetchRequest with the frames that the member has of the seconds From to Through, oldest
// first. Through is less than To when the reply is full, or the rest is not sealed yet.
// Another member may have a frame that this one lacks. A reply that a merger relays to its partner has no ID.
type FetchReply struct {
	ID      uint64
	Frames  [][]byte
	Through reading.Second
	NotYet  bool `cbor:",omitempty"` // it has none of the frames, but is going to make some from what it has
}
