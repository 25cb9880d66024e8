package track

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// eastWithZero returns the headings that a vehicle gets which stands, drives east for a minute and stands again, and always gives 0.
func eastWithZero(complete func(*reading.Reading)) (headings []reading.Heading) {
	for second := range 80 {
		r := report(noonMS+1000*int64(second), 0, 0)
		if r.Position = (grid.Point{X: int32(900 * min(max(second-9, 0), 60))}); 10 <= second && second < 70 {
			r.Speed = 1000
		}
		complete(&r)
		headings = append(headings, r.Attributes.Heading())
	}
	return headings
}

func TestAVehicleThatDrivesEastAndAlwaysGivesZeroDoesNotFaceNorth(t *testing.T) {
	var h Headings
	var tracks Tracks
	for name, complete := range map[string]func(*reading.Reading){
		"in order": func(r *reading.Reading) { h.Complete(r) },
		"in runs": func(r *reading.Reading) {
			one := []reading.Reading{*r}
			tracks.Expire(r.Time, 0)
			tracks.Complete(one, 1)
			*r = one[0]
		},
	} {
		if got := eastWithZero(complete)[12:]; slices.ContainsFunc(got, func(h reading.Heading) bool { return h != North+90 }) {
			t.Errorf("%s: after 30 m it gets %v", name, got)
		}
	}
}

func TestAVehicleThatHasStatedAnotherHeadingIsBelievedWhenItTurnsNorth(t *testing.T) {
	var h Headings
	east, north := report(noonMS, 10, 90), report(noonMS+30_000, 10, 0)
	north.Position.X = 27_000
	if h.Complete(&east); h.Complete(&north) {
		t.Errorf("it gets %v", north.Attributes.Heading())
	}
}

func TestAZeroIsBelievedIfTheVehicleHasHadTimeToTurn(t *testing.T) {
	var h Headings
	first, second := report(noonMS, 10, 0), report(noonMS+60_000, 10, 0)
	second.Position.Y = -27_000
	if h.Complete(&first); h.Complete(&second) {
		t.Errorf("it gets %v", second.Attributes.Heading())
	}
}

func TestAVehicleThatAlwaysGivesZeroDoesNotFaceNorthInItsFirstMetres(t *testing.T) {
	known.Bug(t, "a-constant-zero-passes-for-north")
	var h Headings
	if eastWithZero(func(r *reading.Reading) { h.Complete(r) })[10] == North {
		t.Error("it faces north as it drives off to the east")
	}
}
