package merger

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// isUnobserved picks the frames that the stations mark. Every test therefore
// checks the observed fraction too, by whichever path its frames reach a query.
func isUnobserved(group city.StationID, s reading.Second) bool {
	return (int(s-origin)/2+3*int(group))%31 == 7
}

func (w *harness) noteUnobserved(f frame.Frame) {
	if f.Unobserved {
		w.unobserved[f.Second] = append(w.unobserved[f.Second], f.Shares...)
	}
}

// observed works out the observed fraction of a window, cell by cell.
func (w *harness) observed(r *record, end reading.Second) float64 {
	g := &w.view.City.Grid
	if r.weights == nil {
		cover := pane.Compile(g, &r.Query, nil).Cover
		r.weights = make([]float64, g.Cells())
		for cell := range grid.Cell(g.Cells()) {
			if cover.Touches(cell) {
				r.weights[cell] = cover.Weight(cell)
			}
		}
	}
	var area, unobserved float64
	for _, weight := range r.weights {
		area += weight
	}
	for s := end - reading.Second(r.Window); s < end; s++ {
		if s < origin {
			unobserved += area
		}
		for _, share := range w.unobserved[s] {
			unobserved += r.weights[share.Cell] * share.Slots.Fraction()
		}
	}
	if unobserved == 0 {
		return 1
	}
	return 1 - unobserved/(area*float64(r.Window))
}
