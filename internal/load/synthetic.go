package load

import (
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
)

var reports = sync.Pool{New: func() any { return new([]traffic.Reception) }}

// Synthetic is the source of a model's vehicles. Surge is asked about a second ahead, and may change its mind at any time.
func Synthetic(m *traffic.Model, surge func() traffic.Surge) Source {
	return func(lot *StationSecond) {
		heard := reports.Get().(*[]traffic.Reception)
		defer reports.Put(heard)
		*heard = m.Received((*heard)[:0], lot.Station, lot.Second, surge().Crowd(lot.Second))
		for i, r := range *heard {
			lot.Readings = append(lot.Readings, r.Reading)
			lot.ReceivedMS = append(lot.ReceivedMS, uint16(r.Time-lot.Second.Millis())+uint16(r.Delay))
			if r.Duplicate {
				lot.Duplicates = append(lot.Duplicates, int32(i))
			}
		}
	}
}

// A Stadium is the switch of a surge, for use while a load runs. The zero Stadium is quiet.
type Stadium struct{ surge atomic.Pointer[traffic.Surge] }

// StartSurge sends the crowd out from a second on. With 0 seconds it calls a surge off.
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
