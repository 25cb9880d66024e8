package importer

import (
	"fmt"
	"strings"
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

func TestAWrongUnitShowsEvenIfPositionsRepeat(t *testing.T) {
	known.Bug(t, "some-wrong-units-pass")
	for _, renewal := range []int{5, 10} {
		t.Run(fmt.Sprintf("a new position every %d s", renewal), func(t *testing.T) {
			file := head
			for second := 0; second < 3600; second += 5 {
				file += fmt.Sprintf("1,%d,%s,bus\n", midnight.UnixMilli()+1000*int64(second), southward("3.09,180")(second-second%renewal))
			}
			run(t, file).wantRefusal("--speed-unit")
		})
	}
}

func TestUnreadableRowsAreRememberedWhenAnotherFleetComesAgainLarger(t *testing.T) {
	known.Bug(t, "a-grown-fleet-hides-unreadable-hours")
	bus := drive(1, 0, 10800, 5)
	car := rowsOf(2, 0, 10800, func(second int) string {
		if second/3600 == 1 {
			return "0.01,0.01,NA,0"
		}
		return "0.01,0.01,9,0"
	})
	for name, again := range map[string][][]row{"the same bus": {bus}, "one more bus": {bus, drive(3, 0, 10800, 5)}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			fullyObserved := func() (bins int) {
				for _, b := range c.bins("all") {
					if b.Observed == 1 {
						bins++
					}
				}
				return bins
			}
			if err := c.run(nil, fileOf(bus)+strings.ReplaceAll(car[len(head):], "bus", "car")).err; err != nil {
				t.Fatal(err)
			}
			before := fullyObserved()
			c.take(additional, again...)
			if after := fullyObserved(); before != 24 || after != 24 {
				t.Errorf("%d bins were fully observed, and now %d are; want the 24 without unreadable rows", before, after)
			}
		})
	}
}
