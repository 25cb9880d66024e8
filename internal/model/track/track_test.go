package track

import (
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const none = -1

// A step is a reading on the equator, and the heading that it should end up with.
type step struct{ second, eastMetres, mps, stated, want int }

func follow(t *testing.T, h *Headings, steps []step) {
	t.Helper()
	for i, s := range steps {
		stated, _ := reading.HeadingOf(float64(s.stated))
		want, _ := reading.HeadingOf(float64(s.want))
		r := reading.Reading{Vehicle: 7, Time: 1000 * int64(s.second), Position: grid.Point{X: int32(90 * s.eastMetres)}, Speed: reading.Speed(100 * s.mps), Attributes: reading.AttributesOf(stated, reading.Bus)}
		h.Expire(r.Time)
		if given := h.Complete(&r); r.Attributes != reading.AttributesOf(want, reading.Bus) || given != (stated != want) {
			t.Errorf("step %d: got the heading %d, want %d", i, int(r.Attributes.Heading())-1, s.want)
		}
	}
}

func TestAVehicleKeepsItsHeadingForAsLongAsItStands(t *testing.T) {
	follow(t, new(Headings), []step{{0, 0, 9, 80, 80}, {1, 4, 0, none, 80}, {100, -3, 0, none, 80}, {200, 5, 1, none, 80}, {300, 0, 0, none, 80}})
}

func TestAVehicleThatHasComeRoundACornerStandsInItsNewDirection(t *testing.T) {
	follow(t, new(Headings), []step{{0, 0, 9, 0, 0}, {30, -200, 0, none, 270}, {60, -201, 0, none, 270}})
}

func TestADelayedReadingDoesNotTurnAVehicleThatStands(t *testing.T) {
	follow(t, new(Headings), []step{{20, 0, 9, 90, 90}, {21, 0, 0, none, 90}, {5, 100, 9, 270, 270}, {22, 0, 0, none, 90}})
}

func TestNoHeadingIsGivenWithoutGrounds(t *testing.T) {
	follow(t, new(Headings), []step{{0, 0, 0, none, none}, {10, 100, 0, none, none}}) // it never had one
	follow(t, new(Headings), []step{{0, 0, 9, 90, 90}, {1, 9, 9, none, none}})        // it moves
	follow(t, new(Headings), []step{{0, 0, 9, 90, 90}, {121, 0, 0, none, none}})      // it was silent
	follow(t, new(Headings), []step{{0, 0, 9, 90, 90}, {1, 5000, 0, none, none}})     // it is another vehicle
}

func TestVehiclesThatNeverStateAHeadingGetThatOfTheirWayOnRequest(t *testing.T) {
	follow(t, &Headings{OfMoving: true}, []step{{0, 0, 9, none, none}, {1, 12, 9, none, none}, {2, 24, 9, none, 90}, {3, 30, 0, none, 90}, {30, -100, 9, none, 270}})
}

func TestAHeadingOfZeroStandsUnlessTheVehiclesWayContradictsIt(t *testing.T) {
	follow(t, new(Headings), []step{{0, 0, 9, 80, 80}, {1, 4, 0, 0, 80}, {5, 3, 0, 0, 80}, {35, 200, 0, 0, 0}})
	// Seldom reports are believed until it is plain that all who stand have 0.
	var stops []step
	for i := range 30 {
		stops = append(stops, step{60 * i, 400 * i, 9, 80, 80}, step{60*i + 30, 400*i + 200, 0, 0, 90 * min(i/19, 1)})
	}
	follow(t, new(Headings), stops)
	follow(t, new(Headings), []step{{0, 0, 9, 350, 350}, {1, 0, 0, 0, 0}})
	follow(t, new(Headings), []step{{0, 0, 9, 90, 90}, {1, 9, 9, 0, 0}, {2, 9, 0, 0, 0}}) // it has turned north
	follow(t, new(Headings), []step{{0, 0, 0, 0, 0}, {1, 0, 0, none, 0}})
	follow(t, &Headings{OfMoving: true}, []step{{0, 0, 9, 0, 0}, {3, 27, 9, 0, 90}, {4, 36, 9, 0, 90}}) // it never states another
	follow(t, &Headings{OfMoving: true}, []step{{0, 0, 9, 90, 90}, {3, 27, 9, 0, 0}})
}

func TestAVehicleThatHasOnlyEverStoodWithZeroFacesNorthUntilItSaysOtherwise(t *testing.T) {
	follow(t, new(Headings), []step{{0, 0, 0, 0, 0}, {60, 0, 0, 0, 0}, {61, 3, 3, 90, 90}, {62, 4, 0, 0, 90}})
}

func TestEverNewIDsTakeBoundedMemory(t *testing.T) {
	var h Headings
	for id := range uint64(2*maxVehicles + 1) {
		h.Expire(0)
		h.Complete(&reading.Reading{Vehicle: id, Attributes: reading.AttributesOf(1, reading.Car)})
	}
	if held := len(h.recent) + len(h.older); held != maxVehicles+1 {
		t.Errorf("%d vehicles are held", held)
	}
}
