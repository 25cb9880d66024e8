package router

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Admission control counts every copy as demand, and relies on the rest of that being taken.
func TestDelayedReadingsThatWereShedAreTakenInTheSameShareWhenResent(t *testing.T) {
	now := node.Now{Wall: 1_800_000_001_300}
	r, c := newSpareRouter(t, now)
	file := c.File
	file.LaterGracesMS = []int{60_500}
	var err error
	if r.View.City, err = city.New(file); err != nil {
		t.Fatal(err)
	}
	unsaved := make([]reading.Reading, 2000)
	for i := range unsaved {
		unsaved[i] = reading.Reading{Vehicle: uint64(i), Time: now.Wall - 3000, Position: c.Grid.Bounds(c.CellsOf(0)[0]).Min}
	}
	for range 5 {
		var shed []reading.Reading
		for _, in := range unsaved {
			before := r.Counts.NotAdmitted
			r.Offer(now, []reading.Reading{in}, wire.Shedding{Delayed: reading.Whole / 4 * 3}, func([]reading.Status) {})
			if r.Counts.NotAdmitted > before {
				shed = append(shed, in)
			}
		}
		if share := float64(len(shed)) / float64(len(unsaved)); share < 0.7 || share > 0.8 {
			t.Fatalf("%d of %d were shed, want three quarters", len(shed), len(unsaved))
		}
		unsaved, now = shed, node.Now{Wall: now.Wall + 1000, Mono: now.Mono + time.Second}
	}
}
