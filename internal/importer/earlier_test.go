package importer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
)

var midnight = day.AddDate(0, 0, 1)

// A row is a reading on the street, so many seconds from midnight.
type row struct{ vehicle, second, mps int }

func fileOf(rows ...[]row) string {
	text := []byte(head)
	for _, r := range slices.Concat(rows...) {
		text = fmt.Appendf(text, "%d,%d,0.01,0.01,%d,0,bus\n", r.vehicle, midnight.UnixMilli()+1000*int64(r.second), r.mps)
	}
	return string(text)
}

// drive returns a row every ten seconds.
func drive(vehicle, from, to, mps int) (rows []row) {
	for second := from; second < to; second += 10 {
		rows = append(rows, row{vehicle, second, mps})
	}
	return rows
}

func additional(im *Importer) { im.Additional = true }

func covering(from, to time.Duration) func(*Importer) {
	return func(im *Importer) { im.Cover(midnight.Add(from), midnight.Add(to)) }
}

func (c *cluster) take(prepare func(*Importer), rows ...[]row) outcome {
	c.t.Helper()
	o := c.run(prepare, fileOf(rows...))
	if o.err != nil {
		c.t.Fatal(o.err)
	}
	return o
}

func (c *cluster) files() map[string][]byte { return c.Store.(*memfiles.Store).Files() }

func (c *cluster) refuse(cause string, rows ...[]row) {
	c.t.Helper()
	before := len(c.files())
	if err := c.run(nil, fileOf(rows...)).err; err == nil || !strings.Contains(err.Error(), cause) || len(c.files()) != before {
		c.t.Errorf("the import stored %d files, and said: %v", len(c.files())-before, err)
	}
}

// has checks each bin's count, mean and bound. Of two rows of one vehicle and time, the later stands.
func (c *cluster) has(id string, rows ...[]row) {
	c.t.Helper()
	speeds := map[[2]int]int{}
	for _, r := range slices.Concat(rows...) {
		speeds[[2]int{r.vehicle, r.second}] = r.mps
	}
	want, got := map[int][2]int{}, map[int][2]int{}
	for report, mps := range speeds {
		step := (86400 + report[1]) / 300
		want[step] = [2]int{want[step][0] + 1, want[step][1] + mps}
	}
	for _, b := range c.bins(id) {
		if b.Count > 0 {
			got[b.Step] = [2]int{int(b.Count), (int(b.Count)*int(b.Mean) + 500) / 1000}
		}
		if b.Observed != 1 || b.Error > 0.3 {
			c.t.Errorf("%+v", b)
		}
	}
	if !maps.Equal(got, want) {
		c.t.Errorf("by bin, the counts and sums of %s are %v, want %v", id, got, want)
	}
}

func TestAStrayRowOfYesterdayIsAddedToYesterdaysImport(t *testing.T) {
	yesterday, today := drive(1, -1800, 0, 10), append(drive(1, 0, 1800, 5), row{2, -1000, 30})
	for _, files := range [][][]row{{yesterday, today}, {today, yesterday}, {yesterday, today, yesterday, today}} {
		c := newCluster(t)
		for _, file := range files {
			c.take(nil, file)
		}
		c.has("all", yesterday, today)
	}
}

func TestStrayRowsCoverNeitherTheirBinsNorTheTimeUntilTheOthers(t *testing.T) {
	for _, rows := range [][][]row{
		{drive(1, 0, 1200, 5), {{2, -20_000, 30}}},
		{drive(1, -600, 600, 5), {{2, -70_000, 30}, {2, -9000, 30}, {2, -1500, 30}, {2, 2000, 30}}},
	} {
		newCluster(t).take(nil, rows...).want(t, map[string]string{"all": "30 30 30 30"})
	}
	night := []row{{1, 0, 5}, {1, 600, 5}}
	newCluster(t).take(nil, night, drive(1, 900, 950, 5), drive(1, 1200, 1800, 5)).want(t, map[string]string{"all": "1 0 1 5 30 30"})
}

func TestStrayRowsAreReported(t *testing.T) {
	if got := newCluster(t).take(nil, drive(1, 0, 1200, 5), []row{{2, -20_000, 30}}).Strays; got != 1 {
		t.Errorf("%d rows are called strays", got)
	}
}

func TestAStrayRowCountsInABinThatAnotherImportFoundEmpty(t *testing.T) {
	files := [][]row{{{1, -1500, 5}, {1, -900, 5}}, append(drive(1, 0, 600, 5), row{2, -1000, 30})}
	for first := range files {
		c := newCluster(t)
		c.take(nil, files[first])
		c.take(nil, files[1-first]).want(t, map[string]string{"all": "1 1 1 30 30"})
	}
}

