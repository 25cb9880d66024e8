package sim_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// A pairMessage is one of those in a wire.Pair, as a thief who knows their format would read it. See package station/pair.
type pairMessage struct {
	pairHeader
	digests []epoch.Hash
	entries []wal.Entry
}

type pairHeader struct {
	Kind               uint8
	Group, Epoch, Term uint32
	Writer, Backup     uint8
	Index              uint64
	First, End, Mark   reading.Second
	Link               epoch.Link
	Times              [4]uint16
	Digests, Entries   uint32
}

// pairPrefix is the size of the sender's run and clocks.
const pairPrefix = 33

// readPair panics unless it understands every byte, so that a change of the format cannot leave the thieves harmless.
func readPair(p *wire.Pair) (messages []pairMessage) {
	for r := (wal.Reader{Rest: p.Data[pairPrefix:]}); len(r.Rest) > 0; {
		var m pairMessage
		_, err := binary.Decode(r.Bytes(uint32(binary.Size(m.pairHeader))), binary.LittleEndian, &m.pairHeader)
		must(err)
		for range m.Digests {
			m.digests = append(m.digests, epoch.Hash(r.Bytes(uint32(len(epoch.Hash{})))))
		}
		for range m.Entries {
			m.entries = append(m.entries, wal.Entry{Second: r.Second(), Data: slices.Clone(r.Bytes(r.Uint32()))})
			if r.Failed {
				panic("the format of a pair's messages has changed")
			}
		}
		messages = append(messages, m)
	}
	return messages
}

// forgePair changes each message that a wire.Pair holds.
func forgePair(p *wire.Pair, forge func(*pairMessage)) {
	le, b := binary.LittleEndian, slices.Clone(p.Data[:pairPrefix])
	for _, m := range readPair(p) {
		forge(&m)
		m.Digests, m.Entries = uint32(len(m.digests)), uint32(len(m.entries))
		b, _ = binary.Append(b, le, m.pairHeader)
		b, _ = binary.Append(b, le, m.digests)
		for _, e := range m.entries {
			b = append(le.AppendUint32(le.AppendUint64(b, uint64(e.Second)), uint32(len(e.Data))), e.Data...)
		}
	}
	p.Data = b
}

// A forger changes messages at random. Its numbers are near the true ones, or at the ends of their range.
type forger struct{ *rand.Rand }

// forge changes one part of any message, or of each that a wire.Pair holds.
func (f forger) forge(m wire.Message) {
	p, isPair := m.(*wire.Pair)
	if !isPair {
		f.change(reflect.ValueOf(m).Elem())
		return
	}
	forgePair(p, func(m *pairMessage) {
		parts := []any{&m.pairHeader, &m.pairHeader, &m.digests, &m.entries, &m.entries}
		f.change(reflect.ValueOf(parts[f.IntN(len(parts))]).Elem())
	})
}

func (f forger) near(n uint64) uint64 {
	if extremes := []uint64{0, 1, n + 1000, 1 << 62, math.MaxInt64, math.MaxUint64}; f.IntN(12) == 0 {
		return extremes[f.IntN(len(extremes))]
	}
	return n + uint64(f.IntN(7)) - 3
}

func (f forger) change(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanInt():
		v.SetInt(int64(f.near(uint64(v.Int()))))
	case v.CanUint():
		v.SetUint(f.near(v.Uint()))
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case kind == reflect.Struct && v.NumField() > 0:
		f.change(v.Field(f.IntN(v.NumField())))
	case kind == reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		f.change(v.Elem())
	case kind == reflect.Slice && v.Len() == 0:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		f.change(v.Index(0))
	case kind == reflect.Slice && f.IntN(4) == 0: // some are left out, and one may be repeated
		v.Set(reflect.Append(v.Slice(0, f.IntN(v.Len()+1)), v.Index(f.IntN(v.Len()))))
	case kind == reflect.Slice || kind == reflect.Array:
		f.change(v.Index(f.IntN(v.Len())))
	}
}
