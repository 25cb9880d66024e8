package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/demo"
	"github.com/gridline/gridline/internal/lab/harness"
)

// These steps of the page's test follow docs/page.md.

const studiedStreet = "Unioninkatu northbound, Yliopistonkatu to Rauhankatu"

// oddZone is 45 minutes off the hour, and an hour or more from midnight, so that its day has history and does not end during the test.
var oddZone = func() string {
	if hour := time.Now().UTC().Hour(); 17 <= hour && hour < 20 {
		return "Australia/Eucla"
	}
	return "Asia/Kathmandu"
}()

func (v pageTest) clickAStreet() {
	// Unlike a keyboard, chromedp types the slash even though the page has taken its key.
	v.do(chromedp.KeyEvent("/"), chromedp.KeyEvent(kb.Backspace), chromedp.KeyEvent("unioninkatu northbound, yliop"))
	v.sees("#list-head", "^1 FOUND")
	v.do(chromedp.KeyEvent(kb.ArrowDown), chromedp.KeyEvent(kb.Enter))
	v.sees("#chosen", studiedStreet+".*limit 40 km/h · by distance driven.*Above the limit")
	v.fill("#search", "")
	v.sees("#query-list", "Downtown")
	v.choose("Around the stadium")
	v.sees("#chosen-name", "stadium")

	// With no more than one stretch on the map, any pixel of colour that is not the stadium's outline is that stretch.
	v.fill("#search", studiedStreet)
	v.sees("#list-head", "^1 FOUND")
	var x, y float64
	harness.Await(v.t, "the stretch is on the map", func() bool {
		_, err := fmt.Sscanf(v.run(`(() => {
			const canvas = document.querySelector(".leaflet-places-pane canvas"), box = canvas.getBoundingClientRect();
			const pixels = new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
			const at = pixels.findLastIndex((abgr) => abgr >>> 24 === 255);
			return [box.x + at %% canvas.width, box.y + Math.floor(at / canvas.width)];
		})()`), "%f,%f", &x, &y)
		v.do(chromedp.MouseClickXY(x, y))
		return err == nil && v.run(`document.getElementById("chosen-name").innerText`) == studiedStreet
	})
	v.fill("#search", "")
	v.fill("#colouring", "usual")
	v.sees("#legend", `last four \w+days at \d+:00.*made up`)
	v.paints(".leaflet-places-pane", "#3fae97")
}

func (v pageTest) studyAStreet() {
	harness.Await(v.t, "the demo has made up its history", func() bool {
		oldest := time.Now().AddDate(0, 0, -demo.HistoryDays).Truncate(15 * time.Minute)
		answers, err := v.apiClient.History(v.t.Context(), api.HistoryRequest{Queries: []string{"stadium"}, FromMS: oldest.UnixMilli(), ToMS: oldest.UnixMilli() + 900_000})
		return err == nil && answers[0].Count > 0
	})
	harness.Await(v.t, "the demo has imported all of it", func() bool { return v.demo.HasSaid("now have history") })
	v.click("#look-back")
	v.sees("#history", "made up")
	zone, err := time.LoadLocation(oddZone)
	check(v.t, err)
	v.click("#zone")
	v.fill("#settings-dialog [name=zone]", v.run(`new Intl.DateTimeFormat("en", {timeZone: %q}).resolvedOptions().timeZone`, zone))
	v.click("#settings-dialog .primary")
	v.click("#units button:last-child")
	v.sees("#results", studiedStreet+".*85th percentile in mph")
	rows := v.download("#results .download")
	column := func(row int, name string) string { return rows[row][slices.Index(rows[0], name)] }
	start, err := time.ParseInLocation(time.DateTime+"-07:00", column(1, "start"), zone)
	check(v.t, err)
	if len(rows) != 1+7*96 || !strings.HasSuffix(column(1, "start"), time.Now().In(zone).Format(" 00:00:00-07:00")) || column(1, "source") != "made up" {
		v.t.Fatalf("the file has %d rows, which begin %q", len(rows), rows[:2])
	}
	answers, err := v.apiClient.History(v.t.Context(), api.HistoryRequest{
		Queries: []string{column(1, "query")}, Segments: []string{column(1, "segment")},
		FromMS: start.UnixMilli(), ToMS: start.AddDate(0, 0, 6).UnixMilli(), StepS: 900, Quantiles: []float64{0.85},
	})
	check(v.t, err)
	for i, a := range answers {
		if mph, _ := strconv.ParseFloat(column(1+i, "p85_mph"), 64); len(a.Values) > 0 && math.Abs(mph-a.Values[0].SpeedMPS/0.44704) > 0.006 {
			v.t.Fatalf("the file has %q for %+v", rows[1+i], a)
		}
	}
	v.click("#units button:first-child")

	v.click("#studies [value=change]")
	v.sees("#results", `Before and after.*`+studiedStreet+`.*−\d.*Slower`)
	v.paints("#results", "#d1521b")
	v.click("#studies [value=today]")
	v.sees("#results", `^[^\n]*\s+Download CSV\s+85th percentile in km/h · \w+ \d+ \w+ \d{4}, against`)
	v.click("#studies [value=week]")
	v.sees("#results .heat", `Mon(\s+\d+){24}\s+Tue`)
	v.click("#studies [value=ranking]")
	v.sees("#results", `Most delay.*of 231 places ranked.*Most changed.*Readings after\s+[^\n]*Unioninkatu`)
	v.click("#studies [value=map]")
	v.sees("#legend", "Of the speed before")
	v.paints(".leaflet-places-pane", "#f2b43c")
}

