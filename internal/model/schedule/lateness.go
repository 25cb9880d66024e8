package schedule

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

// Lateness measures the readings of a source that were refused for their age, in order to propose a late_s for them.
type Lateness struct {
	// LateAgeMS is the age of the oldest refused reading when it was sent. Readings that no late_s could save are left out.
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

// usualLate are the values that are proposed. They are round and far apart, so that one raise is enough.
var usualLate = [...]time.Duration{2 * time.Minute, 10 * time.Minute, time.Hour, 6 * time.Hour}

// FittingLate returns a late_s that would have saved all the refused readings, with a quarter to spare. It reports false if none was older than
// longest, the city's present limit: such readings were held up after they were sent, or are from before late_s was raised.
func (l Lateness) FittingLate(longest time.Duration) (late time.Duration, ok bool) {
	age := time.Duration(l.LateAgeMS) * time.Millisecond
	for _, late = range usualLate {
		if late >= age+age/4 {
			break
		}
	}
	return late, age > longest
}
