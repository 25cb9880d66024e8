package main

import (
	"slices"
	"testing"
)

func TestTheIndexHoldsExactlyTheReadingsOfEachArea(t *testing.T) {
	w, err := newWorkload(&Options{Stations: 16, Queries: 200, Seed: 1, CellM: 100})
	if err != nil {
		t.Fatal(err)
	}
	readings := w.model.Readings(nil, 0, 0)
	for i, q := range w.queries {
		c, whole, border := coverOf(&w.grid, q.Area), map[int]int64{}, map[int][]term{}
		for _, tile := range tilesOf(c.inner, []int{0, 1, 3}) {
			for cell := range 1 << (2 * tile.level) {
				whole[tile.number<<(2*tile.level)+cell]++
			}
		}
		for _, term := range c.border {
			border[term.cell] = append(border[term.cell], term)
		}
		for _, r := range readings {
			at, x, y := w.grid.Locate(r.Position)
			cell := morton(w.grid.ColRow(at))
			got := whole[cell] + winding(border[cell], int64(x), int64(y))
			if inside := w.audited[i].Area.Contains(r.Position); !slices.Contains([]int64{0, 1}, got) || inside != (got == 1) {
				t.Fatalf("%s counts %v %d times, though inside is %v", q.ID, r.Position, got, inside)
			}
		}
	}
}

func winding(terms []term, x, y int64) (sum int64) {
	for _, t := range terms {
		if t.holds(x, y) {
			sum += t.sign
		}
	}
	return sum
}
