package packed

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// anyBatches draws batches of vehicles that recur, with any bits at all in some of their records.
func anyBatches(g *grid.Grid, random *rand.Rand) (all []byte) {
	for range random.IntN(4) {
		b := NewBatch(nil, reading.Second(random.Uint64()>>random.IntN(64)), Block(random.Uint32()))
		withAttributes := random.IntN(2) == 0
		for range random.IntN(1 << random.IntN(11)) {
			r := Record{Vehicle: random.Uint64N(700) * 0x9e3779b97f4a7c15, Fields: random.Uint64()}
			if random.IntN(50) > 0 {
				x, y := random.Uint64N(uint64(g.Width)), random.Uint64N(uint64(g.Height))
				r.Fields = r.Fields&^((1<<32-1)<<YShift) | x<<XShift | y<<YShift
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
		e, d := NewEncoder(g, random.Uint64()), NewDecoder(g)
		for range 300 {
			switch random.IntN(30) {
			case 0:
				e.Reset()
			case 1:
				e.Reset()
				d = NewDecoder(g)
			}
			given := anyBatches(g, random)
			compressed, order := e.Append(nil, given)
			decoded, err := d.Append(nil, compressed)
			if err != nil || len(decoded) != len(given) {
				t.Fatalf("%d bytes were decoded as %d: %v", len(given), len(decoded), err)
			}
			for len(given) > 0 {
				var want, got Batch
				want, given, _ = CutBatch(given)
				got, decoded, _ = CutBatch(decoded)
				mustBeReordered(t, e, got, want, order[:want.Len()])
				order = order[want.Len():]
			}
		}
	}
}

func mustBeReordered(t *testing.T, e *Encoder, got, want Batch, order []uint32) {
	if !bytes.Equal(got[:headerSize], want[:headerSize]) || len(slices.Compact(slices.Sorted(slices.Values(order)))) != want.Len() {
		t.Fatalf("header % x is decoded as % x, in order %v", want[:headerSize], got[:headerSize], order)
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
	e := NewEncoder(g, 0)
	const vehicles = 1000
	var compressed []byte
	for second := range reading.Second(2) {
		b := NewBatch(nil, second, 0)
		for _, v := range rand.Perm(vehicles) {
			at := grid.Point{X: int32(90*v) + 1000*int32(second), Y: int32(7 * v)}
			_, _, r := Pack(g, &reading.Reading{Vehicle: uint64(v) * 0x9e3779b97f4a7c15, Time: second.Millis() + int64(v), Position: at, Speed: 1100}, second)
			b = b.Append(r)
		}
		compressed, _ = e.Append(nil, b)
	}
	if len(compressed) > 2*vehicles {
		t.Errorf("%d readings take %d bytes", vehicles, len(compressed))
	}
	if _, err := NewDecoder(g).Append(nil, compressed); err == nil || StandsAlone(compressed) {
		t.Error("batches were decoded without their dictionary")
	}
}

func FuzzTheDecoderMakesWholeBatchesOrAnError(f *testing.F) {
	g := &grid.Grid{Width: 15031, Height: 8984}
	random := rand.New(rand.NewPCG(3, 4))
	for range 8 {
		compressed, _ := NewEncoder(g, 0).Append(nil, anyBatches(g, random))
		f.Add(compressed)
	}
	f.Fuzz(func(t *testing.T, compressed []byte) {
		d := NewDecoder(g)
		rest, err := d.Append(nil, compressed)
		for err == nil && len(rest) > 0 {
			if _, rest, err = CutBatch(rest); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestPackAgreesWithTheGrid(t *testing.T) {
	g, _ := grid.New(grid.Box{Min: grid.Point{X: -5e6, Y: -3e6}, Max: grid.Point{X: 4e6, Y: 2e6}}, 700)
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		r := reading.Reading{Position: grid.Point{X: random.Int32N(9e6+1) - 5e6, Y: random.Int32N(5e6+1) - 3e6}}
		want, x, y := g.Locate(r.Position)
		cell, block, record := Pack(&g, &r, 0)
		wantBlock, place := PlaceOf(&g, want)
		if cell != want || record.Cell(&g, block) != want || block != wantBlock || record.Place() != place ||
			uint16(record.Fields>>XShift) != x || uint16(record.Fields>>YShift) != y {
			t.Fatalf("%+v is packed as cell %d, block %d, %x", r.Position, cell, block, record.Fields)
		}
	}
}
