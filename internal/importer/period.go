package importer

import (
	"maps"
	"slices"
	"time"
)

const dayMS = 24 * 3600 * 1000

// starts returns the bins to import, in order. A pause in the readings means an empty road, unless it lasts a day, or begins or ends on
// a day of which the files have only strays. Then it means that they do not cover that time.
func (im *Importer) starts() (starts []int64) {
	for start := im.fromMS; start < im.toMS; start += im.binMS {
		starts = append(starts, start)
	}
	if im.covers() {
		return starts
	}
	stray := im.strays()
	for _, start := range slices.Sorted(maps.Keys(im.bins)) {
		if n := len(starts); n > 0 && start-starts[n-1] < dayMS && !stray(start) && !stray(starts[n-1]) {
			for pause := starts[n-1] + im.binMS; pause < start; pause += im.binMS {
				starts = append(starts, pause)
			}
		}
		starts = append(starts, start)
	}
	return starts
}

// strays returns a function that reports whether a time's day has at most a hundredth of the rows of the fullest one.
func (im *Importer) strays() func(ms int64) bool {
	dateOf := func(ms int64) string { return time.UnixMilli(ms).In(im.Zone).Format(time.DateOnly) }
	rows, most := map[string]int{}, 0
	for start, b := range im.bins {
		rows[dateOf(start)] += b.rows()
		most = max(most, rows[dateOf(start)])
	}
	return func(ms int64) bool { return 100*rows[dateOf(ms)] <= most }
}

// byDay divides ascending times by their day in UTC.
func byDay(starts []int64) (days [][]int64) {
	for len(starts) > 0 {
		n, _ := slices.BinarySearch(starts, (starts[0]/dayMS+1)*dayMS)
		days, starts = append(days, starts[:n]), starts[n:]
	}
	return days
}
