package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/harness"
)

// Ring Road is 1,370 m long, in three segments. Quay Street meets it at its start, and Hill Street at its end.
const ringRoad = `<osm>
<node id="1" lat="52.100" lon="5.100"/><node id="2" lat="52.100" lon="5.120"/><node id="3" lat="52.104" lon="5.100"/><node id="4" lat="52.104" lon="5.120"/>
<way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="motorway"/><tag k="name" v="Ring Road"/><tag k="maxspeed" v="90"/></way>
<way id="2"><nd ref="3"/><nd ref="1"/><tag k="highway" v="residential"/><tag k="name" v="Quay Street"/></way>
<way id="3"><nd ref="2"/><nd ref="4"/><tag k="highway" v="residential"/><tag k="name" v="Hill Street"/></way>
</osm>`

func TestAnOfficeFindsItsMorningQueueAndWhatThatCostsARoute(t *testing.T) {
	t.Parallel()
	r := upFromExtract(t, ringRoad)
	run := func(command string) string {
		return string(harness.Launch(t, command+" --dir "+r.Dir).MustSucceed(t))
	}
	run("query add-streets")
	monday := time.Now().UTC().Truncate(7*24*time.Hour).AddDate(0, 0, -7)
	var rows strings.Builder
	rows.WriteString("vehicle,t_ms,lon,lat,speed_mps,heading_deg\n")
	for at := monday.Add(6 * time.Hour); at.Before(monday.Add(34 * time.Hour)); at = at.Add(30 * time.Second) {
		for segment, lon := range []float64{5.103, 5.110, 5.117} {
			mps := 25
			if at.Hour() == 7 && segment < 2 {
				mps = 5
			}
			fmt.Fprintf(&rows, "%d%d,%d,%v,52.1,%d,90\n", at.Unix(), segment, at.UnixMilli(), lon, mps)
		}
	}
	file := filepath.Join(t.TempDir(), "readings.csv")
	check(t, os.WriteFile(file, []byte(rows.String()), 0o600))
	run("history import " + file)
	period := fmt.Sprintf(" --tz UTC --from %sT06:00 --to %sT10:00", monday.Format(time.DateOnly), monday.AddDate(0, 0, 1).Format(time.DateOnly))
	for command, want := range map[string]string{
		"travel quay hill":                                `(?s)^1368 m by Ring Road. It takes 55s at the limits.\nIt begins on Ring Road eastbound.*, and ends on Ring Road eastbound.*estimates`,
		"travel quay hill" + period:                       `mon-fri 6-10 +1m31s +37s +55s +3m21s +3m21s +1.67 +3.67 +3.65 +32 `,
		"travel 5.1,52.1 5.11,52.1 --step 1h" + period:    `(?s)^684 m.*07:00:00 +27s +0s +1.00.*08:00:00 +2m17s +1m49s +5.00`,
		"travel quay hill --step 1h --hours 7-8" + period: `NOTE\n[^\n]* 07:00:00 [^\n]*\n[^\n]* 07:00:00 [^\n]*\n$`,
		"travel quay hill --step 1d --tz Europe/Amsterdam --from 2026-10-24 --to 2026-10-27": `(?s)10-24 00:00:00.*10-25 00:00:00.*10-26 00:00:00`,
		"bottlenecks" + period:                                                     `(?s)^1 bottleneck was found.\n.*Ring Road eastbound.* 2 +2h0m0s .* 07:00:00 +912 m +2m26s`,
		"bottlenecks --hours 8-7" + period:                                         `^0 bottlenecks were found.\n$`,
		"bottlenecks -l road=minor" + period:                                       `^0 bottlenecks`,
		"alert add queues --bottleneck --min-length 500 --below-share-of-usual 60": `has a bottleneck of 500 m or more below 60% of the usual speeds\. 7 segments`,
		"alert add slow -q streets --below-share-of-usual 60":                      `mean by time of streets is below 60% of what is usual`,
	} {
		if got := run(command); !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("%s printed no %s:\n%s", command, want, got)
		}
	}
	delay := func(period string) float64 {
		var worst struct{ Ranking []struct{ Delay float64 } }
		check(t, json.Unmarshal([]byte(run("worst --json"+period)), &worst))
		return worst.Ranking[0].Delay
	}
	day := monday.Format(time.DateOnly)
	if chosen, alone := delay(period+" --days mon --hours 7-8"), delay(" --tz UTC --from "+day+"T07:00 --to "+day+"T08:00"); math.Abs(chosen/alone-1) > 0.05 {
		t.Errorf("an hour that is chosen from a period has the delay %v, and by itself %v", chosen, alone)
	}
	if shown := run("alert show slow"); strings.Contains(shown, "the first 0") {
		t.Error(shown)
	}
	mustRefuse(t, "travel -75.5,39.7 hill --dir "+r.Dir, "no street is within 200 m of longitude -75.5")
	mustRefuse(t, "travel hill quay --dir "+r.Dir, "no way")
	mustRefuse(t, "alert add none -q streets --dir "+r.Dir, "give one of")
	mustRefuse(t, "alert add short -q streets --below 5 --min-length 100 --dir "+r.Dir, "only a bottleneck has a length")
}
