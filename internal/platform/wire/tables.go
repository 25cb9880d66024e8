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
}

// A TablePiece is sent until it is acknowledged, or limits.MergerRetention has passed.
type TablePiece struct {
	Run, Number uint64 // the merger's run, and the piece's number in that run
	Part        table.Part

	// As in Answers.
	MaskChanges int                `cbor:",omitempty"`
	Masked      []view.SecondRange `cbor:",omitempty"`
}

// TableAck says that a gateway has a piece, or has no use for it.
type TableAck struct {
	Run, Number uint64 // as in the piece
}
