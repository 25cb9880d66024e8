package wire

import (
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
)

// The tables of network queries, between a gateway and a merger. A table may take tens of megabytes, and shares a connection with
// answers that are due each second. So a merger has only a few pieces under way, and sends the next when those are acknowledged.
func init() {
	register[SubscribeTables](110)
	register[TablePiece](111)
	register[TableAck](112)
}

// SubscribeTables asks a merger, for the length of limits.AnswerLease, for every piece that it keeps or makes.
type SubscribeTables struct {
	Run uint64 // the gateway's. It differs after a restart, and the merger then sends again what it keeps.
	// NewestQuery is the greatest key that the gateway has heard of. Unless it is 0, the pieces of later queries wait, since the gateway
	// would not acknowledge them, and they would fill the window.
	NewestQuery uint64 `cbor:",omitempty"`
}

// A TablePiece is sent until it is acknowledged, or limits.MergerRetention has passed.
type TablePiece struct {
	Run, Number uint64 // the merger's run, and the piece's number in that run
	Part        table.Part

	// MapCreatedMS is that of the network's version which the merger has for the window. Where a merger and a gateway name different
	// maps, the later one is right, and the other node has not heard of it.
	MapCreatedMS int64 `cbor:",omitempty"`

	// As in Answers.
	MaskChanges int                `cbor:",omitempty"`
	Masked      []view.SecondRange `cbor:",omitempty"`
}

// TableAck says that a gateway has a piece, or has no use for it.
type TableAck struct {
	Run, Number uint64 // as in the piece
}
