package format8

import "strings"

// StoreMark returns the mark by which a cluster knows its store of history, given the coordinators' record of that mark. 0.9.0 put a word
// before the mark of a store that had no bins yet.
func StoreMark(record string) string { return strings.TrimPrefix(record, "unused ") }
