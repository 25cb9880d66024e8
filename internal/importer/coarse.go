package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// checkTimes refuses files whose times are coarser than their vehicles report, as after a spreadsheet has dropped the seconds.
// A vehicle that moves is then in several places at once, and the rows of one that stands pass for repeats, so jams would vanish.
// Files that overlap repeat the moving rows too.
func (im *Importer) checkTimes() error {
	const enoughRows, fewest, creeping = 100_000, 20, reading.Speed(100)
	var rows, elsewhere, standingRepeats, movingRepeats int
	for _, start := range slices.Sorted(maps.Keys(im.bins)) {
		if rows >= enoughRows && 10*elsewhere < rows {
			return nil
		}
		some, err := im.spool.read(&im.bins[start].readings)
		if err != nil {
			return err
		}
		slices.SortFunc(some, func(a, b reading.Reading) int {
			return cmp.Or(cmp.Compare(a.Vehicle, b.Vehicle), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Position.X, b.Position.X), cmp.Compare(a.Position.Y, b.Position.Y))
		})
		rows += len(some)
		for i := 1; i < len(some); i++ {
			switch a, b := &some[i-1], &some[i]; {
			case a.Vehicle != b.Vehicle || a.Time != b.Time:
			case a.Position != b.Position:
				elsewhere++
			case b.Speed < creeping:
				standingRepeats++
			default:
				movingRepeats++
			}
		}
	}
	if 10*elsewhere < rows || standingRepeats < max(fewest, rows/100, 10*movingRepeats) {
		return nil
	}
	return fmt.Errorf("nothing was imported: %d rows have a vehicle in another place at the same time, so the times seem to have lost their seconds or milliseconds, "+
		"as in a spreadsheet. %d rows of standing vehicles would then pass for repeats: export the times in full", elsewhere, standingRepeats)
}
