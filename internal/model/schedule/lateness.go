package schedule

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

// Lateness measures the readings of a source that were refused for their age, in order to propose a grace for them.
type Lateness struct {
	// LateAgeMS is the age of the oldest when it was sent. Those that no grace could save are left out.
	LateAgeMS int64 `json:"late_age_ms,omitempty"`
}

// Note takes a reading's status, and its age when it was sent.
func (l *Lateness) Note(status reading.Status, ageMS int64) {
	if (status == reading.Late || status == reading.Expired) && ageMS <= MaxDelay.Millis() {
		l.LateAgeMS = max(l.LateAgeMS, ageMS)
	}
}

// Merge adds another measurement.
func (l *Lateness) Merge(other Lateness) { l.LateAgeMS = max(l.LateAgeMS, other.LateAgeMS) }

// usualGraces are far apart, since a city has room for only a few, and none can be removed.
var usualGraces = [MaxLater]time.Duration{5 * time.Second, 30 * time.Second, 2 * time.Minute, 10 * time.Minute, time.Hour, 6 * time.Hour}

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
