package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
)

// An office uses a cluster with an archive through the commands.
type office struct {
	*harness.Launcher
	t        *testing.T
	city     city.File
	midnight time.Time // of a few days ago
}

func openOffice(t *testing.T, file city.File, store string) office {
	file.ArchiveDays = 40
	o := office{&harness.Launcher{Dir: t.TempDir(), CityFile: harness.WriteCity(t, file), Flags: "--history-store " + store}, t, file, time.Now().UTC().Truncate(oneDay).Add(-3 * oneDay)}
	o.Up(t)
	return o
}

func (o office) says(line, pattern string) {
	o.t.Helper()
	if got := harness.Launch(o.t, line+" --dir "+o.Dir).MustSucceed(o.t); !regexp.MustCompile("(?s)" + pattern).Match(got) {
		o.t.Errorf("gridline %s printed no %q:\n%s", line, pattern, got)
	}
}

// file has a row without heading or class for each second of some spans, which count from midnight. They are in the middle of the city.
func (o office) file(mps int, spans ...[2]int) string {
	text, box, path := []byte("vehicle,t_ms,lon,lat,speed_mps\n"), o.city.BBox, filepath.Join(o.t.TempDir(), "readings.csv")
	for vehicle, span := range spans {
		for second := span[0]; second < span[1]; second++ {
			text = fmt.Appendf(text, "%d,%d,%f,%f,%d\n", vehicle, o.midnight.UnixMilli()+1000*int64(second), (box[0]+box[2])/2, (box[1]+box[3])/2, mps)
		}
	}
	check(o.t, os.WriteFile(path, text, 0o600))
	return path
}

func TestImportedReadingsCountOnceInQuestionsAndOutliveTheirCluster(t *testing.T) {
	long.Waits(t, "it starts two clusters")
	t.Parallel()
	store, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup.json")
	o := openOffice(t, harness.City(3), store)
	hours := fmt.Sprintf(" --unit mps --step 1h --from %s --to %s", o.midnight.Add(-time.Hour).Format(time.RFC3339), o.midnight.Add(time.Hour).Format(time.RFC3339))
	yesterday, today := o.file(10, [2]int{-3600, 100}), o.file(10, [2]int{-100, 3600}, [2]int{-2000, -1999})
	o.says("query add all", "Registered")
	o.says("history import "+yesterday, "The archive has 3700 of the readings, of which 3700 are new")
	o.says("history import "+today, "The archive has 3701 of the readings, of which 3501 are new")
	o.says("history import "+yesterday, "of which 0 are new")
	for _, useless := range []string{o.file(10), o.file(10, [2]int{90_000, 90_100})} {
		refused := harness.Launch(t, "history import "+useless+" --covers 3d..2d --tz UTC --dir "+o.Dir)
		<-refused.Ended
		if refused.ProcessState.Success() || !refused.HasSaid("nothing was imported") {
			t.Errorf("a file with no row of the period that it covers gives: %s", &refused.Errors)
		}
	}
	const once = `ok +3601 +10\.0 .*ok +3600 +10\.0 `
	o.says("history all"+hours, once)
	o.says("query ask"+hours, once)
	o.says("query ask --heading north"+hours, `OBSERVED % +WITHOUT HEADING [^\n]*\n[^\n]*empty +0 +0 +3601 `)
	o.says("query ask --class bus"+hours, `OBSERVED % +WITHOUT CLASS [^\n]*\n[^\n]*empty +0 +0 +3601 `)
	o.says("backup "+backup, "1 query and")
	edit := func(old, new string) {
		check(t, os.WriteFile(backup, bytes.Replace(must(os.ReadFile(backup)), []byte(old), []byte(new), 1), 0o600))
	}
	edit(`"all":{`, `"all":{"name":"Everywhere",`)
	o.says("restore "+backup, "1 query and")
	o.says("history all"+hours, "Everywhere.*"+once)
	o.Process.Signal(syscall.SIGTERM)

	next := openOffice(t, harness.City(3), store)
	next.midnight = o.midnight
	edit(`"all":{`, `"town":{`)
	for range 2 {
		next.says("restore "+backup, "1 query has its history.*is read from the store's folder")
		next.says("history list", "No history of a deleted query")
		next.says("history town"+hours, once)
		next.says("query ask"+hours, once)
	}
	next.says("history import "+next.file(20, [2]int{1800, 4000}), "of which 400 are new.*1800 of them now have another speed")
	const corrected = `ok +3601 .*ok +3600 [^\n]* 20\.0 +15\.0 `
	next.says("history town"+hours, corrected)
	next.says("query ask"+hours, corrected)

	next.says("query add plain", "Registered")
	next.says("query add filled --backfill 5d", "Registered")
	harness.Await(t, "the backfill", func() bool {
		return regexp.MustCompile("(?s)" + corrected).Match(harness.Launch(t, "history filled"+hours+" --dir "+next.Dir).MustSucceed(t))
	})
	fleet := next.file(30, [2]int{}, [2]int{}, [2]int{-3600, 3600})
	for range 2 {
		next.says("history import --add "+fleet, "The archive has 7200")
		for _, command := range []string{"history town", "history plain", "history filled", "query ask"} {
			next.says(command+hours, `ok +7201 .*ok +7200 `)
		}
	}
	var atOnce sync.WaitGroup
	for vehicle := 3; vehicle < 7; vehicle++ {
		running := harness.Launch(t, "history import --add "+next.file(5, append(make([][2]int, vehicle), [2]int{0, 100})...)+" --dir "+next.Dir)
		atOnce.Go(func() { <-running.Ended })
	}
	atOnce.Wait()
	for _, command := range []string{"history town", "history plain", "history filled", "query ask"} {
		next.says(command+hours, `ok +7201 .*ok +7600 `)
	}
}

