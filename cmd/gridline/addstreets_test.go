package main

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/change"
	"github.com/gridline/gridline/internal/lab/harness"
)

// School Street runs 37 m from a motorway's line, and Roof Street right over a tunnel. All traffic goes east.
const besideAMotorway = `<osm>
<node id="1" lat="52.10000" lon="5.100"/><node id="2" lat="52.10000" lon="5.105"/><node id="3" lat="52.09967" lon="5.1001"/><node id="4" lat="52.09967" lon="5.1049"/>
<node id="5" lat="52.10200" lon="5.100"/><node id="6" lat="52.10200" lon="5.105"/><node id="7" lat="52.10203" lon="5.100"/><node id="8" lat="52.10203" lon="5.105"/>
<node id="9" lat="52.10400" lon="5.100"/><node id="10" lat="52.10400" lon="5.105"/>
<way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="motorway"/><tag k="name" v="Motorway"/><tag k="maxspeed" v="100"/></way>
<way id="2"><nd ref="3"/><nd ref="4"/><tag k="highway" v="residential"/><tag k="name" v="School Street"/><tag k="oneway" v="yes"/><tag k="maxspeed" v="30"/></way>
<way id="3"><nd ref="5"/><nd ref="6"/><tag k="highway" v="motorway"/><tag k="name" v="Tunnel"/><tag k="maxspeed" v="100"/></way>
<way id="4"><nd ref="7"/><nd ref="8"/><tag k="highway" v="residential"/><tag k="name" v="Roof Street"/><tag k="oneway" v="yes"/><tag k="maxspeed" v="30"/></way>
<way id="5"><nd ref="9"/><nd ref="10"/><tag k="highway" v="primary"/><tag k="name" v="Jam Road"/><tag k="oneway" v="yes"/><tag k="maxspeed" v="50"/></way>
</osm>`

// upFromExtract starts a cluster for the city of an extract.
func upFromExtract(t *testing.T, text string) *harness.Launcher {
	extract := filepath.Join(t.TempDir(), "town.osm")
	check(t, os.WriteFile(extract, []byte(text), 0o600))
	r := &harness.Launcher{Dir: t.TempDir(), CityFile: filepath.Join(t.TempDir(), "town.json"), Flags: "--coordinators 1 --mergers 1 --gateways 1"}
	harness.Launch(t, "init "+extract+" -o "+r.CityFile).MustSucceed(t)
	r.Up(t)
	return r
}

