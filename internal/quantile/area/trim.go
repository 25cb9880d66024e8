package area

import "github.com/gridline/gridline/internal/model/grid"

// Trim returns an area that holds the same points of a box, and has few vertices outside it.
//
// A vertex is left out if it lies beyond the same side of the box as both its neighbours. That
// changes the ring only by the triangle of the three, which has no point in the box.
func Trim(a Area, box grid.Box) (trimmed Area) {
	for _, part := range a {
		var rings [][]grid.Point
		for _, ring := range part {
			if overlap(boundsOf(ring...), box) {
				rings = append(rings, trimRing(ring, box))
			}
		}
		if len(rings) > 0 {
			trimmed = append(trimmed, rings)
		}
	}
	return trimmed
}

func trimRing(ring []grid.Point, box grid.Box) (kept []grid.Point) {
	for _, next := range ring {
		for n := len(kept); n >= 2 && !overlap(boundsOf(kept[n-2], kept[n-1], next), box); n-- {
			kept = kept[:n-1]
		}
		kept = append(kept, next)
	}
	return kept
}
