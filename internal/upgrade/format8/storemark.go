package format8

import "strings"

// StoreMark returns the mark in the coordinators' record of it. 0.9.0 put a word before the mark of a store that had no bins yet.
func StoreMark(record string) string { return strings.TrimPrefix(record, "unused ") }
