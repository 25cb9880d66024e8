package flags

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/wallclock"
)

// A Duration is a whole number of seconds, typed as 90, 90s, 1m30s or 7d.
type Duration int

// UnmarshalText parses a Duration from the command line.
func (s *Duration) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	if days, ok := strings.CutSuffix(string(text), "d"); ok {
		var n uint64
		n, err = strconv.ParseUint(days, 10, 16)
		d = time.Duration(n) * 24 * time.Hour
	} else if err != nil {
		d, err = time.ParseDuration(string(text) + "s")
	}
	if err != nil || d < 0 || d%time.Second != 0 {
		return fmt.Errorf("%q is not a whole number of seconds, such as 90s, 15m or 1d", text)
	}
	*s = Duration(d / time.Second)
	return nil
}

// A Moment is typed as a span before now, a time of day, or RFC 3339. Its zone is chosen after it is parsed.
type Moment struct {
	at      time.Time // for a time of day, the moment at which it was typed
	ofToday string
}

// UnmarshalText parses a Moment from the command line.
func (m *Moment) UnmarshalText(text []byte) error {
	if ago, err := time.ParseDuration(string(text)); err == nil {
		*m = Moment{at: time.Now().Add(-ago.Abs())}
	} else if at, err := time.Parse(time.RFC3339, string(text)); err == nil {
		*m = Moment{at: at}
	} else if _, err := time.Parse(time.TimeOnly, string(text)); err == nil {
		*m = Moment{time.Now(), string(text)}
	} else {
		return fmt.Errorf("%q is not a time: say how long ago (10m), a time today (17:30:00), or 2027-03-01T17:30:00Z", text)
	}
	return nil
}

// Millis returns the whole second in Unix milliseconds, or 0 if none was typed.
func (m Moment) Millis(zone *time.Location) int64 {
	if m.at.IsZero() {
		return 0
	}
	if m.ofToday != "" {
		shown, _ := time.Parse(time.DateTime, m.at.In(zone).Format(time.DateOnly)+" "+m.ofToday) // it has been checked
		m.at = wallclock.Reached(shown, zone)
	}
	return m.at.Unix() * 1000
}
