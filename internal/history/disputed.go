package history

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Disputed are the logs that went on beside their replacements. A bin that was recorded meanwhile
// looked complete, but may lack their readings. It does not say which groups it needed, so all such bins are taken as missing.
type Disputed []view.VouchedLog

// DisputedIn returns those of a view.
func DisputedIn(v *view.View) (d Disputed) {
	for _, g := range v.Groups {
		d = append(d, g.Vouched...)
		for _, void := range g.Void { // The log that was lost stands for the one that went on.
			d = append(d, view.VouchedLog{End: void.From, RanThrough: void.Through})
		}
	}
	return d
}

// leaveOut returns a function that calls take with all other bins.
func (d Disputed) leaveOut(take func(*Bin)) func(*Bin) {
	return func(b *Bin) {
		overlaps := func(log view.VouchedLog) bool {
			return b.Start() <= log.RanThrough && log.End < b.Start()+reading.Second(b.Seconds)
		}
		if b.ImportedMS != 0 || !slices.ContainsFunc(d, overlaps) {
			take(b)
		}
	}
}
