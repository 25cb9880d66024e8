package load

import (
	"math/bits"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// Lateness measures the readings of a source that were refused for their age, in order to propose a grace for them.
type Lateness struct {
	// LateAgeMS is the age of the oldest when it was sent. Those that no grace could save are left out.
	LateAgeMS int64 `json:"late_age_ms,omitempty"`
}

// Note takes a reading's status, and its age when it was sent.
func (l *Lateness) Note(status reading.Status, ageMS int64) {
	if (status == reading.Late || status == reading.Expired) && ageMS <= schedule.MaxDelay.Millis() {
		l.LateAgeMS = max(l.LateAgeMS, ageMS)
	}
}

// Merge adds another measurement.
func (l *Lateness) Merge(other Lateness) { l.LateAgeMS = max(l.LateAgeMS, other.LateAgeMS) }

// usualGraces are far apart, since a city has room for only a few, and none can be removed.
var usualGraces = [schedule.MaxLater]time.Duration{5 * time.Second, 30 * time.Second, 2 * time.Minute, 10 * time.Minute, time.Hour, 6 * time.Hour}

// FittingGrace returns a grace that would have saved them all, with a quarter to spare. It reports false if none was too
// old for a last grace of the given length: such readings were held up after they were sent, or are from before that grace began.
func (l Lateness) FittingGrace(last time.Duration) (grace time.Duration, ok bool) {
	age := time.Duration(l.LateAgeMS) * time.Millisecond
	for _, grace = range usualGraces {
		if grace >= age+age/4 {
			break
		}
	}
	return grace, age > last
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
