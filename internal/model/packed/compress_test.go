package packed

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// anyBatches draws batches of vehicles and readings that recur, with any bits at all in some of their records.
func anyBatches(g *grid.Grid, random *rand.Rand, second reading.Second) (all []Batch) {
	vehicles, wild := uint64(1)<<random.IntN(16), random.IntN(4) == 0
	for range 1 + random.IntN(4) {
		b := NewBatch(nil, second, Block(random.Uint32N(3)<<30))
		withAttributes := random.IntN(2) == 0
		for range random.IntN(1 << min(random.IntN(17), random.IntN(17))) {
			r := Record{Vehicle: random.Uint64N(vehicles)}
			if r.Vehicle%3 != 0 {
				r.Vehicle *= 0x9e3779b97f4a7c15
			}
			draw := rand.NewPCG(r.Vehicle, random.Uint64N(r.Vehicle%16+1)).Uint64()
			r.Fields = draw ^ random.Uint64N(2)*(draw&speedMask)
			if !wild || draw%50 > 0 {
				x, y := draw>>XShift%uint64(g.Width), draw>>YShift%uint64(g.Height)
				r.Fields = r.Fields&^((1<<32-1)<<YShift) | x<<XShift | y<<YShift
			}
			if withAttributes && random.IntN(9) == 0 {
				r.Attributes = reading.Attributes(random.Uint32())
			}
			if len(all)%2 == 1 && draw%3 == 0 {
				r.Tag = reading.Tag(draw >> (draw % 64))
			}
			b = b.Append(r)
		}
		all = append(all, b)
	}
	return all
}

// firstCopies has the first copy of each reading of a second.
type firstCopies map[[3]uint64]Record

func identity(b Block, r Record) [3]uint64 {
	return [...]uint64{uint64(b), r.Vehicle, r.Fields >> SpeedBits}
}

func (c firstCopies) has(b Block, r Record) bool {
	_, ok := c[identity(b, r)]
	return ok
}

func (c firstCopies) add(batches []byte) (repeats int) {
	for b, rest, err := CutBatch(batches); err == nil; b, rest, err = CutBatch(rest) {
		for r := range b.All() {
			if c.has(b.Block(), r) {
				repeats++
			} else {
				c[identity(b.Block(), r)] = r
			}
		}
	}
	return repeats
}

func encode(e *Encoder, before firstCopies, batches ...Batch) ([]byte, []Decoded) {
	return e.Append(nil, make([]byte, DecodedSize(batches)), batches, before.has)
}

func TestTheFirstCopyOfAnyRecordIsDecodedExactlyAndNoRepeatIsCalledDistinct(t *testing.T) {
	random, distinct := rand.New(rand.NewPCG(1, 2)), 0
	for _, side := range []int32{1, 3, 8984, 15031, grid.MaxSide - 1, grid.MaxSide} {
		g := &grid.Grid{Width: side, Height: side/2 + 1}
		e, d := NewEncoder(g), NewDecoder(g)
		second, want, got := reading.Second(0), firstCopies{}, firstCopies{}
		for range 300 {
			if draw := random.IntN(30); draw < 10 {
				second, want, got = second+1<<random.IntN(10), firstCopies{}, firstCopies{}
				if draw < 2 {
					e.Reset()
				}
				if draw == 0 {
					d = NewDecoder(g)
				}
			}
			given := anyBatches(g, random, second)
			want.add(slices.Concat(given...))
			compressed, blocks := encode(e, got, given...)
			var promised []byte
			for _, block := range blocks {
				promised = append(promised, block.Batches...)
				if got.add(block.Batches) > 0 && block.Distinct {
					t.Fatal("a block with repeats is called distinct")
				} else if block.Distinct {
					distinct++
				}
			}
			decoded, err := d.Append(nil, compressed, second, len(promised))
			if err != nil || !bytes.Equal(decoded, promised) || !maps.Equal(got, want) {
				t.Fatalf("%d readings in %d bytes were decoded as %d in %d: %v", len(want), len(promised), len(got), len(decoded), err)
			}
			for b, rest, err := CutBatch(decoded); err == nil; b, rest, err = CutBatch(rest) {
				if !slices.IsSortedFunc(slices.Collect(b.All()), func(a, b Record) int { return cmp.Compare(a.Vehicle, b.Vehicle) }) {
					t.Fatal("a batch is not in order of vehicle")
				}
			}
		}
	}
	if distinct < 1000 {
		t.Errorf("only %d blocks were called distinct", distinct)
	}
}

