// Package wallclock finds the instant at which a zone's clocks show a time. Where the clocks change, there may be two such
// instants or none, and time.Date then promises no particular result: west of Greenwich, a skipped midnight falls on the day before.
package wallclock

import (
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // the machine may have no zones
)

// Zone returns the zone that has an IANA name, or UTC for no name. It refuses the names that mean something else on each machine.
func Zone(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || name == "Local" || name != "" && !strings.ContainsAny(name[:1], "ABCDEFGHIJKLMNOPQRSTUVWXYZ") {
		return nil, fmt.Errorf("%q is not the IANA name of a time zone, such as Europe/London", name)
	}
	return zone, nil
}

// Instants returns when a zone's clocks first and last show what a time in UTC shows.
// If they skip it, ok is false, and both are the instant at which they do.
func Instants(shown time.Time, zone *time.Location) (first, last time.Time, ok bool) {
	offsetAt := func(t time.Time) time.Duration {
		_, seconds := t.In(zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	// No zone is a day away from UTC, and none changes twice in two days.
	before, after := offsetAt(shown.Add(-24*time.Hour)), offsetAt(shown.Add(24*time.Hour))
	first, last = shown.Add(-before).In(zone), shown.Add(-after).In(zone)
	if before == after {
		return first, last, true
	}
	switch firstShows, lastShows := offsetAt(first) == before, offsetAt(last) == after; {
	case firstShows && lastShows:
		return first, last, true
	case firstShows:
		return first, first, true
	case lastShows:
		return last, last, true
	}
	change, _ := first.ZoneBounds()
	return change, change, false
}

// Reached returns the first instant at which a zone's clocks show what a time in UTC shows, or later.
func Reached(shown time.Time, zone *time.Location) time.Time {
	first, _, _ := Instants(shown, zone)
	return first
}

// StartOfDay returns the first instant of the day that is the given number of days after t's, in t's zone.
func StartOfDay(t time.Time, days int) time.Time {
	return Reached(time.Date(t.Year(), t.Month(), t.Day()+days, 0, 0, 0, 0, time.UTC), t.Location())
}
