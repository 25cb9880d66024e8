package track

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestAVehicleThatDrivesEastAndAlwaysGivesZeroDoesNotFaceNorth(t *testing.T) {
	known.Bug(t, "a-constant-zero-passes-for-north")
	var h Headings
	var r reading.Reading
	for second := range 60 {
		r = report(noonMS+1000*int64(second), 10, 0)
		r.Position = grid.Point{X: int32(900 * second)}
		h.Complete(&r)
	}
	if r.Attributes.Heading() == North {
		t.Error("it faces north after a minute's drive to the east")
	}
}
