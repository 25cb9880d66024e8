package budget

import (
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// readingWork is about what a reading costs a merger whatever its queries: to receive it, decode it, cache it and add it to the tiles.
	readingWork = 40 * time.Nanosecond
	// A query that crosses a border has a pane on each side, and one of them is sent. Each side pays about this for each byte of it.
	crossingWork = 20 * time.Nanosecond
)

// HomeCosts divides a territory's work among its homes, so that the coordinators can cut territories of equal cost.
//
// A query's work goes to the homes that it touches, in proportion to their readings. Suspended queries count too,
// since more room would help them, but not those that are too expensive for any merger.
func (s *Scheduler) HomeCosts(t *coverage.Territory, queries []*query.State) []wire.HomeCost {
	costs := make([]wire.HomeCost, len(t.Homes()))
	weights := make([]float64, len(costs))
	for i, home := range t.Homes() {
		readings := 0
		for _, cell := range t.CellsOf(home) {
			readings += s.traffic.In(cell, cell)
		}
		costs[i] = wire.HomeCost{Home: home, Work: time.Duration(s.config.WorkScale * float64(readings) * float64(readingWork))}
		weights[i] = float64(1 + readings)
	}
	for _, q := range queries {
		work := q.Account.Work
		if q.Once || work > maxWork {
			continue
		}
		var total float64
		homes := len(q.Parts) - 1
		for i := range q.Footprint.Homes() {
			total += weights[i]
			homes++
		}
		var crossing time.Duration
		if homes > 1 || !q.Owned {
			crossing = time.Duration(s.config.WorkScale * float64(q.Account.PaneBytes) * float64(crossingWork))
		}
		for i := range q.Footprint.Homes() {
			costs[i].Work += time.Duration(float64(work) * weights[i] / total)
			costs[i].Crossing += crossing
		}
	}
	return costs
}