func TestAPlaceThatWasJustDrawnShowsItsLastMonthAndWhatCanStillGrow(t *testing.T) {
	t.Parallel()
	v, file := openBrowser(t), harness.City(3)
	file.HistoryBinS, file.LateS = 15, 599
	o := openOffice(t, file, t.TempDir())
	o.says("history import "+o.file(10, [2]int{0, 600}), "The archive has 600")
	options := o.ClientOptions()
	v.do(chromedp.Navigate(options.API[0] + "/#token=" + options.Token))
	v.sees("#health", "Live")
	v.click("#draw-area")
	var x, y float64
	must(fmt.Sscan(v.run(`(({ x, y, width, height }) => [x + width / 2, y + height / 2].join(" "))(document.querySelector("#map").getBoundingClientRect())`), &x, &y))
	for _, corner := range [][2]float64{{-250, -120}, {0, -120}, {0, 120}, {-250, 120}} { // The city lies to the left of the legend.
		v.do(chromedp.MouseClickXY(x+corner[0], y+corner[1]))
	}
	v.click("#query-form .primary")
	v.sees("#chosen-past", `Last 30 days: Median 36\.0 km/h.* 600 readings · Under 1% recorded`)
	v.click("#look-back")
	v.sees("#results .plot", "")
	v.sees("#history-growth", "comes from the archive")

	o.says("query add plain", "Registered")
	now := time.Now()
	v.run(`location.hash = "view=history&query=plain&show=week&period=dates&from=%s&to=%s"`, now.AddDate(0, 0, -1).Format(time.DateOnly), now.AddDate(0, 0, 1).Format(time.DateOnly))
	home := file.Stations[0]
	keepSending(t, nodesOf(o.Launcher, "station")[0].HTTP, options.Token, func(report reportFunc) { report("car", 0, home.Lon, home.Lat, 5) })
	v.sees("#history-growth", `Counts what had arrived by \d+:\d\d\. Late readings can still add`)
}
