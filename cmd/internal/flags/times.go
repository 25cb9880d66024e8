package flags

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/wallclock"
)

// A Span is a whole number of seconds, typed as 90, 90s, 1m30s or 7d.
type Span int

// UnmarshalText parses a Span from the command line.
func (s *Span) UnmarshalText(text []byte) error {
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
	*s = Span(d / time.Second)
	return nil
}

// A Moment is a time in Unix milliseconds, typed as a span before now, a time of day, or RFC 3339. Zero is none.
type Moment int64

// UnmarshalText parses a Moment from the command line.
func (m *Moment) UnmarshalText(text []byte) error {
	now := time.Now()
	at, err := time.Parse(time.RFC3339, string(text))
	if ago, notSpan := time.ParseDuration(string(text)); notSpan == nil {
		at = now.Add(-ago.Abs())
		err = nil
	} else if err != nil {
		at, err = time.Parse(time.DateTime, now.Format(time.DateOnly)+" "+string(text))
		at = wallclock.Reached(at, time.Local)
	}
	if err != nil {
		return fmt.Errorf("%q is not a time: say how long ago (10m), a time today (17:30:00), or 2027-03-01T17:30:00Z", text)
	}
	*m = Moment(at.Unix() * 1000)
	return nil
}