func TestAQueryThatMissedAnImportLacksItsBinsUntilThatIsRepeated(t *testing.T) {
	c, first, other := newCluster(t), drive(1, 0, 900, 5), append(drive(2, 0, 300, 9), drive(2, 600, 1200, 9)...)
	c.chosen = []string{"all"}
	c.take(nil, first)
	c.chosen = []string{"all", "north"}
	c.take(additional, other).want(t, map[string]string{"all": "60 30 60 30", "north": "30"})
	c.take(additional, first).want(t, map[string]string{"all": "60 30 60 30", "north": "60 30 60 30"})
}

func TestFilesThatOverlapAtTheirEdgesCountEachReadingOnceInAnyOrder(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		files := make([][]row, 4)
		for second := -1800; second < 1800; second += 3 {
			r := row{random.IntN(5), second, 1 + random.IntN(20)}
			arrival := 1800 + second + random.IntN(60) + random.IntN(100)/99*1500
			for i := range files {
				if 1000*i-100 <= arrival && arrival < 1000*i+1100 {
					files[i] = append(files[i], r)
				}
			}
		}
		c := newCluster(t)
		for n, i := range append(random.Perm(4), random.Perm(4)...) {
			c.take(nil, files[i])
			if n%3 == 2 {
				must(0, c.Compact(t.Context(), time.Now().Add(time.Hour), time.Time{}))
			}
		}
		c.has("all", files...)
	}
}

func TestACorrectedFileReplacesItsOwnReadingsAndNoOthers(t *testing.T) {
	c, today := newCluster(t), append(drive(1, 0, 1800, 5), row{2, -1000, 30})
	c.take(nil, drive(1, -1800, 0, 10))
	c.take(nil, today)
	corrected := append(drive(1, -1800, -1200, 10), drive(1, -1200, 0, 12)...)
	if o := c.take(nil, corrected); o.ImportedBefore != 60 || o.Corrected != 120 {
		t.Errorf("%+v", o.Result)
	}
	c.has("all", corrected, today)
}

func TestFilesThatMayCorrectAnImportOrAddToItAreRefusedUntilThatIsSaid(t *testing.T) {
	c, first, other := newCluster(t), drive(1, 0, 1800, 5), drive(2, 0, 1800, 9)
	c.take(nil, first)
	c.refuse("--add", other)
	c.take(additional, other)
	c.has("all", first, other)

	c.refuse("--covers", first[:50], first[60:], other)
	c.refuse("another speed, position, heading, class or tag to 1 imported", []row{{1, 1790, 6}}, drive(1, 1800, 3600, 5))
	c.take(covering(0, 30*time.Minute), first[:20], first[70:])
	c.has("all", first[:20], first[70:])
}

func TestQueriesThatHaveHadDifferentImportsEachCountAReadingOnce(t *testing.T) {
	c, files := newCluster(t), [][]row{drive(1, -1800, 100, 5), drive(1, -1800, 200, 5), drive(1, 50, 1800, 5)}
	for i, chosen := range [][]string{{"all"}, {"north"}, {"all", "north", "buses"}} {
		c.chosen = chosen
		c.take(nil, files[i])
	}
	c.has("all", files...)
	c.has("north", files...)
	c.has("buses", files[2][25:]) // Its first bin is known to lack readings.
}

func TestBinsWithoutUsableFingerprintsAreNotAddedTo(t *testing.T) {
	today := append(drive(1, 0, 1800, 5), row{2, -100, 30})
	c := newCluster(t)
	counts := api.ImportedBin{StartMS: midnight.UnixMilli() - 300_000, SpeedsCMPS: []uint16{700}, Counts: []uint32{1}}
	must(0, c.Write(t.Context(), []history.Bin{must(history.Imported(c.queries["all"], &counts, 300, 5))}))
	c.refuse("an earlier version", today)
	c.take(covering(0, 30*time.Minute), today)
	c.has("all", today[:180], []row{{9, -1, 7}})

	c = newCluster(t)
	c.take(nil, drive(1, -300, 0, 5))
	for name, data := range c.files() {
		if strings.HasSuffix(name, "-300") {
			must(0, c.Store.Write(t.Context(), name, append([]byte{^data[0]}, data[1:]...)))
		}
	}
	c.refuse("damaged", today)
}

func TestTwoImportsToOneBinAtOnceBothCount(t *testing.T) {
	c, yesterday, today := newCluster(t), drive(1, -1800, 100, 10), drive(1, 100, 1800, 5)
	files := c.Store.(*memfiles.Store)
	files.Before = func(call, name string) error {
		if strings.EqualFold(call, "write") && strings.HasSuffix(name, ".parquet") {
			files.Before = nil
			c.take(nil, yesterday)
		}
		return nil
	}
	c.take(nil, today)
	c.has("all", yesterday, today)
}

