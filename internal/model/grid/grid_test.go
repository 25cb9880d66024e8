package grid

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestEveryPointIsWithinTheBoundsOfItsCell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		corner := Point{rapid.Int32Range(-1.8e9, 1.7e9).Draw(t, "west"), rapid.Int32Range(-9e8, 8e8).Draw(t, "south")}
		box := Box{corner, Point{corner.X + rapid.Int32Range(1, 1e7).Draw(t, "width"), corner.Y + rapid.Int32Range(1, 1e7).Draw(t, "height")}}
		g, err := New(box, rapid.Float64Range(100, 5000).Draw(t, "side"))
		if err != nil {
			t.Fatal(err)
		}
		p := Point{rapid.Int32Range(box.Min.X, box.Max.X).Draw(t, "x"), rapid.Int32Range(box.Min.Y, box.Max.Y).Draw(t, "y")}
		cell, x, y := g.Locate(p)
		bounds := g.Bounds(cell)
		if int(cell) >= g.Cells() || !bounds.Contains(p) || (Point{bounds.Min.X + int32(x), bounds.Min.Y + int32(y)}) != p {
			t.Fatalf("%v is at %d,%d in cell %d, which is %v", p, x, y, cell, bounds)
		}
	})
}

func TestPointsOffTheGlobeAreRefused(t *testing.T) {
	for _, p := range [][2]float64{{180.1, 0}, {0, -90.1}, {math.NaN(), 0}, {0, math.Inf(1)}} {
		if _, ok := PointAt(p[0], p[1]); ok {
			t.Errorf("%v was accepted", p)
		}
	}
}
