package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/wallclock"
)

func TestInitFindsTheZoneOfTheRoadsAndNamesASecond(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		roads       [][2]float64
		flags       string
		zone, words string
	}{
		{[][2]float64{{-97.74, 30.27}}, "", "America/Chicago", "zone is America/Chicago.\n"},
		{[][2]float64{{24.15, 65.85}, {24.16, 65.85}, {24.11, 65.83}}, "", "Europe/Helsinki", "33% of the roads lie in Europe/Stockholm"},
		{[][2]float64{{-97.74, 30.27}}, " --tz America/Denver", "America/Denver", "zone is America/Denver.\n"},
	} {
		text := `<osm version="0.6">`
		for i, p := range c.roads {
			text += fmt.Sprintf(`<node id="%d" lon="%f" lat="%f"/><node id="%d" lon="%[2]f" lat="%[5]f"/>`, 2*i+1, p[0], p[1], 2*i+2, p[1]+0.001)
		}
		for i := range c.roads {
			text += fmt.Sprintf(`<way id="%d"><nd ref="%d"/><nd ref="%d"/><tag k="highway" v="primary"/></way>`, i+1, 2*i+1, 2*i+2)
		}
		extract, out := filepath.Join(t.TempDir(), "town.osm"), filepath.Join(t.TempDir(), "city.json")
		check(t, os.WriteFile(extract, []byte(text+"</osm>"), 0o600))
		said := string(harness.Launch(t, "init "+extract+" -o "+out+c.flags).MustSucceed(t))
		if zone := must(city.Load(out)).TimeZone; zone != c.zone || !strings.Contains(said, c.words) {
			t.Errorf("wrote %s, and said: %s", zone, said)
		}
		mustRefuse(t, "init "+extract+" -o "+out+" --overwrite --tz Local", "IANA name")
	}
}

func TestEveryLocalTimeIsInTheCitysZone(t *testing.T) {
	t.Parallel()
	file := harness.SmallCity()
	file.ArchiveDays = 400
	up := &harness.Launcher{Dir: t.TempDir(), CityFile: harness.WriteCity(t, file)}
	up.Up(t)
	run := func(command string, want ...string) {
		t.Helper()
		said := string(harness.Launch(t, command+" --dir "+up.Dir).MustSucceed(t))
		if slices.ContainsFunc(want, func(text string) bool { return !strings.Contains(said, text) }) {
			t.Errorf("%s: want %q in:\n%s", command, want, said)
		}
	}
	gateways := up.Connect(t)
	area := api.Box(file.BBox[0], file.BBox[1], file.BBox[2], file.BBox[3])
	must(gateways.PutQuery(t.Context(), "all", api.Query{Area: area, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1}))
	made := time.Now()
	run("time-zone", "has no time zone")
	mustRefuse(t, "time-zone Mars/Olympus --dir "+up.Dir, "IANA name")
	run("time-zone America/Chicago", "is America/Chicago")
	harness.Await(t, "every gateway has the zone", func() bool {
		return !slices.ContainsFunc(up.API, func(url string) bool {
			return !strings.Contains(string(harness.Launch(t, "time-zone --api "+url+" --token "+up.Token).MustSucceed(t)), "Chicago")
		})
	})

	// A reading at 7:30 on the days before and after the clocks last changed.
	zone := must(wallclock.Zone("America/Chicago"))
	changed, _ := time.Now().AddDate(0, 0, -4).In(zone).ZoneBounds()
	first, last, end := wallclock.StartOfDay(changed, -1), wallclock.StartOfDay(changed, 1), wallclock.StartOfDay(changed, 2)
	rows := "vehicle,time,lon,lat,speed_mps\n"
	for _, day := range []time.Time{first, last} {
		rows += fmt.Sprintf("a,%s 07:30:00,%f,%f,10\n", day.Format(time.DateOnly), file.Stations[0].Lon, file.Stations[0].Lat)
	}
	readings := filepath.Join(t.TempDir(), "old.csv")
	check(t, os.WriteFile(readings, []byte(rows), 0o600))
	run("history import "+readings+" --covers "+first.Format(time.DateOnly)+".."+end.Format(time.DateOnly), "from "+first.Format(time.DateOnly)+" 00:00")
	for tz, want := range map[string]uint64{"": 2, "UTC": 0} {
		period := api.Period{FromMS: first.UnixMilli(), ToMS: end.UnixMilli(), GroupBy: api.ByHour, TZ: tz}
		kept := must(gateways.History(t.Context(), api.HistoryRequest{FromMS: period.FromMS, ToMS: period.ToMS, Hours: "7-8", TZ: tz}))
		asked := must(gateways.AskPeriod(t.Context(), api.Question{Area: area, Quantiles: []float64{0.5}, Period: period}, nil))
		if kept[0].Count != want || asked[7].Count != want {
			t.Errorf("with tz %q, history has %d readings at 7:00, and the archive %d", tz, kept[0].Count, asked[7].Count)
		}
	}
	saved := filepath.Join(t.TempDir(), "saved.csv")
	run("history all --step 1h --hours 7-8 -o " + saved + " --from " + first.Format(time.DateOnly) + " --to " + end.Format(time.DateOnly))
	if text := readText(t, saved); !strings.Contains(text, "07:00:00-05:00") || !strings.Contains(text, "07:00:00-06:00") || strings.Count(text, ",ok,1,") != 2 {
		t.Errorf("the file has:\n%s", text)
	}
	at := made.Truncate(time.Second).In(zone)
	run("watch all -n 1 --after "+at.Format(time.RFC3339), at.Add(time.Second).Format(time.TimeOnly))
	run("watch all -n 1 --tz Asia/Kolkata --after "+at.Format(time.RFC3339), at.Add(time.Second).In(must(wallclock.Zone("Asia/Kolkata"))).Format(time.TimeOnly))
	run("export all -n 1 --overwrite -o " + saved + " --after " + at.Format(time.RFC3339))
	if text := readText(t, saved); !strings.Contains(text, at.Format(time.RFC3339)) {
		t.Errorf("the export has:\n%s", text)
	}
	run("export all -n 1 --resume -o " + saved)

	// A backup carries it to another cluster, and a new zone in the city file takes its place.
	backup, other := filepath.Join(t.TempDir(), "backup.json"), harness.Up(t, "--coordinators 1 --mergers 1 --gateways 1")
	run("backup " + backup)
	harness.Launch(t, "restore "+backup+" --no-history --dir "+other.Dir).MustSucceed(t)
	if zone := must(other.Connect(t).City(t.Context())).TimeZone; zone != "America/Chicago" {
		t.Errorf("the restored cluster has the zone %q", zone)
	}
	check(t, up.Process.Signal(syscall.SIGTERM))
	<-up.Ended
	file.TimeZone = "Asia/Tokyo"
	up.CityFile = harness.WriteCity(t, file)
	up.Up(t)
	gateways = up.Connect(t)
	harness.Await(t, "the file's zone is in force", func() bool { return must(gateways.TimeZone(t.Context())) == "Asia/Tokyo" })
}
