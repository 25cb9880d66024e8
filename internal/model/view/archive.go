package view

import "github.com/gridline/gridline/internal/model/reading"

// Archive is the state of the archive of readings. The zero Archive is off.
type Archive struct {
	// The highest in the coordinators' city files.
	Days     int
	MinCount uint64

	// Before is a second of arrival. Mergers have written all that they ever will of the earlier ones.
	Before reading.Second
}

// On reports whether readings are archived.
func (a Archive) On() bool { return a.Days > 0 }
