package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between a station and the leader of another group: kinds 40 to 59.
func init() {
	register[Forward](40)
	register[Acks](41)
	register[Lookup](44)
	register[Ping](58)
	register[Pong](59)
}

// Forward is all that one station has for another in a round. Each batch is answered in an Acks.
type Forward struct {
	Batches []ForwardedBatch `cbor:"-"`
	// Seeking asks a member to reply if it leads one of these groups, now or in the next few seconds.
	Seeking []city.StationID `cbor:",omitempty"`
	Counts  `cbor:"-"`
}

// Counts are of the readings that a router has turned away. Like batches, they are passed on to the writers of their seconds. They get no ack.
type Counts struct {
	ShedCounts    []ShedCount    `cbor:",omitempty"`
	RefusedCounts []RefusedCount `cbor:",omitempty"`
	DelayedSheds  []DelayedShed  `cbor:",omitempty"`
	LeftNotes     []LeftNote     `cbor:",omitempty"`
}

// A DelayedShed tells a group's leader of more readings of a second that the sender has shed after their first grace.
type DelayedShed struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Second reading.Second
	Lots   []packed.ShedLot // none if the uplink has no room to say where they lay
}

// A LeftNote is what a writer that has stopped knew of a second beyond its mark.
type LeftNote struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Second reading.Second
	Shed   uint32
	ShedIn []frame.Refusal
	Silent bool

	Feeders frame.Feeders
}

// A RefusedCount tells a group's leader how many more of the group's readings the sender has called late, early or expired during a second.
type RefusedCount struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Second reading.Second
	Cells  []frame.Refusal
}

// A Ping asks a station to show that it is in touch, with a Pong.
type (
	Ping struct{}
	Pong struct {
		Run uint64 `cbor:",omitempty"` // of its process
	}
)

// A ShedCount tells a group's leader how many of the group's readings of a second the sender has shed so far. So it may be repeated.
type ShedCount struct {
	_        struct{} `cbor:",toarray"`
	Group    city.StationID
	Second   reading.Second
	Readings uint32
	Cells    []frame.Refusal // the shed readings that the leader had not asked to be shed, in order of cell
}

// Shedding says which readings a station has no room for.
type Shedding struct {
	Vehicles reading.Share // of the readings whose seconds are not sealed yet
	Delayed  reading.Share // of the delayed readings, which late_s could save
	Old      bool          // all readings that are too old to be saved
}

// ForwardedBatch is a batch for the leader of a group.
type ForwardedBatch struct {
	_     struct{} `cbor:",toarray"`
	ID    uint64   // never used for another batch, even after a restart
	Group city.StationID
	Batch packed.Batch
	// Lent says that the readings' home will save them only if this group lacks them, or will not save them at all. Once their seconds are
	// over, this group only looks them up.
	Lent bool
	// Through is, with Lent, the last second in which this group may have been the readings' home, or 0.
	Through reading.Second
}

// Acks answers any number of Forwards.
type Acks struct {
	Saved    []uint64         `cbor:"-"` // the batches in which every reading was saved
	Others   []Ack            `cbor:"-"`
	Returned []uint64         `cbor:",omitempty"` // the batches whose group this station does not lead, or no longer does
	NotLed   []city.StationID `cbor:",omitempty"` // the groups of counts, likewise
	Leaders  []Leader         `cbor:",omitempty"` // the sender, or the writer that it knows of
	Shedding *Shedding        `cbor:"-"`          // what routers are to shed for the groups that the sender leads
}

// An Ack answers a batch in which not every reading was saved as a punctual one.
type Ack struct {
	ID        uint64
	Statuses  []reading.Status     `cbor:",omitempty"` // one for each reading, perhaps ownership.NotOwner; none means all are unknown
	Transfers []ownership.Transfer `cbor:",omitempty"` // all that the group has made in the cells where it says NotOwner
	// Late says that the readings' seconds have a late_s in the group.
	Late bool `cbor:",omitempty"`
}

// Leader says which station is believed to lead a group.
type Leader struct {
	_       struct{} `cbor:",toarray"`
	Group   city.StationID
	Station city.StationID
}

// A Lookup passes a batch, or counts, to a station that may write their second or have it in its log. The ack goes straight to the router.
type Lookup struct {
	Router string
	Batch  ForwardedBatch `cbor:",omitzero"`
	Counts
	Untried []city.StationID `cbor:",omitempty"` // the members to ask next
}
