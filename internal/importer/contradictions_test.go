package importer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// Speeds in knots that are stated as mph are 13% too low. So are those of a speedometer that reads low, whose file has to be imported.
func TestAUnitThatIsOffByLessThanBendsAndStopsExplainIsTakenAsStated(t *testing.T) {
	const mps, knot, mph = 11.1, 1852.0 / 3600, 0.44704
	knots, slowSpeedometer := mps/knot, 0.869*mps/mph
	if fmt.Sprintf("%.1f", knots) != fmt.Sprintf("%.1f", slowSpeedometer) {
		t.Fatalf("one file has %.1f, and the other %.1f", knots, slowSpeedometer)
	}
	if o := run(t, rowsOf(1, 0, 3600, southward(fmt.Sprintf("%.2f,180", knots*mph)))); o.err != nil || o.WrongUnit > 0 {
		t.Errorf("%+v, %v", o.Result, o.err)
	}
}

func TestVehiclesInAnotherUnitAreLeftOutAndTheOthersAreImported(t *testing.T) {
	for _, wrong := range []int{1, 4, 8} {
		file := head
		for vehicle := range 10 {
			speed := map[bool]string{true: "40,180", false: "11,180"}[vehicle < wrong]
			file += rowsOf(vehicle, 0, 600, southward(speed))[len(head):]
		}
		c := newCluster(t)
		o := c.run(nil, file)
		for _, b := range c.bins("all") {
			if b.Count > 0 && math.Abs(b.Observed-float64(10-wrong)/10) > 0.01 {
				t.Errorf("with %d of 10 in km/h, a bin has observed %v", wrong, b.Observed)
			}
		}
		if o.err != nil || o.WrongUnit != 60*wrong {
			t.Errorf("with %d of 10 in km/h, %d rows are left out: %v", wrong, o.WrongUnit, o.err)
		}
		if o := c.run(nil, strings.ReplaceAll(file, ",40,", ",11,")); o.err != nil || len(o.Observed) > 0 {
			t.Errorf("the corrected file gives %+v, %v", o.Result, o.err)
		}
	}
}

func TestAVehicleThatChangesItsUnitLosesOnlyTheHoursInWhichItIsWrong(t *testing.T) {
	file := rowsOf(1, 0, 3000, southward("40,180")) + rowsOf(1, 3000, 3*3600, southward("11,180"))[len(head):]
	if o := run(t, file); o.err != nil || o.WrongUnit != 360 {
		t.Errorf("%d rows are left out: %v", o.WrongUnit, o.err)
	}
}

func TestReadingsWhosePositionsTraceNoWayAreTakenAsStated(t *testing.T) {
	for _, c := range []struct {
		everyS  int64
		degrees float64
	}{{60, 0.03}, {10, 0.08}, {10, 0.002}, {120, 0.08}} {
		random, file, north := rand.New(rand.NewPCG(1, 2)), []byte(head), 0
		for step := range int64(300) {
			for vehicle := range 20 {
				lon, lat, heading := 0.01+c.degrees*random.Float64(), 0.01+c.degrees*random.Float64(), 180*random.IntN(2)
				if step == 0 {
					heading = 180
				} else if vehicle == 0 {
					lon, lat, north = 0.01, 0.01, north+1-heading/180
				} else if lon < 0.0105 {
					lon = 0.0105 // beside the street
				}
				file = fmt.Appendf(file, "%d,%d,%f,%f,%d,%d,bus\n", vehicle, midnight.UnixMilli()+1000*c.everyS*step, lon, lat, random.IntN(20), heading)
			}
		}
		if o := run(t, string(file)); o.err != nil || o.WrongUnit > 0 || o.KeptHeadings > 0 || o.Counted["north"] != north {
			t.Errorf("%+v: want %d northbound, and got %+v, %v", c, north, o.Result, o.err)
		}
	}
}

func TestOneVehicleThatAlwaysGivesZeroIsNeverNorthboundAmongOthersThatDoNot(t *testing.T) {
	file := rowsOf(1, 0, 600, southward("11,180")) + rowsOf(2, 800, 900, func(second int) string { return fmt.Sprintf("0.01,%f,11,0", 0.09-float64(second)*1e-4) })[len(head):]
	if o := run(t, file); o.err != nil || o.Counted["north"] != 0 || o.Counted["all"] == 0 {
		t.Errorf("%+v, %v", o.Result, o.err)
	}
}

func TestAQueueThatWritesZeroAtRestIsNotNorthbound(t *testing.T) {
	file := rowsOf(1, 0, 300, func(second int) string {
		if second < 100 {
			return fmt.Sprintf("0.01,%f,11,180", 0.019-float64(second)*1e-4)
		}
		return "0.01,0.01,0,0"
	})
	if o := run(t, file); o.Counted["north"] != 0 || o.KeptHeadings != 20 {
		t.Errorf("%+v, %v", o.Result, o.err)
	}
}

