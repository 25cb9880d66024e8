package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between the frame stores of two stations: kinds 120 to 139.
func init() {
	register[FrameDigests](120)
	register[RepairRequest](121)
	register[RepairReply](122)
	register[HandoffAck](123)
}

// A Series names one sequence in a station's frame store: a group's frames, its arrivals, or its later frames of one grace of 0.9.0.
// Messages name a later frame by its due second, which is its own second plus Delay.
type Series struct {
	Group city.StationID
	Delay reading.Second `cbor:",omitempty"` // or ArrivalsDelay
}

// ArrivalsDelay is the Delay of the series of arrivals, which stations keep in a city with late readings.
const ArrivalsDelay reading.Second = -1

// About returns the series of a message that embeds it.
func (s Series) About() Series { return s }

// DigestSpan is the number of seconds that one digest covers.
const DigestSpan = 64

// FrameDigests tells a group's members which of its frames the sender has, of the seconds From to To
// inclusive. A digest is the sum of the checksums of a span's frames; the first span begins at From.
type FrameDigests struct {
	Series
	From, To  reading.Second
	Digests   []uint64
	Ask       bool   `cbor:",omitempty"` // the sender may be missing frames, and wants digests in return
	HandoffID uint64 `cbor:",omitempty"` // the sender has left the group, and wants this number back in a HandoffAck
	Restored  bool   `cbor:",omitempty"` // the sender is a member that votes, and has copied what the other members have
	// ShortOfRoom says that the sender's disk is about to fill.
	ShortOfRoom bool `cbor:",omitempty"`

	// The sender has synced all that it will ever make of the group's epochs up to Epoch, except for the epochs in Unfinished.
	Epoch      uint32   `cbor:",omitempty"`
	Unfinished []uint32 `cbor:",omitempty"`
	Preserving bool     `cbor:",omitempty"` // it has yet to sync what it can make of an epoch in doubt
}

// HandoffAck says that a member has on its disk all the frames that a FrameDigests covered.
type HandoffAck struct {
	Series
	HandoffID uint64
}

// RepairRequest asks for a group's frames of the seconds From to To inclusive, except the frames whose checksums are in Have.
type RepairRequest struct {
	ID uint64
	Series
	From, To reading.Second
	Have     []uint64
}

// RepairReply answers a RepairRequest as far as the second Through.
type RepairReply struct {
	ID uint64
	Series
	Frames  [][]byte
	Through reading.Second
	// Unreadable says that the sender has left out frames which its disk may yet return.
	Unreadable bool `cbor:",omitempty"`
}
