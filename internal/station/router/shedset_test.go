package router

import (
	"testing"
	"time"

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
			shedAgain := r.Offer(now, readings, asked.own, func([]reading.Status) {}).ShedAgain
			demand += len(readings) - shedAgain
		}
		if told := int(r.queueFor(0).shed[0].Readings); demand != len(readings) || told != len(readings) {
			t.Errorf("%d readings shed %s count as %d, and as %d for the leader", len(readings), name, demand, told)
		}
	}
}

func TestTheReadingsThatAreShedInAFloodAreCountedButNotRemembered(t *testing.T) {
	const usual, flood = 5000, 50_000
	now := node.Now{Wall: 1_800_000_001_300}
	r, c := newSpareRouter(t, now)
	r.SetIntake(usual)
	shed := func(count int) (shedAgain int) {
		readings := make([]reading.Reading, count)
		for i := range readings {
			readings[i] = reading.Reading{Vehicle: uint64(i), Time: now.Wall, Position: c.Grid.Bounds(c.CellsOf(0)[0]).Min}
		}
		shedAgain = r.Offer(now, readings, wire.Shedding{Vehicles: reading.Whole}, func([]reading.Status) {}).ShedAgain
		return shedAgain
	}
	remembered := 0
	for second := range floodSeconds {
		shed(flood)
		remembered += len(r.shedLive.hashes[reading.SecondOf(now.Wall)])
		if told := r.queueFor(0).shed[second].Readings; told != flood {
			t.Errorf("the leader is told of %d of %d", told, flood)
		}
		now.Wall, now.Mono = now.Wall+1000, now.Mono+time.Second
	}
	if remembered > 2*usual {
		t.Errorf("it has remembered %d readings", remembered)
	}
	shed(usual)
	if shed(usual) != usual {
		t.Error("after the flood, copies still count")
	}
}
