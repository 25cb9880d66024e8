package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// Between stations, beside the pair's own protocol.
func init() {
	register[Loans](46)
	register[Released](47)
	register[SealedFrame](124)
	register[ChainRequest](125)
	register[ChainReply](126)
	register[SyncedRequest](127)
	register[SyncedReply](128)
	register[LogRequest](150)
	register[LogReply](151)
	register[HeldRequest](154)
	register[HeldReply](155)
}

// Loans tells the members of a borrower's group what the writer of a home has lent it, in the seconds that are still open.
// Both of the home's disks have them. They are sent in every round.
type Loans struct {
	_        struct{} `cbor:",toarray"`
	Home, To city.StationID
	Loans    []ownership.Transfer
}

// Released tells the members of some shards' new home that the old one has none of them from a second on. Both of its disks say so.
// It is sent in every round until the move is settled.
type Released struct {
	From, To  city.GroupID
	Announced int64 // as in the move
	Shards    []city.ShardID
	Second    reading.Second
	Feeders   frame.Feeders // that the old home watches for those shards
}

// A SealedFrame goes from a writer to the other members of its epoch, for their stores.
type SealedFrame struct {
	Epoch      epoch.ID   `cbor:"-"`
	Previous   epoch.Link `cbor:"-"` // of the second before
	Compressed []byte     `cbor:"-"`
	Arrivals   []byte     `cbor:"-"` // if the epoch has a late_s, and the receiver's log lacks them
	Entries    [][]byte   `cbor:"-"` // if the epoch has no late_s, and the receiver's log lacks them
}

// A ChainRequest asks for the digests that lead to a link.
type ChainRequest struct {
	Epoch epoch.ID
	To    epoch.Link
}

// A ChainReply answers a ChainRequest with the digests of the seconds after Base. It has none if the station lacks them.
type ChainReply struct {
	Epoch   epoch.ID
	Base    epoch.Link
	Digests []epoch.Hash
}

// A LogRequest asks another member of a closed epoch for the entries of a second.
type LogRequest struct {
	Epoch  epoch.ID
	Second reading.Second
}

// A LogReply has the requested entries that the member's log has, which may be only some, or none.
type LogReply struct {
	LogRequest
	Entries [][]byte
	Vouches bool // these are the sealed entries, if they lead to the sealed digest
}

// A HeldRequest asks another member of a closed epoch for which seconds its disk has all
// the entries. It is about the seconds of one period, up to Second.
type HeldRequest LogRequest

// A HeldReply lists the seconds of which the member's disk has all the entries.
type HeldReply struct {
	HeldRequest
	Held []reading.Second
}

// A SyncedRequest asks how far a station's disk has a series, from a second on. A log is cut only once two disks have the frames of its
// seconds and, in a city with late readings, their arrivals. A reply about arrivals covers the frames too.
type SyncedRequest struct {
	Series
	From, Through reading.Second
}

// A SyncedReply repeats a SyncedRequest, with Through lowered to what the disk has without a gap.
type SyncedReply SyncedRequest
