package wire

import (
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/model/view"
)

// Between a gateway and a merger: kinds 100 to 119.
func init() {
	register[SubscribeAnswers](100)
	register[Answers](101)
	register[ReplayRequest](102)
	register[ReplayReply](103)
	register[CellSpeedsRequest](104)
	register[CellSpeedsReply](105)
	register[QueryUsages](106)
	register[BlockRequest](107)
	register[BlockReply](108)
}

// SubscribeAnswers asks a merger, for the length of limits.AnswerLease, for each batch of answers as it is made.
// The merger replies at once with a batch that has no answers and the number of its newest one.
type SubscribeAnswers struct{}

// Answers is one batch. A merger numbers its batches from 1 in each run, and keeps them
// for over five minutes. Within a layout it answers each window of a query once, in order.
type Answers struct {
	Run     uint64 // differs after a restart
	Number  uint64
	Oldest  uint64         // the number of the oldest batch that can still be replayed
	Newest  reading.Second // the newest second that any group has sealed, which two stations' clocks say has passed
	Answers []byte         // in the encoding of package answer
	Trace   *trace.Trace   `cbor:",omitempty"` // of live answers, and not in a replay

	MaskChanges int                `cbor:",omitempty"` // how many changes of masks, in all groups, the merger knew of when it made the batch
	Masked      []view.SecondRange `cbor:",omitempty"` // view.View.Masked after those changes
}

// ReplayRequest asks for the batches From to To inclusive, which a gateway missed.
type ReplayRequest struct {
	Run      uint64
	From, To uint64
}

// ReplayReply holds the newest of the batches asked for, up to about a megabyte, oldest first.
type ReplayReply struct {
	Batches []Answers
}

// QueryUsages says what some queries cost in one territory. A merger sends each query's every few seconds, and when its service changes.
type QueryUsages struct {
	Layout    int64
	Territory int
	Queries   []QueryUsage
}

// A QueryUsage is one query's cost.
type QueryUsage struct {
	_         struct{} `cbor:",toarray"`
	Key       uint64
	Work      time.Duration // of one core, each second
	Bytes     int
	FullBytes int // once its window is full
	Service   answer.Service
	Shortage  answer.Shortage
}

// CellSpeedsRequest asks for the current speeds of each cell, for the map.
type CellSpeedsRequest struct {
	ID uint64
}

// CellSpeedsReply covers the merger's own territory over the few complete seconds before End.
type CellSpeedsReply struct {
	ID      uint64
	End     reading.Second
	Seconds int
	Cells   []grid.Cell // the cells with readings
	Counts  []uint32
	Medians []reading.Speed
	Silent  []city.StationID // groups that are missing
}

// BlockRequest asks a merger for readings that are too new to be in the archive.
type BlockRequest struct {
	ID     uint64
	Extent past.Extent
	Cells  []grid.Cell // in order
	Bounds past.Bounds // other readings are not needed
}

// BlockReply answers a BlockRequest with its first seconds, or all of them.
type BlockReply struct {
	ID    uint64
	Block past.Block
}
