package nodes

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

// Each time that a station falls silent and returns, its groups are handed over twice, and if it was away for --replace-after their frames
// are copied twice too. So one that keeps doing that is left without seats until it has stopped, as routers dampen a route that flaps.

const (
	// A lapse is one time that a station falls silent, and flappingAt is the number of lapses from which it counts as flapping. A
	// lapse that lasts for --replace-after counts twice.
	flappingAt = 4
	// Lapses are forgotten once the station has been heard for quietPeriods times --replace-after, and no sooner than after minQuiet.
	quietPeriods, minQuiet = 10, time.Minute
)

// flaps is a station's record of lapses.
type flaps struct {
	lapses   int
	counted  int // the lapses already counted for the current silence
	heardFor time.Duration
	flapping bool
}

// trackFlaps adds the time since the last tick to the record of every station.
func (r *Registry) trackFlaps(now node.Now, elapsed time.Duration) {
	// room is how many more stations may be called flapping. The others must be able to carry their seats, and if more than a
	// third flap, no station is much safer than another.
	room := min((len(r.ByID)+2)/3, len(r.ByID)-city.GroupSize-1)
	for _, m := range r.ByID {
		if m.flaps.flapping {
			room--
		}
	}
	for _, m := range r.All {
		f := &m.flaps
		switch {
		case r.ByID[m.Station] != m || !m.reported:
		case m.Alive(now):
			f.counted, f.heardFor = 0, f.heardFor+elapsed
			if f.heardFor >= r.quietSpan() {
				*f = flaps{}
			}
		case r.MostAlive: // Otherwise the fault is more likely at the centre.
			weight := 1
			if m.silentFor >= r.replaceAfter {
				weight = 2
			}
			f.lapses, f.counted, f.heardFor = f.lapses+weight-f.counted, weight, 0
			if f.lapses >= flappingAt && !f.flapping && room > 0 {
				f.flapping = true
				room--
			}
		}
	}
}

func (r *Registry) quietSpan() time.Duration { return max(minQuiet, quietPeriods*r.replaceAfter) }
