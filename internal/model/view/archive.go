package view

import "github.com/gridline/gridline/internal/model/reading"

// Archive is the state of the archive of readings. The zero Archive is off.
type Archive struct {
	// The highest in the coordinators' city files.
	Days     int
	MinCount uint64

	// Before is a due second. Mergers have written all that they ever will of the earlier ones.
	Before reading.Second
}

// On reports whether readings are archived.
func (a Archive) On() bool { return a.Days > 0 }

// KeptFrom takes the oldest second that the retention keeps, and returns the oldest whose frames and epochs must be kept.
// That is earlier while the archive is behind.
func (v *View) KeptFrom(retained reading.Second) reading.Second {
	if a := v.Cluster.Archive; a.On() {
		return min(retained, a.Before-v.City.Schedule.Last().Delay)
	}
	return retained
}
