package coverage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/frames"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestASparseFrameGivesWhatItWouldWithEveryCellListed(t *testing.T) {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.02, 0.02}, CellM: 150, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.02}, {ID: 2, Lat: 0.02}}})
	if err != nil {
		t.Fatal(err)
	}
	territory, random, quick := NewTerritory(c, []city.StationID{0, 1}), rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		footprint := territory.Everything()
		if random.IntN(2) == 0 {
			footprint = territory.Some(0, slices.DeleteFunc(c.CellsOf(0), func(grid.Cell) bool { return random.IntN(3) == 0 }))
		}
		sparse, listed := territory.Open(footprint, nil, 1), territory.Open(footprint, nil, 1)
		for range 3 {
			f := randomFrame(c, random)
			want := offer(listed, &f, f.Shares)
			frames.DropEmpty(&f, func(grid.Cell) bool { return true })
			taken, rest, took := sparse.TakeWhole(&f)
			got := slices.Sorted(slices.Values(append(offer(sparse, &f, rest), notable(&f, taken)...)))
			if !slices.Equal(got, want) || !slices.Equal(slices.Collect(sparse.Gaps), slices.Collect(listed.Gaps)) || sparse.Complete() != listed.Complete() {
				t.Fatalf("it gives the cells %v and not %v, or leaves others missing", got, want)
			}
			if took {
				quick++
			}
		}
	}
	if quick < 200 {
		t.Errorf("only %d frames were taken in one step", quick)
	}
}

// randomFrame has few readings. It may lack some cells, as one that was fetched does, and some slots.
func randomFrame(c *city.City, random *rand.Rand) frame.Frame {
	f := frame.Frame{Group: city.StationID(random.IntN(3)), Second: 1}
	f.Unobserved = random.IntN(8) == 0
	isPartial := random.IntN(3) == 0
	for _, cell := range c.CellsOf(f.Group) {
		s := frame.Share{Cell: cell, Slots: reading.AllSlots}
		if isPartial && random.IntN(20) == 0 {
			s.Slots = []reading.Slots{0, 0xff}[random.IntN(2)]
		}
		if random.IntN(10) == 0 {
			s.Speeds = []reading.Speed{7}
		}
		if s.Slots != 0 {
			f.Shares = append(f.Shares, s)
		}
		if random.IntN(30) == 0 {
			f.Refused = append(f.Refused, frame.Refusal{Cell: cell, Readings: 1})
		}
	}
	return f
}

func offer(c *Coverage, f *frame.Frame, shares []frame.Share) []grid.Cell {
	return notable(f, slices.DeleteFunc(slices.Clone(shares), func(s frame.Share) bool { return c.Take(s.Cell, s.Slots) != Taken }))
}

// notable returns the cells of the shares that change an answer.
func notable(f *frame.Frame, shares []frame.Share) (cells []grid.Cell) {
	for _, s := range shares {
		if len(s.Speeds) > 0 || len(f.RefusedIn(s.Cell)) > 0 || f.Missed() > 0 {
			cells = append(cells, s.Cell)
		}
	}
	return cells
}
