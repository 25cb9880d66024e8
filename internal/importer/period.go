package importer

import (
	"maps"
	"slices"
	"time"
)

const dayMS = 24 * 3600 * 1000

// starts returns the bins to import, in order. A pause in the readings means an empty road, unless it lasts a day, or lies among strays.
// Then it means that the files do not cover that time.
func (im *Importer) starts() (starts []int64) {
	for start := im.fromMS; start < im.toMS; start += im.binMS {
		starts = append(starts, start)
	}
	if im.covers() {
		return starts
	}
	withRows := slices.Sorted(maps.Keys(im.bins))
	im.findBody(withRows)
	for _, start := range withRows {
		if n := len(starts); n > 0 && start-starts[n-1] < dayMS && !im.stray(start) && !im.stray(starts[n-1]) {
			for pause := starts[n-1] + im.binMS; pause < start; pause += im.binMS {
				starts = append(starts, pause)
			}
		}
		starts = append(starts, start)
	}
	return starts
}

// stray reports whether a bin lies outside the time that the files cover.
func (im *Importer) stray(start int64) bool {
	return !im.covers() && (start < im.bodyFromMS || start > im.bodyLastMS)
}

// findBody finds that time, given the ascending starts of the bins that have rows.
func (im *Importer) findBody(starts []int64) {
	if len(starts) > 0 {
		backward := slices.Clone(starts)
		slices.Reverse(backward)
		im.bodyFromMS, im.bodyLastMS = im.afterStrays(starts), im.afterStrays(backward)
	}
}

// afterStrays takes bins from one end inwards, and returns the first of the body. The rows before it are few, and something sets them apart:
// a pause of an hour, or midnight, or a pause and then a bin with ten times as many as any of theirs. A quiet night has none of those.
func (im *Importer) afterStrays(starts []int64) int64 {
	const hourMS, jump = 3600_000, 10
	dayOf := func(ms int64) int { return time.UnixMilli(ms).In(im.Zone).YearDay() }
	first, outer, most, paused := starts[0], 0, 1, false
	for i, start := range starts[1:] {
		before := starts[i]
		apartMS := max(start-before, before-start)
		outer, most, paused = outer+im.bins[before].rows(), max(most, im.bins[before].rows()), paused || apartMS > im.binMS
		if 20*outer >= im.usable {
			break
		}
		if 100*outer <= im.usable && (apartMS > hourMS || dayOf(start) != dayOf(before)) || paused && im.bins[start].rows() >= jump*most {
			first = start
		}
	}
	return first
}

// byDay divides ascending times by their day in UTC.
func byDay(starts []int64) (days [][]int64) {
	for len(starts) > 0 {
		n, _ := slices.BinarySearch(starts, (starts[0]/dayMS+1)*dayMS)
		days, starts = append(days, starts[:n]), starts[n:]
	}
	return days
}