func TestVehiclesThatMoveLittleTakeFewBytes(t *testing.T) {
	g := &grid.Grid{Box: grid.Box{Max: grid.Point{X: 1e5, Y: 1e5}}, Width: 9000, Height: 9000, Cols: 12, Rows: 12}
	e := NewEncoder(g)
	const vehicles = 1000
	var compressed []byte
	for second := range reading.Second(2) {
		b := NewBatch(nil, second, 0)
		for _, v := range rand.Perm(vehicles) {
			at := grid.Point{X: int32(90*v) + 1000*int32(second), Y: int32(7 * v)}
			_, _, r := Pack(g, &reading.Reading{Vehicle: uint64(v) * 0x9e3779b97f4a7c15, Time: second.Millis() + int64(v), Position: at, Speed: 1100}, second)
			b = b.Append(r)
		}
		compressed, _ = encode(e, nil, b)
	}
	if len(compressed) > 2*vehicles {
		t.Errorf("%d readings take %d bytes", vehicles, len(compressed))
	}
	if _, err := NewDecoder(g).Append(nil, compressed, 1, 1<<20); err == nil || StandsAlone(compressed) {
		t.Error("batches were decoded without their dictionary")
	}
}

func FuzzTheDecoderMakesWholeBatchesOrAnError(f *testing.F) {
	g := &grid.Grid{Width: 15031, Height: 8984}
	random := rand.New(rand.NewPCG(3, 4))
	for range 8 {
		e := NewEncoder(g)
		first, _ := encode(e, nil, anyBatches(g, random, 0)...)
		next, _ := encode(e, nil, anyBatches(g, random, 1)...)
		f.Add(append(first, next[1:]...))
	}
	f.Fuzz(func(t *testing.T, compressed []byte) {
		d := NewDecoder(g)
		rest, err := d.Append(nil, compressed, 0, 1<<22)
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

func TestEveryDelayedRecordIsDecodedWithItsAge(t *testing.T) {
	type aged struct {
		Block
		Record
		second reading.Second
	}
	count := func(counts map[aged]int, batches []byte, by int) {
		for b, rest, err := CutBatch(batches); err == nil; b, rest, err = CutBatch(rest) {
			for r, age := range b.Aged() {
				key := aged{b.Block(), r, b.Second() - reading.Second(age)}
				counts[key] += by
				if counts[key] == 0 {
					delete(counts, key)
				}
			}
		}
	}
	random, g := rand.New(rand.NewPCG(1, 2)), &grid.Grid{Width: 8984, Height: 15031}
	e, d, second := NewEncoder(g), NewDecoder(g), reading.Second(100_000)
	for range 600 {
		second += reading.Second(random.IntN(2))
		if random.IntN(20) == 0 {
			second++
			e.Reset()
		}
		var given []Batch
		for _, punctual := range anyBatches(g, random, second) {
			b, filler := NewDelayedBatch(nil, second, punctual.Block()), NewDelayedBatch(nil, second, punctual.Block()).Fill()
			for r := range punctual.All() {
				age := reading.Second(1 + random.IntN(1<<random.IntN(15)))
				b = b.AppendOf(second-age, r)
				filler.Add(r, age)
			}
			if !bytes.Equal(b, filler.Batch()) || !slices.Equal(slices.Collect(b.All()), slices.Collect(punctual.All())) {
				t.Fatal("a batch does not have the records that it was given")
			}
			given = append(given, b)
		}
		difference := map[aged]int{}
		count(difference, slices.Concat(given...), 1)
		compressed, blocks := encode(e, nil, given...)
		var promised []byte
		for _, block := range blocks {
			promised = append(promised, block.Batches...)
		}
		decoded, err := d.Append(nil, compressed, second, len(promised))
		count(difference, decoded, -1)
		if err != nil || !bytes.Equal(decoded, promised) || len(difference) > 0 {
			t.Fatalf("%d records differ, in %d bytes for %d: %v", len(difference), len(decoded), len(promised), err)
		}
	}
}

func TestAVehicleThatSendsHalfAMinuteAtOnceIsNamedOnce(t *testing.T) {
	b := NewDelayedBatch(nil, 1000, 0)
	for vehicle := range uint64(100) {
		for i := range uint64(30) {
			b = b.AppendOf(reading.Second(960+i), Record{Vehicle: vehicle * 0x9e3779b97f4a7c15, Fields: (vehicle+200*i)<<XShift | 1000 + i%7})
		}
	}
	if compressed, _ := encode(NewEncoder(&grid.Grid{Width: 8984, Height: 8984}), nil, b); len(compressed) > 5*b.Len() {
		t.Errorf("%d readings take %d bytes", b.Len(), len(compressed))
	}
}
