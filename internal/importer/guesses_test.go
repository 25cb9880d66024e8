package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/reading"
)

// rowsOf returns a file with a bus's row every ten seconds. Rest gives a row's lon, lat, speed and heading.
func rowsOf(vehicle, from, to int, rest func(second int) string) string {
	text := []byte(head)
	for second := from; second < to; second += 10 {
		text = fmt.Appendf(text, "%d,%d,%s,bus\n", vehicle, midnight.UnixMilli()+1000*int64(second), rest(second))
	}
	return string(text)
}

func always(rest string) func(int) string { return func(int) string { return rest } }

// southward is a way at 11 m/s, whatever the rows say.
func southward(speedAndHeading string) func(int) string {
	return func(second int) string {
		return fmt.Sprintf("0.01,%f,%s", 0.09-float64(second%600)*1e-4, speedAndHeading)
	}
}

func (o outcome) wantRefusal(words ...string) {
	o.t.Helper()
	for _, word := range words {
		if o.err == nil || !strings.Contains(o.err.Error(), word) {
			o.t.Errorf("the import should be refused with %q, and says: %v", word, o.err)
		}
	}
}

func TestOrdinaryDaysAndHoursAtTheEndsAreNoStrays(t *testing.T) {
	for name, c := range map[string]struct {
		hours int
		rows  []int // of a bin, by the hour of the day
	}{
		"a year":                  {365 * 24, slices.Repeat([]int{2}, 24)},
		"a year without nights":   {365 * 24, append(make([]int, 5), slices.Repeat([]int{2}, 19)...)},
		"a day that ends quietly": {24, append(slices.Repeat([]int{100}, 22), 20, 8)},
	} {
		im := must(New(newCluster(t).city, nil))
		im.Zone = time.FixedZone("", 3600)
		for i := range 12 * c.hours {
			if rows := c.rows[i/12%24]; rows > 0 {
				im.binAt(day.UnixMilli() + int64(i)*im.binMS).readings.length = rows
				im.usable += rows
			}
		}
		if slices.ContainsFunc(im.starts(), im.stray) {
			t.Errorf("%s has strays", name)
		}
	}
}

func TestStraysAreNotCalledImported(t *testing.T) {
	if o := newCluster(t).take(nil, drive(1, 0, 1200, 5), []row{{2, -20_000, 30}}); o.Counted["all"] != 120 || o.Bins != 4 || o.FromMS != midnight.UnixMilli() {
		t.Errorf("%+v", o.Result)
	}
}

func TestAMissingDayOf23HoursIsNoEmptyRoad(t *testing.T) {
	newCluster(t).take(nil, drive(1, -300, 0, 5), drive(1, 23*3600, 23*3600+300, 5)).want(t, map[string]string{"all": "30 30"})
}

func TestAFleetWithTheSameIdsReplacesNothingAndCanBeAdded(t *testing.T) {
	const end = 80_000 // so that some positions have the same hash
	for _, speed := range []string{"5", "7"} {
		c, other := newCluster(t), rowsOf(1, 0, end, always("0.01,0.015,"+speed+",0"))
		c.take(nil, drive(1, 0, end, 5))
		c.run(nil, other).wantRefusal("--add", "--covers")
		for range 2 {
			o, count := c.run(additional, other), uint64(0)
			for _, b := range c.bins("all") {
				count += b.Count
			}
			if o.err != nil || count != 2*end/10 {
				t.Errorf("history has %d readings: %v", count, o.err)
			}
		}
	}
}

func TestUnreadableTimeStaysUnobservedUntilItsOwnFleetIsCorrected(t *testing.T) {
	c := newCluster(t)
	c.run(nil, fileOf(drive(1, 0, 300, 5)), rowsOf(1, 300, 600, always("0.01,0.01,,0"))).want(t, map[string]string{"all": "30 0@0.00"})
	elsewhere := rowsOf(2, 300, 600, always("0.05,0.05,5,0"))
	c.run(nil, elsewhere).wantRefusal("unreadable", "--add")
	c.run(additional, elsewhere).want(t, map[string]string{"all": "30 0@0.00"})
	c.take(additional, drive(3, 300, 400, 5)).want(t, map[string]string{"all": "30 10@0.25"})
	c.take(additional, drive(1, 0, 600, 5)).want(t, map[string]string{"all": "30 40"})
}

func TestABrokenFileAmongGoodOnesIsRefusedByName(t *testing.T) {
	good, coarse := rowsOf(1, 0, 30_000, southward("11,180")), head
	for i := range 60 {
		coarse += fmt.Sprintf("a,DAYT10:00:00Z,0.01,0.005,0,90,bus\nb,DAYT10:00:00Z,0.01,%f,11,90,bus\n", 0.01+float64(i)*1e-4)
	}
	for cause, broken := range map[string]string{
		"every speed is 0":   rowsOf(2, 0, 600, southward("0,180")),
		"in radians":         rowsOf(2, 0, 600, southward("11,3.14")),
		"far above":          rowsOf(2, 0, 600, southward("40,180")),
		"far below":          rowsOf(2, 0, 600, southward("6.9,180")),
		"lost their seconds": coarse,
	} {
		run(t, good, broken).wantRefusal(cause, "/1: ")
	}
}

func TestSpeedsThatContradictTheirPositionsAreTakenIfTheyAreTrusted(t *testing.T) {
	c, file := newCluster(t), rowsOf(2, 0, 600, southward("40,180"))
	c.run(nil, file).wantRefusal("--speed-unit", "--trust-speeds")
	if o := c.run(func(im *Importer) { im.TrustSpeeds = true }, file); o.err != nil || o.Bins != 2 {
		t.Errorf("%+v, %v", o.Result, o.err)
	}
}

