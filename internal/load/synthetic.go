package load

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
)

var receptions = sync.Pool{New: func() any { return new([]traffic.Reception) }}

// Synthetic returns the Source of a model's vehicles. It calls surge about a second ahead, and the result may change at
// any time.
func Synthetic(m *traffic.Model, surge func() traffic.Surge) Source {
	return func(s *StationSecond) {
		received := receptions.Get().(*[]traffic.Reception)
		defer receptions.Put(received)
		*received = m.Received((*received)[:0], s.Station, s.Second, surge().Crowd(s.Second))
		s.Readings, s.ReceivedMS = slices.Grow(s.Readings, len(*received)), slices.Grow(s.ReceivedMS, len(*received))
		for i, r := range *received {
			s.Readings = append(s.Readings, r.Reading)
			s.ReceivedMS = append(s.ReceivedMS, uint32(r.Time-s.Second.Millis())+uint32(r.Delay))
			if r.Duplicate {
				s.Duplicates = append(s.Duplicates, int32(i))
			}
		}
	}
}

// A Stadium starts and stops a surge while a load runs. The zero Stadium has none.
type Stadium struct{ surge atomic.Pointer[traffic.Surge] }

// StartSurge sets a surge that begins at from. With 0 seconds it cancels a surge.
func (s *Stadium) StartSurge(from reading.Second, seconds int) {
	s.surge.Store(&traffic.Surge{Start: from, End: from + reading.Second(seconds)})
}

// Surge is the latest surge that was asked for.
func (s *Stadium) Surge() traffic.Surge {
	if surge := s.surge.Load(); surge != nil {
		return *surge
	}
	return traffic.Surge{}
}

// Delayed returns a source in which the readings of some vehicles come late. Each of those has a steady delay of its own, up to the longest.
func Delayed(source Source, longest time.Duration, isDelayed func(reading.Reading) bool) Source {
	return func(s *StationSecond) {
		source(s)
		for i, r := range s.Readings {
			if isDelayed(r) {
				delay, _ := bits.Mul64(r.Vehicle*0x9e3779b97f4a7c15, uint64(longest.Milliseconds()))
				s.ReceivedMS[i] += uint32(delay)
			}
		}
	}
}
