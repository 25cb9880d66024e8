package compression

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// frames returns each group's frame of one second, and how many readings they hold.
func (w *workload) frames(second reading.Second) (frames [][]byte, readings int) {
	for _, log := range w.logs {
		cells := map[grid.Cell][]packed.Record{}
		for rest := slices.Concat(log[:]...); len(rest) > 0; {
			var b packed.Batch
			b, rest, _ = packed.CutBatch(rest)
			for i := 0; i < b.Len() && b.Second() == second; i++ {
				cell := b.At(i).Cell(w.grid(), b.Block())
				cells[cell] = append(cells[cell], b.At(i))
				readings++
			}
		}
		var f frame.Frame
		for _, cell := range slices.Sorted(maps.Keys(cells)) {
			f.Shares = append(f.Shares, shareOf(cell, cells[cell]))
		}
		frames = append(frames, f.Encode())
	}
	return frames, readings
}

func shareOf(cell grid.Cell, records []packed.Record) frame.Share {
	s := frame.Share{Cell: cell, Slots: reading.AllSlots}
	slices.SortStableFunc(records, func(a, b packed.Record) int { return cmp.Compare(a.Speed(), b.Speed()) })
	for _, r := range records {
		s.Speeds = append(s.Speeds, r.Speed())
		s.X, s.Y = append(s.X, uint16(r.Fields>>packed.XShift)), append(s.Y, uint16(r.Fields>>packed.YShift))
		if records[0].Attributes != 0 {
			s.Attributes = append(s.Attributes, r.Attributes)
		}
	}
	return s
}

func withBitPacking(*grid.Grid) codec {
	return codec{
		func(dst, b []byte, _ int) []byte { return must(frame.Compress(dst, b)) },
		func(dst, b []byte) []byte { return must(frame.Decompress(dst, b)) },
	}
}

func BenchmarkFrames(b *testing.B) {
	for _, w := range workloads[:3] {
		for _, d := range []design{{"zstd", withZstd}, {"bit-packing", withBitPacking}} {
			b.Run(w.name+"/"+d.name, func(b *testing.B) {
				frames, readings := w.get().frames(first + 5)
				c := d.new(nil)
				var encoding, decoding time.Duration
				var compressed [stations][]byte
				var decoded []byte
				size := 0
				for b.Loop() {
					start := cpuTime()
					for g, f := range frames {
						compressed[g] = c.encode(compressed[g][:0], f, 0)
						size += len(compressed[g])
					}
					middle := cpuTime()
					for _, f := range compressed {
						decoded = c.decode(decoded[:0], f)
					}
					encoding += middle - start
					decoding += cpuTime() - middle
				}
				report(b, readings, size, encoding, decoding)
			})
		}
	}
}