func TestTheFirstVehicleOfALargeFileDoesNotSpeakForTheOthers(t *testing.T) {
	var file strings.Builder
	file.WriteString(head)
	for second := range enoughRows + 1000 {
		for vehicle, speed := range []string{"40,180", "11,180"} {
			fmt.Fprintf(&file, "%d,%d,%s,bus\n", vehicle, midnight.UnixMilli()+1000*int64(second), southward(speed)(second))
		}
	}
	if o := run(t, file.String()); o.err != nil || o.WrongUnit != enoughRows+1000 {
		t.Errorf("%d rows are left out: %v", o.WrongUnit, o.err)
	}
}

func TestSpeedsThatAreTooLowShowEvenIfVehiclesReportEveryFiveMinutes(t *testing.T) {
	file := head
	for step := range 30 {
		file += fmt.Sprintf("%d,%d,0.01,%f,1.39,180,bus\n", step/6, midnight.UnixMilli()+300_000*int64(step), 0.09-float64(step%6)*0.0135) // 5 m/s
	}
	run(t, file).wantRefusal("far below")
}

func TestAWrongUnitShowsEvenIfVehiclesReportSeldom(t *testing.T) {
	file := head
	for second := 0; second < 36_000; second += 120 {
		file += fmt.Sprintf("1,%d,%s,bus\n", midnight.UnixMilli()+1000*int64(second), southward("40,180")(second))
	}
	run(t, file).wantRefusal("--speed-unit")
}

func TestAnOutageOfTwentyHoursInSteadyTrafficIsNoEmptyRoad(t *testing.T) {
	c, before, after := newCluster(t), drive(1, -24*3600, 0, 5), drive(1, 20*3600, 44*3600, 5)
	c.run(nil, fileOf(before, after)).wantRefusal("00:00:00", "20:00:00", "--covers")
	c.take(covering(-24*time.Hour, 0), before, after)
	if bins := c.take(covering(20*time.Hour, 44*time.Hour), before, after).bins("all"); len(bins) != 2*288 {
		t.Errorf("two days of rows cover %d bins", len(bins))
	}
}

func TestNightsAndShortSundaysAreNoOutages(t *testing.T) {
	for days, sundaysStart := range map[int]int{7: 9, 14: 13} {
		var rows []row
		for day := range days {
			for hour := 6; hour < 22; hour++ {
				if day%7 != 3 || hour >= sundaysStart {
					rows = append(rows, row{1, ((day-days)*24 + hour) * 3600, 5})
				}
			}
		}
		if bins := newCluster(t).take(nil, rows).Bins; bins != (24*days-9)*12+1 {
			t.Errorf("%d days of service cover %d bins", days, bins)
		}
	}
}

func TestAWrongUnitShowsEvenIfPositionsRepeat(t *testing.T) {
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

func TestANewVehicleDoesNotRepairABinOfWhichEveryRowWasUnreadable(t *testing.T) {
	c, bus := newCluster(t), drive(1, 0, 300, 5)
	c.run(nil, fileOf(bus), rowsOf(2, 300, 600, always("0.01,0.01,,0")))
	c.take(additional, bus, drive(3, 300, 600, 5)).want(t, map[string]string{"all": "30 30@0.50"})
}

func TestVehiclesThatReportSeldomDoNotHideTheWrongUnitOfOthers(t *testing.T) {
	for _, speed := range []string{"17.9,180", "6.9,180"} {
		file := rowsOf(1, 0, 600, southward(speed))
		for second := 0; second < 9000; second += 90 {
			file += fmt.Sprintf("2,%d,%s,bus\n", midnight.UnixMilli()+1000*int64(second), southward(speed)(second))
		}
		run(t, file).wantRefusal("--speed-unit")
	}
}

func TestARefusalNamesEveryPauseThatCoversWouldMakeEmpty(t *testing.T) {
	var rows []row
	for hour := range 30 * 24 {
		if day := hour / 24; !(day == 1 && hour%24 < 8 || day == 10 || day == 11 || day == 20 && hour%24 < 9) {
			rows = append(rows, row{1, (hour - 30*24) * 3600, 5})
		}
	}
	at := func(day, hour int) string {
		return "to " + midnight.Add(time.Duration((day-30)*24+hour)*time.Hour).Format(time.DateTime)
	}
	run(t, fileOf(rows)).wantRefusal(at(1, 8), at(12, 0), at(20, 9))
}

func TestAFleetWithAnOutageIsAddedWithoutTouchingThatTime(t *testing.T) {
	c := newCluster(t)
	c.take(nil, drive(2, 0, 3600, 5))
	bins := c.take(additional, drive(1, -24*3600, 0, 5), drive(1, 20*3600, 44*3600, 5)).bins("all")
	if len(bins) != 2*288+12 {
		t.Errorf("two days of one fleet and an hour of another cover %d bins", len(bins))
	}
}

func TestAnAddedFleetsRepairedFileClearsItsUnreadableRows(t *testing.T) {
	for name, repaired := range map[string][]row{"with the same speeds": drive(2, 0, 600, 5), "with others": drive(2, 0, 600, 6)} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.take(nil, drive(1, 0, 600, 5))
			c.run(additional, fileOf(drive(2, 0, 600, 5), drive(3, 0, 300, 5)), rowsOf(3, 300, 600, always("0.01,0.01,,0")))
			c.take(additional, repaired, drive(3, 0, 600, 5)).want(t, map[string]string{"all": "90 90"})
		})
	}
}

