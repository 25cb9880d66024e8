package oldlog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// anyBatches draws batches of vehicles that recur, with any bits at all in some of their records.
func anyBatches(g *grid.Grid, random *rand.Rand) (all []byte) {
	for range random.IntN(4) {
		b := packed.NewBatch(nil, reading.Second(random.Uint64()>>random.IntN(64)), packed.Block(random.Uint32()))
		withAttributes := random.IntN(2) == 0
		for range random.IntN(1 << random.IntN(11)) {
			r := packed.Record{Vehicle: random.Uint64N(700) * 0x9e3779b97f4a7c15, Fields: random.Uint64()}
			if random.IntN(50) > 0 {
				x, y := random.Uint64N(uint64(g.Width)), random.Uint64N(uint64(g.Height))
				r.Fields = r.Fields&^((1<<32-1)<<packed.YShift) | x<<packed.XShift | y<<packed.YShift
			}
			if withAttributes && random.IntN(9) == 0 {
				r.Attributes = reading.Attributes(random.Uint32())
			}
			b = b.Append(r)
		}
		all = append(all, b...)
	}
	return all
}

func TestAnyBatchesAreDecodedExactlyWithEachVehiclesRecordsInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, side := range []int32{1, 3, 8984, 15031, grid.MaxSide - 1, grid.MaxSide} {
		g := &grid.Grid{Width: side, Height: side/2 + 1}
		e, d := newEncoder(g, random.Uint64()), newDecoder(g)
		for range 300 {
			switch random.IntN(30) {
			case 0:
				e.Reset()
			case 1:
				e.Reset()
				d = newDecoder(g)
			}
			given := anyBatches(g, random)
			compressed, order := e.Append(nil, given)
			decoded, err := d.Append(nil, compressed)
			if err != nil || len(decoded) != len(given) {
				t.Fatalf("%d bytes were decoded as %d: %v", len(given), len(decoded), err)
			}
			for len(given) > 0 {
				var want, got packed.Batch
				want, given, _ = packed.CutBatch(given)
				got, decoded, _ = packed.CutBatch(decoded)
				mustBeReordered(t, e, got, want, order[:want.Len()])
				order = order[want.Len():]
			}
		}
	}
}

func mustBeReordered(t *testing.T, e *encoder, got, want packed.Batch, order []uint32) {
	if !bytes.Equal(got[:packed.HeaderSize], want[:packed.HeaderSize]) || len(slices.Compact(slices.Sorted(slices.Values(order)))) != want.Len() {
		t.Fatalf("header % x is decoded as % x, in order %v", want[:packed.HeaderSize], got[:packed.HeaderSize], order)
	}
	last := map[uint64]uint32{}
	for i, from := range order {
		r := got.At(i)
		if r != want.At(int(from)) || e.inCell(r) && from < last[r.Vehicle] {
			t.Fatalf("record %d, %+v, is decoded as record %d, %+v", from, want.At(int(from)), i, r)
		}
		if e.inCell(r) {
			last[r.Vehicle] = from
		}
	}
}

func TestVehiclesThatMoveLittleTakeFewBytes(t *testing.T) {
	g := &grid.Grid{Box: grid.Box{Max: grid.Point{X: 1e5, Y: 1e5}}, Width: 9000, Height: 9000, Cols: 12, Rows: 12}
	e := newEncoder(g, 0)
	const vehicles = 1000
	var compressed []byte
	for second := range reading.Second(2) {
		b := packed.NewBatch(nil, second, 0)
		for _, v := range rand.Perm(vehicles) {
			at := grid.Point{X: int32(90*v) + 1000*int32(second), Y: int32(7 * v)}
			_, _, r := packed.Pack(g, &reading.Reading{Vehicle: uint64(v) * 0x9e3779b97f4a7c15, Time: second.Millis() + int64(v), Position: at, Speed: 1100}, second)
			b = b.Append(r)
		}
		compressed, _ = e.Append(nil, b)
	}
	if len(compressed) > 2*vehicles {
		t.Errorf("%d readings take %d bytes", vehicles, len(compressed))
	}
	if _, err := newDecoder(g).Append(nil, compressed); err == nil || packed.StandsAlone(compressed) {
		t.Error("batches were decoded without their dictionary")
	}
}

func FuzzTheDecoderMakesWholeBatchesOrAnError(f *testing.F) {
	g := &grid.Grid{Width: 15031, Height: 8984}
	random := rand.New(rand.NewPCG(3, 4))
	for range 8 {
		compressed, _ := newEncoder(g, 0).Append(nil, anyBatches(g, random))
		f.Add(compressed)
	}
	f.Fuzz(func(t *testing.T, compressed []byte) {
		d := newDecoder(g)
		rest, err := d.Append(nil, compressed)
		for err == nil && len(rest) > 0 {
			if _, rest, err = packed.CutBatch(rest); err != nil {
				t.Fatal(err)
			}
		}
	})
}
