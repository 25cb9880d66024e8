package sim_test

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// lastAnswerAfter has a station given each second's readings for two minutes, and returns the answer about all of those.
// Late ones come in batches of half a minute, each in three parts that arrive in different seconds.
func (c *cluster) lastAnswerAfter(late bool, classes []string, at func(second int, millis int64) []reading.Reading, give func(*machine, node.Now, []reading.Reading)) api.Answer {
	const seconds = 120
	c.changeCity(func(f *city.File) { f.LateS = 60 })
	c.settle()
	c.observeOnlyViews()
	c.subscribe()
	q := c.create(api.Query{Area: everywhere, Measures: api.Measures{Classes: classes}, Quantiles: []float64{0.5}, WindowS: 180, RefreshS: 10, PatienceS: new(5.0)}, 0)
	c.Run(2 * s)
	var held [3][]reading.Reading
	for second := range seconds + len(held) {
		if second < seconds {
			for i, r := range at(second, c.Millis()) {
				held[i%len(held)] = append(held[i%len(held)], r)
			}
		}
		for part := range held {
			if station, readings := c.firstMembers()[part], held[part]; len(readings) > 0 && (!late || second%30 == part) {
				station.Do(func(now node.Now) { give(station, now, readings) })
				held[part] = nil
			}
		}
		c.Run(s)
	}
	c.Run(15 * s)
	for _, sub := range c.subscribers {
		if got := sub.got[q]; len(got) > 0 {
			return got[len(got)-1]
		}
	}
	c.violation("there is no answer")
	return api.Answer{}
}

func offerAll(to *machine, now node.Now, readings []reading.Reading) {
	to.station.Offer(now, readings, func([]reading.Status) {})
}

func TestOneVehicleMakesNoStandstillHoweverItsReadingsArrive(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]struct {
		vehicles, perSecond, standS int
		passed, standstill          bool
	}{
		"one stop, at ten reports a second": {vehicles: 1, perSecond: 10, standS: 40},
		"a parked car that others pass":     {vehicles: 1, perSecond: 1, standS: 120, passed: true},
		"one car in gridlock":               {vehicles: 1, perSecond: 10, standS: 120, standstill: true},
		"ten cars' stop":                    {vehicles: 10, perSecond: 1, standS: 40, standstill: true},
	} {
		for _, late := range []bool{false, true} {
			checkSeeds(t, 1, func(c *cluster) {
				var sent uint64
				a := c.lastAnswerAfter(late, nil, func(second int, millis int64) (readings []reading.Reading) {
					for i := 0; second < k.standS && i < k.vehicles*k.perSecond; i++ {
						readings = append(readings, reading.Reading{Vehicle: uint64(i % k.vehicles), Time: millis - int64(i), Position: c.pointIn(0)})
					}
					if k.passed && second%20 == 0 {
						readings = append(readings, reading.Reading{Vehicle: uint64(100 + second), Time: millis, Position: c.pointIn(0), Speed: 1300})
					}
					sent += uint64(len(readings))
					return readings
				}, offerAll)
				if a.Count != sent || !a.ReadingsStand() || a.Standstill() != k.standstill {
					c.violation("%s, late: %v, gives %d of %d readings, and a standstill: %v", name, late, a.Count, sent, a.Standstill())
				}
			}, nil)
		}
	}
}

func TestOneFeedThatIsShedDoesNotHideAmongTheOthers(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		checkSeeds(t, 1, func(c *cluster) {
			const shedVehicle = 0
			a := c.lastAnswerAfter(late, []string{"bus"}, func(second int, millis int64) (readings []reading.Reading) {
				for vehicle := range uint64(50) {
					r := reading.Reading{Vehicle: vehicle, Time: millis, Position: c.pointIn(0), Speed: 1300, Attributes: reading.AttributesOf(reading.NoHeading, reading.Car)}
					if vehicle < 4 {
						r.Attributes = reading.AttributesOf(reading.NoHeading, reading.Bus)
					}
					readings = append(readings, r)
				}
				return readings
			}, func(to *machine, now node.Now, readings []reading.Reading) {
				isShed := func(r reading.Reading) bool { return r.Vehicle == shedVehicle }
				to.station.Shed(now, slices.DeleteFunc(slices.Clone(readings), func(r reading.Reading) bool { return !isShed(r) }))
				offerAll(to, now, slices.DeleteFunc(slices.Clone(readings), isShed))
			})
			if a.Count != 360 || a.Observed > 0.75 || !slices.Contains(a.Doubt, api.DoubtUnobserved) {
				c.violation("a quarter of the buses' 480 readings were shed, late: %v, and the answer has %d, observed %v and the doubt %v", late, a.Count, a.Observed, a.Doubt)
			}
		}, nil)
	}
}
