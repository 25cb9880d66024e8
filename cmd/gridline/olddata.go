package main

import (
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// storeMarkIn returns the mark of the history store from the coordinators' record, which 0.9.0 may have written.
func storeMarkIn(record string) string { return format8.StoreMark(record) }
