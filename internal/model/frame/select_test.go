package frame

import (
	"bytes"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

func FuzzSelectAgreesWithDecodingAndFiltering(f *testing.F) {
	seed := Frame{Group: 3, Second: 9, Transfers: []Transfer{{2, 1, 5}, {7, 2, 6}}}
	seed.Whole = Spans{{First: 1, Last: 3}, {First: 5, Last: 40}}
	seed.Refused = []Refusal{{Cell: 0, Readings: 1}, {Cell: 3, Readings: 2}, {Cell: 3, Class: reading.Bus, Readings: 3, Saved: 1}, {Cell: 8, Readings: 4}}
	for cell := range grid.Cell(9) {
		n := int(cell) % 4
		seed.Shares = append(seed.Shares, Share{cell, 4, make([]reading.Speed, n), slices.Repeat([]uint16{uint16(cell)}, n), make([]uint16, n), make([]reading.Attributes, n%2*n), slices.Repeat([]reading.Tag{550}, n/2*n), nil})
		if n > 0 {
			delayed := seed.Shares[cell]
			delayed.Ages = slices.Repeat([]uint16{uint16(cell)}, n)
			seed.Delayed = append(seed.Delayed, delayed)
		}
	}
	f.Add(seed.Encode(), uint8(1), uint8(2), uint8(2))
	f.Add(seed.Encode(), uint8(20), uint8(0), uint8(0))
	f.Fuzz(func(t *testing.T, b []byte, first, length, gap uint8) {
		a := grid.CellRange{First: grid.Cell(first), Last: grid.Cell(first) + grid.Cell(length)}
		next := a.Last + 1 + grid.Cell(gap)
		SelectCompressed(nil, b, []grid.CellRange{a}, BothSections)
		got := Select(nil, b, []grid.CellRange{a, {First: next, Last: next}})
		want, err := Decode(b)
		byCell := func(s, t Share) int { return int(s.Cell) - int(t.Cell) }
		inOrder := slices.IsSortedFunc(want.Refused, Refusal.Compare) && slices.IsSortedFunc(want.Shares, byCell) && slices.IsSortedFunc(want.Delayed, byCell) &&
			slices.IsSortedFunc(want.Transfers, func(l, m Transfer) int { return int(l.Cell) - int(m.Cell) })
		if err != nil || !inOrder {
			return
		}
		unwanted := func(c grid.Cell) bool { return (c < a.First || c > a.Last) && c != next }
		want.Shares = slices.DeleteFunc(want.Shares, func(s Share) bool { return unwanted(s.Cell) })
		want.Delayed = slices.DeleteFunc(want.Delayed, func(s Share) bool { return unwanted(s.Cell) })
		whole := want.Whole
		want.Whole = nil
		for _, span := range []grid.CellRange{a, {First: next, Last: next}} {
			var common Spans
			for cell := range (Spans{span}).All {
				if i := whole.from(cell); whole.Has(cell) && len(common) > 0 && cell == whole[i].First {
					common = append(common, grid.CellRange{First: cell, Last: cell})
				} else if whole.Has(cell) {
					common = common.With(cell)
				}
			}
			want.Whole = append(want.Whole, common...)
		}
		want.Transfers = slices.DeleteFunc(want.Transfers, func(l Transfer) bool { return unwanted(l.Cell) })
		want.Refused = slices.DeleteFunc(want.Refused, func(r Refusal) bool { return unwanted(r.Cell) })
		aliased := ReopenCells(b, Spans{a, {First: next, Last: next}})
		if !bytes.Equal(got, want.Encode()) || !bytes.Equal(got, aliased.Encode()) {
			t.Fatalf("got % x, want %+v", got, want)
		}
		compressed, _ := Compress(nil, b)
		for _, sections := range []Sections{BothSections, PunctualSection, DelayedSection} {
			part := want
			if sections&PunctualSection == 0 {
				part.Shares = nil
			}
			if sections&DelayedSection == 0 {
				part.Delayed = nil
			}
			selected, punctual, delayed := SelectCompressed(nil, compressed, []grid.CellRange{a, {First: next, Last: next}}, sections)
			if got, err := Decompress(nil, selected); err != nil || !bytes.Equal(got, part.Encode()) || punctual != readingsOf(part.Shares) || delayed != readingsOf(part.Delayed) {
				t.Fatalf("sections %d of the compressed frame are % x (%v), want %+v", sections, got, err, part)
			}
		}
	})
}

func readingsOf(shares []Share) (n int) {
	for _, s := range shares {
		n += len(s.Speeds)
	}
	return n
}