func TestFingerprintsGoWithTheBinsThatReferToThem(t *testing.T) {
	c := newCluster(t)
	c.take(nil, drive(1, 0, 1800, 5))
	once := len(c.files())
	c.take(nil, drive(1, 0, 1800, 6))
	must(0, c.Compact(t.Context(), time.Now().Add(time.Hour), time.Time{}))
	if len(c.files()) != once {
		t.Errorf("the store has %q", slices.Sorted(maps.Keys(c.files())))
	}
}

// The other import runs whole before each call that the first makes of the store, and the first then gets each number of further changes.
func TestAnImportCountsThoughAnotherToItsBinsCrashesAtAnyPoint(t *testing.T) {
	whole, crashing := drive(1, -600, 100, 10), drive(1, 100, 600, 5)
	for name, prepare := range map[string]func(*Importer){"adding": nil, "replacing": covering(-10*time.Minute, 5*time.Minute)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for pause, paused := 1, true; paused; pause++ {
				for further, crashed := 0, true; crashed; further++ {
					c, calls, changes := newCluster(t), 0, 0
					c.chosen, paused, crashed = []string{"all"}, false, false
					other := *c
					other.clock = -time.Minute
					files, aside := c.Store.(*memfiles.Store), false
					files.Before = func(call, _ string) error {
						if aside {
							return nil
						}
						calls++
						if calls == pause {
							aside, paused = true, true
							other.take(prepare, whole)
							aside = false
						}
						if paused && (call == "write" || call == "remove") {
							changes++
						}
						crashed = changes > further
						if crashed {
							return errors.New("crashed")
						}
						return nil
					}
					c.once = true
					c.run(nil, fileOf(crashing))
					files.Before = nil
					if paused {
						c.take(nil, crashing)
						c.has("all", whole, crashing)
					}
					if t.Failed() {
						t.Fatalf("with a pause before call %d, and a crash %d changes later", pause, further)
					}
				}
			}
		})
	}
}

func TestACorrectedClassIsNeverTakenForARepeat(t *testing.T) {
	c, all := newCluster(t), drive(1, 0, 900, 5)
	c.take(nil, all)
	asCars := func(rows []row) string { return strings.ReplaceAll(fileOf(rows), "bus", "car") }
	if err := c.run(nil, asCars(all[10:70])).err; err == nil || !strings.Contains(err.Error(), "class or tag") {
		t.Errorf("a correction of a part of a bin gives: %v", err)
	}
	if o := c.run(nil, asCars(all)); o.err != nil || o.Corrected != len(all) {
		t.Errorf("%d readings are corrected: %v", o.Corrected, o.err)
	}
	c.want(t, map[string]string{"buses": "0 0 0"})
}

func TestNoCorrectedTagPassesForTheOldOne(t *testing.T) {
	c, all := newCluster(t), drive(1, 0, 300, 5)
	tagged := func(rows []row, tag string) string {
		header, rest, _ := strings.Cut(fileOf(rows), "\n")
		return header + ",tag\n" + strings.ReplaceAll(rest, "\n", ","+tag+"\n")
	}
	must(0, c.run(nil, tagged(all, "acme")).err)
	for i := range 512 {
		tag := fmt.Sprint("fleet", i)
		if err := c.run(func(im *Importer) { im.Additional = true }, tagged(all[:10], tag)).err; err == nil || !strings.Contains(err.Error(), "class or tag") {
			t.Fatalf("a correction of a part of a bin to %s gives: %v", tag, err)
		}
	}
}

func TestFilesWithoutAClassReplaceTheBusesOfTheirTimeToo(t *testing.T) {
	c, all := newCluster(t), drive(1, 0, 600, 5)
	c.take(nil, all)
	if o := c.run(covering(0, 10*time.Minute), strings.ReplaceAll(fileOf(all), "bus", "other")); o.err != nil || len(o.LackClasses) > 0 {
		t.Errorf("it leaves out %v: %v", o.LackClasses, o.err)
	}
	if slices.ContainsFunc(c.bins("buses"), func(a history.Answer) bool { return a.Count > 0 }) {
		t.Error("the replaced readings still count as buses")
	}
}

func TestAThinnedReadingHasTheHeadingOfItsLastMetres(t *testing.T) {
	text := []byte("vehicle,time,lon,lat,speed_mps\n")
	for vehicle := range 100 {
		for second := range 300 { // Each comes from far to the west, and then goes north along the street for 30 s.
			east, north := min(second%60-30, 0), max(second%60-30, 0)
			text = fmt.Appendf(text, "%d-%d,%d,%f,%f,22\n", vehicle, second/60, midnight.UnixMilli()+1000*int64(second), 0.01+0.0002*float64(east), 0.001+0.0002*float64(north))
		}
	}
	o := newCluster(t).run(func(im *Importer) { im.ThinTo = 30 * time.Second }, string(text))
	if o.err != nil || 10*o.Counted["north"] < 9*o.Counted["all"] {
		t.Errorf("of %d readings on the street, %d go north: %v", o.Counted["all"], o.Counted["north"], o.err)
	}
}
