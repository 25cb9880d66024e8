package wallclock

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestATimeThatTheClocksSkipOrRepeat(t *testing.T) {
	for _, c := range []struct {
		zone, shown, first, last string
		ok                       bool
	}{
		{"America/Santiago", "2024-09-07 23:59:59", "2024-09-08 03:59:59", "2024-09-08 03:59:59", true},
		{"America/Santiago", "2024-09-08 00:00:00", "2024-09-08 04:00:00", "2024-09-08 04:00:00", false},
		{"America/Santiago", "2024-09-08 01:00:00", "2024-09-08 04:00:00", "2024-09-08 04:00:00", true},
		{"America/Chicago", "2024-03-10 02:30:00", "2024-03-10 08:00:00", "2024-03-10 08:00:00", false},
		{"Asia/Beirut", "2024-03-31 00:00:00", "2024-03-30 22:00:00", "2024-03-30 22:00:00", false},
		{"Pacific/Apia", "2011-12-30 00:00:00", "2011-12-30 10:00:00", "2011-12-30 10:00:00", false},
		{"America/Havana", "2024-11-03 00:00:00", "2024-11-03 04:00:00", "2024-11-03 05:00:00", true},
		{"Europe/Amsterdam", "2024-10-27 02:30:00", "2024-10-27 00:30:00", "2024-10-27 01:30:00", true},
		{"Asia/Kolkata", "2024-10-27 00:00:00", "2024-10-26 18:30:00", "2024-10-26 18:30:00", true},
	} {
		zone, err := time.LoadLocation(c.zone)
		if err != nil {
			t.Fatal(err)
		}
		shown, _ := time.Parse(time.DateTime, c.shown)
		first, last, ok := Instants(shown, zone)
		if first.UTC().Format(time.DateTime) != c.first || last.UTC().Format(time.DateTime) != c.last || ok != c.ok {
			t.Errorf("%s in %s: got %v, %v, %v", c.shown, c.zone, first.UTC(), last.UTC(), ok)
		}
	}
}
