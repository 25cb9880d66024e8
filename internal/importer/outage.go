package importer

import (
	"fmt"
	"maps"
	"slices"
)

// checkPauses refuses a pause that would be imported as an empty road, though the files' other days have traffic in those hours.
// It is given the bins to import.
func (im *Importer) checkPauses(starts []int64) error {
	const tellingHours = 3 // A Sunday's service may begin that much later.
	busy := map[int64]bool{}
	for _, start := range starts {
		if !im.stray(start) {
			busy[start/hourMS] = busy[start/hourMS] || im.bins[start] != nil
		}
	}
	usual, withRows := usualHours(busy), slices.Sorted(maps.Keys(im.bins))
	for i := 1; i < len(withRows) && !im.covers(); i++ {
		from, to, unusual := withRows[i-1]+im.binMS, withRows[i], 0
		if _, imported := slices.BinarySearch(starts, from); !imported {
			continue
		}
		for hour := (from + hourMS - 1) / hourMS; hour < to/hourMS; hour++ {
			if usual[hour%24] {
				unusual++
			}
		}
		if unusual > tellingHours {
			return fmt.Errorf("nothing was imported: the files have no row from %s to %s, though their other days have traffic in those hours. "+
				"If nothing ran then, give --covers with the whole period; if the rows are lost, import each side with a --covers of its own", im.show(from), im.show(to))
		}
	}
	return nil
}

// usualHours returns the hours of the day that have rows on at least two days, and lack them on one at most, or on too few for a day of the week.
// It is told of each hour that the files cover whether it has rows.
func usualHours(busy map[int64]bool) map[int64]bool {
	with, without := map[int64]int{}, map[int64]int{}
	for hour, hasRows := range busy {
		if hasRows {
			with[hour%24]++
		} else {
			without[hour%24]++
		}
	}
	usual := map[int64]bool{}
	for hour, days := range with {
		usual[hour] = days >= 2 && without[hour] <= max(1, days/10)
	}
	return usual
}
