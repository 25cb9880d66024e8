package importer

import (
	"fmt"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
)

func TestKnotsAreNotTakenForMilesAnHour(t *testing.T) {
	known.Bug(t, "some-wrong-units-pass")
	run(t, rowsOf(1, 0, 3600, southward("9.66,180"))).wantRefusal("--speed-unit")
}

func TestAWrongUnitShowsEvenIfVehiclesReportSeldom(t *testing.T) {
	known.Bug(t, "some-wrong-units-pass")
	file := head
	for second := 0; second < 36_000; second += 120 {
		file += fmt.Sprintf("1,%d,%s,bus\n", midnight.UnixMilli()+1000*int64(second), southward("40,180")(second))
	}
	run(t, file).wantRefusal("--speed-unit")
}

func TestAnOutageOfTwentyHoursInSteadyTrafficIsNoEmptyRoad(t *testing.T) {
	known.Bug(t, "a-vendors-outage-is-an-empty-road")
	if bins := newCluster(t).take(nil, drive(1, -24*3600, 0, 5), drive(1, 20*3600, 44*3600, 5)).bins("all"); len(bins) != 2*288 {
		t.Errorf("two days of rows cover %d bins", len(bins))
	}
}