func TestBinsThatWereRecordedForATimeBeforeTheQueryAreNotCalledImported(t *testing.T) {
	for _, retention := range []time.Duration{0, 30 * 24 * time.Hour} {
		c := newCluster(t)
		q := c.queries["all"]
		c.retention, q.Created = retention, time.Now().UnixMilli()
		must(0, c.Write(t.Context(), []history.Bin{{Query: q.ID, Generation: q.Key, StartMS: midnight.UnixMilli(), Seconds: 300}}))
		if o := c.take(nil, drive(1, 0, 600, 5)); o.Counted["all"] != 30 || o.Recorded["all"] != (Unused{1, 30}) {
			t.Errorf("%+v", o.Result)
		}
	}
}

func TestARepeatWithAnotherSpeedIsReportedAsSuch(t *testing.T) {
	if o := newCluster(t).take(nil, drive(1, 0, 300, 5), drive(1, 0, 20, 5), drive(1, 50, 80, 9)); o.Repeats != 2 || o.Conflicts != 3 {
		t.Errorf("%+v", o.Result)
	}
}

func TestATrickleOfManyDaysBesideALongFileCoversNothing(t *testing.T) {
	im := must(New(newCluster(t).city, nil))
	for i := -20 * 288; i < 30*288; i++ {
		if rows := 25; i >= 0 || i%12 == 0 && i < -12 {
			if i < 0 {
				rows = 1
			}
			im.binAt(day.UnixMilli() + int64(i)*im.binMS).readings.length = rows
			im.usable += rows
		}
	}
	if covered := slices.DeleteFunc(im.starts(), im.stray); len(covered) != 30*288 {
		t.Errorf("30 days cover %d bins", len(covered))
	}
}

func TestTheFileOfAParkedVehicleIsNotTakenForBroken(t *testing.T) {
	for _, speed := range []string{"0", "0.1"} {
		parked := head
		for second := range 60 {
			parked += fmt.Sprintf("2,%d,%f,0.01,%s,0,bus\n", midnight.UnixMilli()+1000*int64(second), 0.05+float64(second%2)*5e-5, speed)
		}
		if o := run(t, rowsOf(1, 0, 600, southward("11,180")), parked); o.err != nil {
			t.Error(o.err)
		}
	}
}

func TestPositionsThatAreRenewedLessOftenThanSpeedsDoNotContradictThem(t *testing.T) {
	stale := func(rest string) string {
		return rowsOf(1, 0, 600, func(second int) string { return southward(rest)(second / 20 * 20) })
	}
	if o := run(t, stale("11,180")); o.err != nil {
		t.Error(o.err)
	}
	run(t, stale("40,180")).wantRefusal("far above")
}

func TestACorrectionOfUnreadableTimeIsNotAddedUnaskedAmongOtherDays(t *testing.T) {
	c := newCluster(t)
	c.run(nil, fileOf(drive(1, 0, 300, 5), drive(1, 1200, 1500, 5)), rowsOf(1, 300, 1200, always("0.01,0.01,,0")))
	c.refuse("unreadable", drive(1, 300, 1200, 5), drive(1, 1500, 9000, 5))
}

func TestAnImportOfNothingButRepeatsIsNotTakenForUnreadable(t *testing.T) {
	c, one, other := newCluster(t), drive(1, 0, 900, 5), drive(2, 0, 900, 5)
	c.take(nil, one, other)
	c.take(additional, one)
	c.take(nil, one, other).want(t, map[string]string{"all": "60 60 60"})
}

func TestAddingOneOfTwoFleetsAgainKeepsTheOthersUnreadableRows(t *testing.T) {
	c, buses := newCluster(t), drive(2, 0, 600, 5)
	c.run(nil, fileOf(drive(1, 0, 300, 5), buses), rowsOf(1, 300, 600, always("0.01,0.01,,0")))
	c.take(additional, buses).want(t, map[string]string{"all": "60 30@0.50"})
	c.take(nil, drive(1, 0, 600, 5), buses).want(t, map[string]string{"all": "60 60"})
}

func TestRowsWithoutPositionsAreLackedBesideAnotherFleetAndByALaterQuery(t *testing.T) {
	c := newCluster(t)
	c.chosen = []string{"all"}
	c.run(nil, fileOf(drive(1, 0, 300, 5)), rowsOf(1, 300, 600, always(",,5,0")))
	c.chosen = []string{"all", "north"}
	c.take(additional, drive(2, 300, 900, 5)).want(t, map[string]string{"all": "30 30@0.50 30", "north": "30"})
}

// An archiveOfImports takes the bins that the archive's files are made from.
type archiveOfImports struct{ *cluster }

func (archiveOfImports) WriteArchive(context.Context, int64) error { return nil }

func TestTheArchiveAndTheQueriesThatAreMadeFromItLackUnreadableRows(t *testing.T) {
	c, kept := newCluster(t), newCluster(t)
	imports := new(*archive.ImportsQuery)
	imports.Key, kept.queries[imports.ID] = 0, imports
	archived := func(im *Importer) { additional(im); im.IntoArchive(archiveOfImports{kept}, 100) }
	c.chosen = []string{"all"}
	c.run(archived, fileOf(drive(1, 0, 300, 5)), rowsOf(1, 300, 600, always("0.01,0.01,,0")))
	c.chosen = []string{"all", "north"}
	c.take(archived, drive(2, 300, 600, 5)).want(t, map[string]string{"all": "30 30@0.50", "north": "30@0.50"})
	start := reading.SecondOf(midnight.UnixMilli()) + 300
	if got := must(kept.ImportedBins(t.Context(), imports, start, start+300))[start].Observed; got != 0.5 {
		t.Errorf("the archive has observed %v", got)
	}
}
