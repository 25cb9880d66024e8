package main

import (
	"fmt"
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
	find := func(name string) api.Registered {
		list, err := apiClient.FindQueries(t.Context(), client.Search{Text: name})
		if check(t, err); list.Total != 1 {
			t.Fatalf("found %d queries for %s", list.Total, name)
		}
		return list.Queries[0]
	}
	run("query add-streets --kind minor --epsilon 0") // the motorways are not chosen
	school, roof := find("school"), find("roof")
	if school.MixedWith != "" || roof.MixedWith != "Tunnel" || len(roof.ThresholdsMPS) > 0 {
		t.Errorf("registered %+v and %+v", school, roof)
	}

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
	figures := func() string {
		answers, err := apiClient.History(t.Context(), api.HistoryRequest{Queries: []string{school.ID}, FromMS: day.UnixMilli(), ToMS: day.UnixMilli() + 300_000})
		check(t, err)
		return fmt.Sprint(answers[0].Count, answers[0].Values[1].SpeedMPS, answers[0].Above)
	}
	if got := figures(); got != "1 7 [{8.33 0 0 0}]" {
		t.Errorf("School Street has the count, p85 and share %s", got)
	}
	run("query change " + school.ID + " --limit 20")
	if got := figures(); got != "1 7 [{5.56 1 1 1}]" {
		t.Errorf("with a lower limit it has %s", got)
	}
	if said := run("query add-streets --kind minor"); !strings.Contains(said, "1 earlier queries, such as "+school.ID+", have another limit") || figures() != "1 7 [{5.56 1 1 1}]" {
		t.Errorf("it said %s, and left %s", said, figures())
	}
	if run("query add-streets --kind minor --limits"); figures() != "1 7 [{8.33 0 0 0}]" {
		t.Errorf("with its street's limit it has %s", figures())
	}
	at := func(minutes time.Duration) string { return day.Add(minutes * time.Minute).Format(time.RFC3339) }
	if got := run("history compare " + roof.ID + " --before " + at(0) + ".." + at(5) + " --after " + at(5) + ".." + at(10)); !strings.Contains(got, change.Mixed) || strings.Contains(got, "faster") {
		t.Errorf("a mixed street got a verdict:\n%s", got)
	}

	// A query that was made with the whole width is marked, and keeps its history until it is replaced.
	check(t, apiClient.DeleteQuery(t.Context(), school.ID))
	school.WidthM = 20
	_, err := apiClient.PutQuery(t.Context(), school.ID, school.Query)
	check(t, err)
	if said := run("query add-streets"); !strings.Contains(said, "--replace") || find("school").MixedWith != "Motorway" {
		t.Errorf("it said %s, and left %+v", said, find("school"))
	}
	if run("query add-streets --replace"); find("school").MixedWith != "" || find("school").WidthM != 13 || find("roof").FirstGeneration != roof.FirstGeneration {
		t.Errorf("replacing left %+v and %+v", find("school"), find("roof"))
	}
}

func TestStreetsAreLabelledByTheirKindOfRoadAndCanBeRelabelled(t *testing.T) {
	t.Parallel()
	r := upFromExtract(t, besideAMotorway)
	for _, step := range [][2]string{
		{"query add-streets --label team=roads", "Registered 5"},
		{"query list -l road=primary", "kind=street,road=primary,team=roads"},
		{"query add-streets --relabel --kind minor --label zone=30", "2 earlier queries got new labels"},
		{"query add-streets --relabel", "0 earlier queries got new labels"},
		{"query list -l zone=30", "kind=street,road=minor,team=roads,zone=30"},
	} {
		if got := string(harness.Launch(t, step[0]+" --dir "+r.Dir).MustSucceed(t)); !strings.Contains(got, step[1]) {
			t.Errorf("%s printed no %q:\n%s", step[0], step[1], got)
		}
	}
}

func TestOtherFlagsLeaveEarlierStreetsAsTheyAre(t *testing.T) {
	t.Parallel()
	// School Street goes west here, so its direction alone keeps the motorway out.
	r := upFromExtract(t, strings.Replace(besideAMotorway, `<nd ref="3"/><nd ref="4"/>`, `<nd ref="4"/><nd ref="3"/>`, 1))
	generations := func(flags string) (all []uint64) {
		harness.Launch(t, "query add-streets --dir "+r.Dir+flags).MustSucceed(t)
		queries, err := r.Connect(t).Queries(t.Context())
		check(t, err)
		for _, q := range queries {
			all = append(all, q.Generation)
		}
		return all
	}
	first := generations("")
	for _, flags := range []string{" --no-headings", " --width 12", " --no-headings --replace"} {
		if got := generations(flags); !slices.Equal(got, first) {
			t.Errorf("after%s the generations are %v, not %v", flags, got, first)
		}
	}
}
