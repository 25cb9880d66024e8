package budget

import (
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A cell has surged when its readings have doubled, and risen by this many, since all queries were last counted.
const surgeReadings = 500

// A trafficMeter keeps the number of readings in each cell's newest second.
type trafficMeter []cellTraffic

type cellTraffic struct {
	second   reading.Second
	slots    reading.Slots // that have been counted of that second
	readings int32
	baseline int32 // the readings at the last surge, or the fewest since
}

func (m trafficMeter) observe(f *form.Frame) {
	for s, summary := range f.Summaries {
		if int(s.Cell) >= len(m) {
			continue
		}
		c := &m[s.Cell]
		if f.Second != c.second {
			*c = cellTraffic{second: f.Second, baseline: c.baseline}
		}
		if c.slots&s.Slots == 0 {
			c.slots |= s.Slots
			c.readings += int32(len(s.Speeds)) + int32(summary.Count)
		}
	}
}

// snapshot returns the traffic, and whether it has risen so steeply somewhere that every query must be counted again.
func (m trafficMeter) snapshot() (t pane.Traffic, surged bool) {
	for i := range m {
		surged = surged || m[i].readings > 2*m[i].baseline+surgeReadings
	}
	return pane.NewTraffic(len(m), func(cell grid.Cell) int {
		c := &m[cell]
		if surged || c.readings < c.baseline {
			c.baseline = c.readings
		}
		return int(c.readings)
	}), surged
}
