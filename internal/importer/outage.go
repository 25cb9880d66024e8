package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// withoutOutages takes the starts of the bins to import, and looks for pauses in the rows during hours in which the files' other days have
// traffic. Such a pause is probably an outage of the feed, and must not be imported as empty roads. So it is an error or, with Additional,
// its bins are left out of the result. Under Cover the user has vouched for the pauses, and they stay.
func (im *Importer) withoutOutages(starts []int64) ([]int64, error) {
	const tellingHours = 3 // A Sunday's service may begin that much later.
	busy := map[int64]bool{}
	for _, start := range starts {
		if !im.stray(start) {
			busy[start/hourMS] = busy[start/hourMS] || im.bins[start] != nil
		}
	}
	usual, withRows := usualHours(busy), slices.Sorted(maps.Keys(im.bins))
	left := slices.Clone(starts)
	var pauses []string // includes pauses that stay missing, since covering them would make them empty
	for i := 1; i < len(withRows) && !im.covers(); i++ {
		from, to, unusual := withRows[i-1]+im.binMS, withRows[i], 0
		first, imported := slices.BinarySearch(left, from)
		for hour := (from + hourMS - 1) / hourMS; imported && hour < to/hourMS; hour++ {
			if usual[hour%24] {
				unusual++
			}
		}
		if !imported || unusual > tellingHours {
			end, _ := slices.BinarySearch(left, to)
			left, pauses = slices.Delete(left, first, end), append(pauses, fmt.Sprintf("from %s to %s", im.show(from), im.show(to)))
		}
	}
	if len(left) == len(starts) || im.Additional {
		return left, nil
	}
	return nil, fmt.Errorf("nothing was imported: the rows pause in hours in which the files' other days have traffic. There is none %s. "+
		"Give --covers with each period of which the files have all the readings: its pauses are then empty roads, and its earlier imports are replaced. "+
		"Or give --add, which leaves these pauses and other imports as they are", strings.Join(pauses, ", nor "))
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
