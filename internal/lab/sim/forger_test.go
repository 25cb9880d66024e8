package sim_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/observed"
)

// A forger changes the messages of a stolen member at random. Its numbers are near the true ones, or at the ends of their range.
type forger struct {
	*rand.Rand
	cluster *cluster
	real    wire.RaftMessage // the one that it is changing
}

// forge changes or adds one part of a message.
func (f *forger) forge(m *wire.Raft) {
	message := &m.Messages[f.IntN(len(m.Messages))]
	f.real = *message
	switch f.IntN(10) {
	case 0:
		message.Type, message.Reject = int32(f.IntN(20)), f.IntN(2) == 0
	case 1:
		*oneOf(f, &message.Term, &message.LogTerm) = f.near(message.Term)
	case 2:
		*oneOf(f, &message.Index, &message.Commit, &message.RejectHint, &message.Pin) = f.near(message.Index)
	case 3:
		message.Type, message.Snapshot = int32(raftpb.MsgSnap), f.snapshot()
	case 4:
		status := anyOf[wire.LogStatus](f)
		status.Group, status.Epoch, status.Term, status.Dropped, status.Stopped = message.Group, message.Epoch, f.near(message.Term), false, f.IntN(20) == 0
		m.Statuses = append(m.Statuses, status)
	case 5:
		chunk := wire.LogChunk{Group: message.Group, Epoch: message.Epoch, After: f.position(), Entries: f.entries(), Commit: f.near(message.Index)}
		if f.IntN(2) == 0 {
			chunk.Snapshot = f.snapshot()
			chunk.After = chunk.Snapshot.At
		}
		m.Chunks = append(m.Chunks, chunk)
	case 6:
		message.Type, message.Term = int32(raftpb.MsgApp), message.Term+uint64(f.IntN(2))
		message.Entries = f.entries()
		message.Commit = message.Index + uint64(f.IntN(4))
	default:
		if message.Entries = slices.Clone(message.Entries); len(message.Entries) > 0 {
			message.Entries[f.IntN(len(message.Entries))] = f.entry()
		}
	}
}

func (f *forger) near(n uint64) uint64 {
	if f.IntN(12) == 0 {
		return oneOf[uint64](f, 0, 1, n+1000, 1<<62, math.MaxInt64, math.MaxUint64)
	}
	return n + uint64(f.IntN(7)) - 3
}

func (f *forger) position() wire.Position {
	return wire.Position{Term: oneOf(f, f.real.Term, f.near(f.real.Term)), Index: f.near(f.real.Index)}
}

func (f *forger) entries() (entries []wire.Entry) {
	for range f.IntN(4) {
		entries = append(entries, f.entry())
	}
	return entries
}

func (f *forger) entry() wire.Entry {
	e := wire.Entry{Term: f.real.Term}
	if e.Change = f.IntN(10) == 0; e.Change {
		e.Data, _ = proto.Marshal(&raftpb.ConfChange{Type: new(raftpb.ConfChangeType(f.IntN(5))), NodeId: new(f.near(3))})
		return e
	}
	second := anyOf[reading.Second](f)
	e.Data = oneOf(f, f.batches(), f.batches(), ledger.SealEntry(second), ledger.SealIntentEntry(second), ledger.LossEntry(second),
		anyOf[ledger.TransferOut](f).Entry(), ledger.OfferEntry(f.offer()), ledger.OfferEntry(f.offer()), ledger.AckEntry(anyOf[ownership.TransferAck](f)),
		anyOf[ledger.Renewal](f).Entry(), anyOf[ledger.Begin](f).Entry(), anyOf[ledger.Close](f).Entry(),
		ledger.NoteEntry(anyOf[observed.Note](f)), ledger.NoteEntry(anyOf[observed.Note](f)))
	if f.IntN(8) == 0 {
		e.Data[f.IntN(len(e.Data))] ^= 1 << f.IntN(8)
	}
	return e
}

func (f *forger) offer() ownership.TransferOffer {
	offer := anyOf[ownership.TransferOffer](f)
	offer.To.Group, offer.To.Epoch, offer.Before = f.real.Group, f.real.Epoch, 0
	return offer
}

func (f *forger) batches() []byte {
	b := packed.NewBatch(nil, anyOf[reading.Second](f), oneOf(f, 0, 0, packed.Block(f.Uint32())))
	for range f.IntN(30) {
		b = b.Append(packed.Record{Vehicle: f.Uint64N(40), Fields: f.Uint64() >> f.IntN(16), Attributes: oneOf(f, 0, reading.Attributes(f.Uint32()))})
	}
	entry, _ := ledger.BatchesEntry(packed.NewEncoder(&f.cluster.city.Grid, 0), nil, b)
	return entry
}

func (f *forger) snapshot() *wire.Snapshot {
	type peer struct {
		ID                          ownership.GroupEpoch
		Confirmed, Adopted          uint64
		Unconfirmed                 []ownership.Release
		Note                        []byte
		Lease, Returned, Clear, End reading.Second
		Former                      bool
	}
	state, _ := cbor.Marshal(anyOf[struct {
		Sealed, Accepted, Begun, SealIntent reading.Second
		Transfers                           []ownership.Transfer
		Peers, Former                       []peer
		Closed                              bool
		Notes                               observed.Notes
		Jumps                               []view.Jump
		SavedTerms                          []view.SavedTerm
	}](f))
	members := wire.Membership{Voters: f.cluster.view.Groups[f.real.Group].Members}
	return &wire.Snapshot{At: f.position(), Membership: oneOf(f, members, members, anyOf[wire.Membership](f)), State: append([]byte{2}, state...)}
}

func oneOf[T any](f *forger, among ...T) T { return among[f.IntN(len(among))] }

func anyOf[T any](f *forger) (v T) {
	f.fill(reflect.ValueOf(&v).Elem())
	return v
}

func (f *forger) fill(v reflect.Value) {
	if !v.CanSet() {
		return
	}
	var n uint64
	switch v.Interface().(type) {
	case reading.Second:
		n = f.near(uint64(f.cluster.Second()))
	case city.StationID:
		n = f.near(3)
	case grid.Cell:
		n = f.near(f.Uint64N(uint64(f.cluster.city.Grid.Cells())))
	default:
		n = oneOf(f, 0, 0, f.near(f.real.Term), f.near(f.real.Index), f.Uint64())
	}
	switch {
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(n)
	case v.Kind() == reflect.Bool:
		v.SetBool(f.IntN(4) == 0)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			f.fill(v.Field(i))
		}
	case v.Kind() == reflect.Slice:
		length := f.IntN(4)
		v.Set(reflect.MakeSlice(v.Type(), length, length))
		for i := range length {
			f.fill(v.Index(i))
		}
	}
}
