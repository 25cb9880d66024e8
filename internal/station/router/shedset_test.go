package router

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAReadingThatIsShedAgainAndAgainIsCountedOnce(t *testing.T) {
	now := node.Now{Wall: 1_800_000_001_300}
	half := wire.Shedding{Vehicles: reading.Whole / 2}
	for name, asked := range map[string]struct{ own, leaders wire.Shedding }{"by the station": {own: half}, "for the leader": {leaders: half}} {
		r, c := newSpareRouter(t, now)
		r.SetLeader(now, 0, "station-0")
		r.noteShedding(now, "station-0", asked.leaders)
		var readings []reading.Reading
		for vehicle := range uint64(100) {
			if half.Vehicles.Includes(vehicle) {
				readings = append(readings, reading.Reading{Vehicle: vehicle, Time: now.Wall, Position: c.Grid.Bounds(c.CellsOf(0)[0]).Min})
			}
		}
		demand := 0
		for range 20 {
			_, shedAgain := r.Offer(now, readings, asked.own, func([]reading.Status) {})
			demand += len(readings) - shedAgain
		}
		if told := int(r.queueFor(0).shed[0].Readings); demand != len(readings) || told != len(readings) {
			t.Errorf("%d readings shed %s count as %d, and as %d for the leader", len(readings), name, demand, told)
		}
	}
}