func (v pageTest) studyABusRoute() {
	v.click("#studies [value=time]")
	v.fill("#search", "route 1")
	v.sees("#list-head", "Select all 11")
	v.click("#tick-all")
	v.fill("#study [name=days]", "mon-fri")
	v.fill("#study [name=start]", "7")
	v.fill("#study [name=end]", "10")
	v.fill("#study [name=measure]", "0.5")
	const table = `11 places.*Median in km/h.*weekdays · 7:00 to 10:00 · buses only.*stop 1: Simonkatu.*stop 2: Asema-aukio.*stop 3: Mikonkatu.*stop 4: Fabianinkatu`
	v.sees("#results", table)
	v.run(`location.hash = location.hash.replace("&colour=usual", "")`) // so that the map chooses its colouring again
	v.do(chromedp.Reload())                                             // the address holds it all
	v.sees("#results", table)
	rows := v.download("#results .download")
	column := func(name string) string { return rows[1][slices.Index(rows[0], name)] }
	from, _ := time.Parse(time.DateTime+"-07:00", column("start"))
	to, _ := time.Parse(time.DateTime+"-07:00", column("end"))
	answers, err := v.apiClient.History(v.t.Context(), api.HistoryRequest{
		Queries: []string{column("query")}, FromMS: from.UnixMilli(), ToMS: to.UnixMilli(), Days: "mon-fri", Hours: "7-10", TZ: oddZone, Quantiles: []float64{0.5}, Partial: true,
	})
	check(v.t, err)
	if want := fmt.Sprintf("%.2f", 3.6*answers[0].Values[0].SpeedMPS); len(rows) != 12 || column("p50_kmh") != want {
		v.t.Errorf("the file has %q, and the first median is %s", rows, want)
	}
	v.click("#studies [value=map]")
	v.paints(".leaflet-places-pane", "#f2b43c")
	if got := v.run(`["search", "colouring", "measure", "vehicles"].map((id) => document.getElementById(id).value)`); got != "route 1,speed,0.5,bus" {
		v.t.Errorf("the route's map shows %s", got)
	}
	v.fill("#search", "")
	v.sees("#legend", "Of the posted limit")
	v.click("#studies [value=time]")
	v.sees("#results", "^11 places.*only the first 8")
	v.paints("#results", "#b0409b")
}

func (v pageTest) useAPhone() {
	fits := func() {
		if width := v.run("document.documentElement.scrollWidth"); width != "360" {
			v.t.Errorf("%s is %s pixels wide", v.run("location.hash"), width)
		}
	}
	v.do(chromedp.EmulateViewport(360, 740))
	for _, view := range [][2]string{{"week", "Darker"}, {"table", "Median, km/h"}, {"change", "verdict"}, {"ranking", "Most changed"}, {"today", "against"}} {
		v.click("#studies [value=" + view[0] + "]")
		v.sees("#results", view[1])
		fits()
	}
	v.click("#show-cluster")
	v.sees("#roles", "24 of 24")
	fits()
	v.click("#show-traffic")
	harness.Await(v.t, "the address is that of the Live tab", func() bool { return !strings.Contains(v.run("location.hash"), "view=") })
	v.sees("#readout", "readings")
	fits()
	v.do(chromedp.EmulateViewport(1440, 900), chromedp.Reload())
	v.sees("#readout", "readings")
	v.run("window.confirm = () => true")
}
