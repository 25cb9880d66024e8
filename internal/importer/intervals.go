package importer

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

// Thinned is why rows are left out for an importer's ThinTo.
const Thinned = "of a vehicle that has an earlier row in the same interval"

// measuredBins are enough to show the vehicles' intervals. They are spread over the files' time.
const measuredBins = 12

func lacksVehicle(r reading.Reading) bool { return r.Vehicle == readfile.NoVehicle }

// equalizeIntervals thins the rows if it is to, and says whether vehicles that report often still outweigh the others.
func (im *Importer) equalizeIntervals() error {
	starts := slices.Sorted(maps.Keys(im.bins))
	thinner := track.Thinner{Every: im.ThinTo}
	var meter track.Meter
	for i, start := range starts {
		measured := i%(1+len(starts)/measuredBins) == 0
		if !measured && im.ThinTo == 0 {
			continue
		}
		rows, err := im.rowsInOrderOfTime(start)
		if err != nil {
			return err
		}
		if im.ThinTo > 0 && im.hasHeadings && im.mayLackHeading { // A heading comes from the rows just before, which are about to go.
			im.fillHeadings(&bin{start: start, readings: rows}, inOrder(len(rows)))
		}
		named := thinner.Keep(slices.DeleteFunc(slices.Clone(rows), lacksVehicle), start, 0)
		if measured {
			meter.Note(named)
		}
		if im.ThinTo == 0 {
			continue
		}
		kept := slices.Concat(named, slices.DeleteFunc(slices.Clone(rows), func(r reading.Reading) bool { return !lacksVehicle(r) }))
		im.usable, im.result.Thinned = im.usable-(len(rows)-len(kept)), im.result.Thinned+len(rows)-len(kept)
		im.spool.clear(&im.bins[start].readings)
		for _, r := range kept {
			im.spool.add(&im.bins[start].readings, r)
		}
		if err := im.spool.saveIfFull(); err != nil {
			return err
		}
	}
	im.result.Unequal, im.mayLackHeading = meter.Unequal(), im.mayLackHeading && im.ThinTo == 0
	return nil
}

func inOrder(n int) []int32 {
	indexes := make([]int32, n)
	for i := range indexes {
		indexes[i] = int32(i)
	}
	return indexes
}
