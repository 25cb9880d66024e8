package importer

import (
	"maps"
	"slices"
	"time"
)

const (
	hourMS        = 3600_000
	dayMS         = 24 * hourMS
	shortestDayMS = dayMS - hourMS // when the clocks go forward
)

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
		if n := len(starts); n > 0 && start-starts[n-1] < shortestDayMS && !im.stray(start) && !im.stray(starts[n-1]) {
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

// findBody sets the first and last bin of the time that the files cover, given the ascending starts of the bins that have rows.
func (im *Importer) findBody(starts []int64) {
	if len(starts) > 0 {
		backward := slices.Clone(starts)
		slices.Reverse(backward)
		im.bodyFromMS, im.bodyLastMS = im.afterStrays(starts), im.afterStrays(backward)
	}
}

// rowsOfDays returns the rows of the 24 hours up to each of some bins, which ascend or descend.
func (im *Importer) rowsOfDays(starts []int64) (ofDays []int) {
	first, rows := 0, 0
	for _, start := range starts {
		for rows += im.bins[start].rows(); apart(starts[first], start) >= dayMS; first++ {
			rows -= im.bins[starts[first]].rows()
		}
		ofDays = append(ofDays, rows)
	}
	return ofDays
}

func apart(a, b int64) int64 { return max(a-b, b-a) }

// afterStrays takes the starts of bins from one end of the files inwards, and returns the first that belongs to the body. Rows before it
// are strays only if they are few, in all and on each day, and something sets them apart: a pause of over an hour, or a pause or midnight
// and then a bin with ten times as many rows as any of theirs. A quiet night has none of those, so it stays in the body.
func (im *Importer) afterStrays(starts []int64) int64 {
	const jump = 10
	ofDays := im.rowsOfDays(starts)
	busiest, busiestOuter := slices.Max(ofDays), 0
	dayOf := func(ms int64) int { return time.UnixMilli(ms).In(im.Zone).YearDay() }
	first, outer, most, paused := starts[0], 0, 1, false
	for i, start := range starts[1:] {
		before := starts[i]
		apartMS := apart(start, before)
		outer, most, paused = outer+im.bins[before].rows(), max(most, im.bins[before].rows()), paused || apartMS > im.binMS
		busiestOuter = max(busiestOuter, ofDays[i])
		if 20*outer >= im.usable || 20*busiestOuter >= busiest {
			break
		}
		veryFew := 100*outer <= im.usable && 100*busiestOuter <= busiest
		if veryFew && apartMS > hourMS || (paused || dayOf(start) != dayOf(before)) && im.bins[start].rows() >= jump*most {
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