func TestAnotherFleetWithAsManyRowsDoesNotPassForARepair(t *testing.T) {
	c, bus := newCluster(t), drive(1, 0, 300, 5)
	c.run(nil, fileOf(bus), rowsOf(2, 0, 300, always("0.01,0.01,,0")))
	c.take(additional, bus, drive(3, 0, 300, 5))
	if bins := c.bins("all"); len(bins) != 1 || bins[0].Observed == 1 {
		t.Errorf("the second vehicle is still unreadable, and the bins are %+v", bins)
	}
}

func TestRowsWithoutAVehicleDoNotPassForRepeats(t *testing.T) {
	rows := strings.ReplaceAll(rowsOf(7, 0, 300, always("0.01,0.01,5,0")), "\n7,", "\n,")
	run(t, rows+rows[len(head):]).want(t, map[string]string{"all": "30@0.50"})
}

func TestRowsWithoutAVehicleThatDifferInSpeedAllCountHoweverOftenTheyAreImported(t *testing.T) {
	anonymous := func(speed string) string {
		return strings.ReplaceAll(rowsOf(7, 0, 300, always("0.01,0.01,"+speed+",10")), "\n7,", "\n,")
	}
	c := newCluster(t)
	c.run(nil, anonymous("5")).want(t, map[string]string{"all": "30"})
	for range 2 {
		c.run(nil, anonymous("5"), anonymous("0"), anonymous("9")).want(t, map[string]string{"all": "90"})
	}
}

func TestTrueSpeedsOnStreetsWithCornersAreNotRefused(t *testing.T) {
	file := head
	for second := 0; second < 900; second += 30 {
		const degreesAMetre = 1 / 111_320.0
		way := float64(second/30%4) * 150 * degreesAMetre // Each step has a corner, and ends 150 m further east and north, or the same back.
		if second/120%2 == 1 {
			way = 600*degreesAMetre - way
		}
		file += fmt.Sprintf("1,%d,%f,%f,%.1f,45,bus\n", midnight.UnixMilli()+1000*int64(second), 0.01+way, 0.01+way, 9.5)
	}
	if err := run(t, file).err; err != nil {
		t.Error(err)
	}
}

func TestTrueSpeedsOfBusesThatStopBetweenReportsAreNotRefused(t *testing.T) {
	file := head
	for minute := range 30 { // They drive at 11 m/s for half of each.
		file += fmt.Sprintf("1,%d,%s,bus\n", midnight.UnixMilli()+60_000*int64(minute), southward("11.1,180")(30*minute))
	}
	if err := run(t, file).err; err != nil {
		t.Error(err)
	}
}

func TestOneVehicleThatWritesZeroAtRestIsNotNorthboundAmongManyThatAre(t *testing.T) {
	// Each drives for 40 s, and stands for 20.
	trip := func(vehicle int, northwards float64, moving, standing int) string {
		return rowsOf(vehicle, 0, 300, func(second int) string {
			lat := 0.01 + northwards*1e-4*float64(second/60*40+min(second%60, 40)-100)/2
			if second%60 < 40 {
				return fmt.Sprintf("0.01,%f,5.5,%d", lat, moving)
			}
			return fmt.Sprintf("0.01,%f,0,%d", lat, standing)
		})[len(head):]
	}
	file := head + trip(0, -1, 180, 0)
	for vehicle := range 9 {
		file += trip(1+vehicle, 1, 0, 0)
	}
	// The first reading of each has no way yet that could bear its 0 out.
	if o := run(t, file); o.err != nil || o.Counted["all"] != 300 || o.Counted["north"] != 9*29 {
		t.Errorf("%+v, %v", o.Result, o.err)
	}
}
