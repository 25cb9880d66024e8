package flags

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/wallclock"
)

// A LocalTime is a time whose zone is chosen after it is parsed. It is typed as a date, a date and a time, a time
// today, RFC 3339, a span before now such as 2h, or a number of days before today's midnight such as 7d.
type LocalTime struct{ text string }

// UnmarshalText parses a LocalTime from the command line.
func (t *LocalTime) UnmarshalText(text []byte) error {
	t.text = string(text)
	if t.In(time.UTC).IsZero() {
		return fmt.Errorf("%q is not a time: say 2027-03-01, 2027-03-01T07:30, 07:30 for today, 2h for so long ago, or 7d for the midnight seven days ago", text)
	}
	return nil
}

// At returns the LocalTime of an instant, to the second.
func At(t time.Time) LocalTime { return LocalTime{t.Format(time.RFC3339)} }

// Relative reports whether the time is a span before now.
func (t LocalTime) Relative() bool {
	_, err := time.ParseDuration(t.text)
	return err == nil
}

// In returns the time in a zone. A time that the clocks skip becomes the instant of the jump, and a time that occurs twice is the earlier of the two.
func (t LocalTime) In(zone *time.Location) time.Time { return t.at(time.Now().In(zone)) }

func (t LocalTime) at(now time.Time) time.Time {
	if ago, err := time.ParseDuration(t.text); err == nil {
		return now.Add(-ago.Abs())
	}
	if number, isDays := strings.CutSuffix(t.text, "d"); isDays {
		if days, err := strconv.ParseUint(number, 10, 16); err == nil {
			return wallclock.StartOfDay(now, -int(days))
		}
	}
	for _, text := range []string{strings.Replace(t.text, " ", "T", 1), now.Format("2006-01-02T") + t.text} {
		if at, err := time.Parse(time.RFC3339, text); err == nil {
			return at.In(now.Location())
		}
		for _, layout := range []string{time.DateOnly, "2006-01-02T15:04", "2006-01-02T15:04:05"} {
			if shown, err := time.Parse(layout, text); err == nil {
				return wallclock.Reached(shown, now.Location())
			}
		}
	}
	return time.Time{}
}

// A Period is typed as FROM..TO. Its end is not part of it.
type Period struct{ From, To LocalTime }

// UnmarshalText parses a Period from the command line.
func (p *Period) UnmarshalText(text []byte) error {
	from, to, ok := strings.Cut(string(text), "..")
	if !ok {
		return fmt.Errorf("%q is not a period, such as 2027-03-01..2027-03-08 or 14d..7d", text)
	}
	if err := p.From.UnmarshalText([]byte(from)); err != nil {
		return err
	}
	return p.To.UnmarshalText([]byte(to))
}
