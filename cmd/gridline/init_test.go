package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/city"
)

const helsinki = "../../internal/demo/helsinki/"

func TestAnExtractBecomesACityWhoseStreetsHaveAnswers(t *testing.T) {
	t.Parallel()
	r := &harness.Launcher{Dir: t.TempDir(), CityFile: filepath.Join(t.TempDir(), "helsinki.json"), Flags: "--coordinators 1 --mergers 1 --gateways 1"}
	initCity := "init " + helsinki + "helsinki.osm.pbf -o " + r.CityFile
	harness.Launch(t, initCity).MustSucceed(t)
	mustRefuse(t, initCity, "add --overwrite")
	place, err := city.Load(r.CityFile)
	check(t, err)
	place.GraceMS = harness.SmallCity().GraceMS
	check(t, os.Rename(harness.WriteCity(t, place.File), r.CityFile))
	r.Up(t)

	add := func(command string, told any) {
		p := harness.Launch(t, "query "+command+" --window 10s --refresh 1s --json --dir "+r.Dir)
		p.MustSucceed(t)
		p.LastLine(t, told)
	}
	var first, again addedStreets
	var buses stretchSummary
	add("add-streets", &first)
	add("add-streets", &again)
	add("add-routes "+helsinki+"buses --route 2", &buses)
	if first.Existing || first.Segments < 150 || !again.Existing || buses != (stretchSummary{Registered: 8}) {
		t.Errorf("registered %+v, then %+v, then %+v", first, again, buses)
	}
	mustRefuse(t, "query add-routes "+r.CityFile+" --dir "+r.Dir, "no zip file")

	history := func(choice string) string {
		return string(harness.Launch(t, "history "+choice+" --from 2d --to 1d --step 1d --tz UTC --dir "+r.Dir).MustSucceed(t))
	}
	if got := history("bus-2-*"); !slices.Equal(matches(`Route 2, stop (\d+)`, got), strings.Fields("1 2 3 4 1 2 3 4")) || !strings.Contains(got, "history import") {
		t.Errorf("want the stops in order, and why they have no history:\n%s", got)
	}
	if got := history("unioninkatu-*-northbound --search rauhankatu"); len(matches(`(Unioninkatu northbound), `, got)) != 2 || strings.Count(got, "incomplete") != 2 {
		t.Errorf("want the two stretches that meet Rauhankatu:\n%s", got)
	}
	mustRefuse(t, "history Unioninkatu --dir "+r.Dir, "query list --search")

	harness.Launch(t, "load --rate 500 --dir "+r.Dir)
	apiClient, road := r.Connect(t), client.Search{Text: "unioninkatu northbound rauhankatu yliopistonkatu", Limit: 1}
	found, err := apiClient.FindPlaces(t.Context(), road)
	check(t, err)
	if found.Total == 0 {
		t.Fatal("found no query")
	} else if q := found.Queries[0]; !strings.HasPrefix(q.Name, "Unioninkatu northbound") || q.LimitMPS < 8 || q.Segment == "" || q.Weight != api.ByDistance {
		t.Errorf("found %+v", q)
	}
	harness.Await(t, "made-up vehicles drive along it", func() bool {
		latest, _ := apiClient.FindLatest(t.Context(), road)
		return len(latest.Answers) == 1 && latest.Answers[0].Status == api.OK && len(latest.Answers[0].Above) == 1
	})
}

func mustRefuse(t *testing.T, command, saying string) {
	t.Helper()
	p := harness.Launch(t, command)
	<-p.Ended
	if p.ProcessState.Success() || !p.HasSaid(saying) {
		t.Errorf("%s ended with %v, and did not say %q", command, p.ProcessState, saying)
	}
}
