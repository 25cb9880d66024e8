package importer

import (
	"cmp"
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// checkZeros holds a column that is 0 in every row against the vehicles' ways, since exports fill a field that they lack with zeros.
// Such speeds would be a standstill everywhere, and such headings would leave every road empty that does not run north.
// So would headings in radians.
func (im *Importer) checkZeros() error {
	if im.moves && (im.turns || !im.hasHeadings) {
		return nil
	}
	drives, northward := 0, 0
	for start := range im.bins {
		b, err := im.load(start)
		if err != nil {
			return err
		}
		slices.SortFunc(b.readings, func(a, b reading.Reading) int {
			return cmp.Or(cmp.Compare(a.Vehicle, b.Vehicle), cmp.Compare(a.Time, b.Time))
		})
		for i := 1; i < len(b.readings); i++ {
			from, to := &b.readings[i-1], &b.readings[i]
			if from.Vehicle != to.Vehicle || !track.IsDrive(track.Metres(from.Position, to.Position), float64(to.Time-from.Time)/1000) {
				continue
			}
			if drives++; track.GoesNorth(from.Position, to.Position) {
				northward++
			}
		}
	}
	switch {
	case drives < track.TellingDrives:
	case !im.moves:
		return errors.New("every speed is 0 although the vehicles drive, so nothing was imported: name the right column with --columns speed=NAME")
	case 2*northward < drives:
		im.hasHeadings = false
	}
	return nil
}