func TestAStreetBesideAMotorwayHasItsOwnSpeedsOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	r := upFromExtract(t, besideAMotorway)
	apiClient := r.Connect(t)
	run := func(command string) string {
		return string(harness.Launch(t, command+" --dir "+r.Dir).MustSucceed(t))
	}
	run("query add-streets --epsilon 0")
	day := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -2)
	rows := "vehicle,t_ms,lon,lat,speed_mps,heading_deg\n"
	for _, at := range []time.Time{day, day.Add(5 * time.Minute)} {
		for vehicle, reading := range []string{"52.09967,7", "52.09994,28", fmt.Sprintf("52.10203,%d", 7+at.Minute())} {
			rows += fmt.Sprintf("%d,%d,5.102,%s,90\n", vehicle+1, at.UnixMilli(), reading)
		}
	}
	file := filepath.Join(t.TempDir(), "readings.csv")
	check(t, os.WriteFile(file, []byte(rows), 0o600))
	run("history import " + file)
	school := must(apiClient.FindPlaces(t.Context(), client.Search{Text: "school"})).Queries[0]
	figures := func() string {
		request := api.HistoryRequest{Queries: []string{school.ID}, Segments: []string{school.Segment}, FromMS: day.UnixMilli(), ToMS: day.UnixMilli() + 300_000}
		a := must(apiClient.History(t.Context(), request))[0]
		return fmt.Sprint(a.Count, a.Values[1].SpeedMPS, a.Above, a.Doubt)
	}
	if got := figures(); got != "1 7 [{8.33 0 0 0}] []" {
		t.Errorf("School Street has the count, p85, share and doubt %s", got)
	}

	route := fmt.Sprintf("%s/v1/queries/streets/travel-time?segments=%s&from_ms=%d&to_ms=%d&step_s=300", r.API[0], school.Segment, day.UnixMilli()+300_000, day.UnixMilli()+900_000)
	var times []api.TravelTime
	request := must(http.NewRequest("GET", route, nil))
	request.Header.Set("Authorization", "Bearer "+r.Token)
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	check(t, json.NewDecoder(response.Body).Decode(&times))
	if len(times) != 2 || times[0].EstimateS == nil || math.Abs(*times[0].EstimateS-times[0].LengthM/7) > 0.1 || times[1].Reason != api.TravelNoData {
		t.Errorf("its travel times are %+v", times)
	}

	corrected := must(apiClient.NetworkMap(t.Context(), "city"))
	for i, s := range corrected.Streets.Features {
		if s.Properties.Name == "School Street" {
			corrected.Streets.Features[i].Properties.LimitMPS = 5.56
		}
	}
	must(apiClient.PutNetwork(t.Context(), "city", corrected))
	limit := func() float64 {
		all := must(apiClient.NetworkMap(t.Context(), "city")).Streets.Features
		return all[slices.IndexFunc(all, func(s api.Street) bool { return s.Properties.Name == "School Street" })].Properties.LimitMPS
	}
	if said := run("query add-streets"); !strings.Contains(said, "there already") || limit() != 5.56 || figures() != "1 7 [{8.33 0 0 0}] []" {
		t.Errorf("after its limit was corrected the command said %s, and left the limit %v and the past %s", said, limit(), figures())
	}
	run("network put city")
	if limit() != 5.56 || figures() != "1 7 [{8.33 0 0 0}] []" {
		t.Errorf("after a put without streets it has the limit %v and the past %s", limit(), figures())
	}

	at := func(minutes time.Duration) string { return day.Add(minutes * time.Minute).Format(time.RFC3339) }
	periods := " --before " + at(0) + ".." + at(5) + " --after " + at(5) + ".." + at(10)
	if got := run("history compare --search tunnel" + periods); !strings.Contains(got, change.Mixed) || strings.Contains(got, "faster") {
		t.Errorf("the tunnel, which gets the readings of the street above it, got a verdict:\n%s", got)
	}
	if got := run("history compare --search roof" + periods); !strings.Contains(got, "no figure") {
		t.Errorf("the street above it got a verdict:\n%s", got)
	}
}

func TestStreetsAreLabelledByTheirKindOfRoadAndEarlierCorridorsStay(t *testing.T) {
	t.Parallel()
	r := upFromExtract(t, besideAMotorway)
	check(t, harness.AddStreetCorridors(t.Context(), r.Connect(t), api.Collection{WindowS: 300, RefreshS: 10}))
	earlier := must(r.Connect(t).Queries(t.Context()))
	expect := func(steps ...[2]string) {
		for _, step := range steps {
			if got := string(harness.Launch(t, step[0]+" --dir "+r.Dir).MustSucceed(t)); !strings.Contains(got, step[1]) {
				t.Errorf("%s printed no %q:\n%s", step[0], step[1], got)
			}
		}
	}
	expect(
		[2]string{"query add-streets --label team=roads", "The 5 earlier queries"},
		[2]string{"query list --segments -l road=primary", "kind=street,road=primary,team=roads"},
		[2]string{"query list -l road=primary,team=roads", "kind=street,road=primary,team=roads"},
		[2]string{"query add-streets --window 1m", "there already"},
		[2]string{"query add-streets --prefix trucks- --class truck", "Registered trucks-streets, which answers for the 5 segments"},
	)
	mustRefuse(t, "query add-streets --network other --dir "+r.Dir, "add --prefix")
	for _, q := range earlier {
		if now := must(r.Connect(t).Query(t.Context(), q.ID)); now.Generation != q.Generation {
			t.Errorf("%s was changed", q.ID)
		}
	}
	expect([2]string{"query rm -l " + ofSingleStreets, "5"})
	if left := must(r.Connect(t).Queries(t.Context())); len(left) != 2 || left[0].WindowS != 300 {
		t.Errorf("removing the corridors left %+v", left)
	}
}
