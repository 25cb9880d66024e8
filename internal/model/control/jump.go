package control

import (
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// DoubtedFrom returns the first second that may lack readings, if a log lost entries before a jump. A leader that
// was cut off may have gone on sealing while its lease lasted, and those seals are committed once its successor's are lost.
func DoubtedFrom(j view.Jump) reading.Second {
	return j.From - reading.SecondOf(limits.LogLease.Milliseconds())
}
