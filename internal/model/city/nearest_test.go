package city

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
)

// latticeCity has many ties: its stations are on a coarse lattice, and some share a place.
func latticeCity(t *testing.T, stations int) *City {
	random := rand.New(rand.NewPCG(1, 2))
	f := File{BBox: []float64{-0.1, 50, 0.1, 50.1}}
	for id := range StationID(stations) {
		f.Stations = append(f.Stations, Station{ID: id, Lon: -0.095 + 0.01*float64(random.IntN(20)), Lat: 50.005 + 0.01*float64(random.IntN(10))})
	}
	c, err := New(f)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTheSearchFindsWhatComparingEveryStationDoes(t *testing.T) {
	c := latticeCity(t, 100)
	for cell := range grid.Cell(c.Grid.Cells()) {
		var all []candidate
		for i := range c.Stations {
			all = append(all, candidate{c.homes.distance(i, c.Grid.Bounds(cell)), int32(i)})
		}
		slices.SortFunc(all, candidate.compare)
		if got := c.homes.closest(c.Grid.Bounds(cell), make([]candidate, 0, 5)); !slices.Equal(got, all[:5]) || c.Shard(cell) != StationID(all[0].index) {
			t.Fatalf("cell %d: home %d and %v, want %v", cell, c.Shard(cell), got, all[:5])
		}
	}
}
