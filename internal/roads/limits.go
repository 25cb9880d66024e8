package roads

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

// The limits of a network. Together they keep it under 1.5 GB, and bound the work for one reading.
const (
	MinAccuracyM = 1
	MaxAccuracyM = 50
	MaxStreets   = 2_000_000
	MaxPieces    = 8_000_000 // a line has a piece for each vertex after its first, and more where vertices are over 365 m apart
	MaxLatitude  = 89        // degrees. Nearer to a pole, the scale of longitude changes within a piece.
	MaxIDBytes   = 200
	MaxNameBytes = streets.MaxNameBytes

	maxSquares = 1 << 27 // around all pieces together
	maxTiles   = 1 << 19
	maxNear    = 4096 // pieces in one square's list
)

var errTooLong = errors.New("the streets cover too much ground for this accuracy_m; divide the map, simplify its lines, or state a smaller accuracy_m")

func (o Options) accuracyCM() int64 { return int64(math.Round(100 * o.AccuracyM)) }

// An extent is what must be known of a map before its network is made.
type extent struct {
	pieces      int
	widestScale int64 // of longitude, at any piece
}

// measure checks the streets and options against the limits that need no index, and returns the map's extent.
func measure(features []api.Street, o Options) (extent, error) {
	if !(o.AccuracyM >= MinAccuracyM && o.AccuracyM <= MaxAccuracyM) {
		return extent{}, fmt.Errorf("accuracy_m is %v, but must be from %d to %d metres", o.AccuracyM, MinAccuracyM, MaxAccuracyM)
	}
	if len(features) > MaxStreets {
		return extent{}, fmt.Errorf("the map has %d streets, and at most %d are allowed", len(features), MaxStreets)
	}
	if err := streets.Check(features); err != nil {
		return extent{}, fmt.Errorf("the map is not usable: %w", err)
	}
	var e extent
	for i := range features {
		if err := e.add(&features[i]); err != nil {
			return extent{}, fmt.Errorf("features[%d] %w", i, err)
		}
		if e.pieces > MaxPieces {
			return extent{}, fmt.Errorf("the lines up to features[%d] have more than the %d straight pieces allowed; divide the map, or simplify its lines", i, MaxPieces)
		}
	}
	return e, nil
}

// add checks one street, and adds it to the extent. Its errors are worded to follow the street's name.
func (e *extent) add(s *api.Street) error {
	if len(s.ID) > MaxIDBytes {
		return fmt.Errorf("has an id of %d bytes, and at most %d are allowed", len(s.ID), MaxIDBytes)
	}
	if p := &s.Properties; max(len(p.Name), len(p.From), len(p.To)) > MaxNameBytes {
		return fmt.Errorf("has a name, from or to of over %d bytes", MaxNameBytes)
	}
	for _, text := range [...]string{s.ID, s.Properties.Name, s.Properties.From, s.Properties.To} {
		if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
			return fmt.Errorf("has the text %q, which is not UTF-8 without control characters", text)
		}
	}
	for _, limit := range []float64{s.Properties.LimitMPS, s.Properties.LimitBackMPS, s.Properties.LimitTruckMPS, s.Properties.LimitBusMPS} {
		if _, ok := reading.SpeedOf(limit); !ok {
			return fmt.Errorf("has a limit of %v, which is not from 0 to %v metres a second", limit, reading.MaxSpeed.MPS())
		}
	}
	start := pointOf(s.Geometry.Coordinates[0])
	from := start
	for _, vertex := range s.Geometry.Coordinates {
		to := pointOf(vertex)
		dx, _, pieces := span(from, to)
		switch {
		case abs(to.Y) > MaxLatitude*grid.UnitsPerDegree:
			return fmt.Errorf("reaches latitude %v, and at most %d degrees are allowed; a position is longitude and then latitude", vertex[1], MaxLatitude)
		case abs(dx) > 180*grid.UnitsPerDegree:
			return errors.New("crosses the 180th meridian; cut it there")
		case (from.Y < 0) != (to.Y < 0):
			e.widestScale = one
		}
		e.pieces, e.widestScale, from = e.pieces+int(pieces), max(e.widestScale, lonScale(int64(to.Y))), to
	}
	if from == start {
		return errors.New("ends within a centimetre of its start, so it has no direction; cut it in two")
	}
	return nil
}
