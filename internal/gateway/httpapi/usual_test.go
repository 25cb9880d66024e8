package httpapi

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/view"
)

// The test begins on a Friday. Both queries with a past have crawled at all other times, and each needs both of its like days for a usual speed.
func TestTheUsualSpeedIsThatOfThisHourOnLikeDays(t *testing.T) {
	r := newHarness(t, 1)
	r.add("fast", "slow", "new")
	hour := time.UnixMilli(testStart.Millis()).UTC().Truncate(time.Hour)
	for id, usual := range map[string]uint16{"fast": 2000, "slow": 1000} {
		past := api.ImportedQuery{Query: id}
		for _, bin := range []struct {
			days, hours int
			speed       uint16
			count       uint32
		}{{-21, 0, 100, 999}, {-7, 0, usual, 15}, {-5, 0, 100, 999}, {-1, -1, 100, 999}, {-1, 0, usual, 15}, {-1, 1, 100, 999}} {
			start := hour.AddDate(0, 0, bin.days).Add(time.Duration(bin.hours) * time.Hour)
			past.Bins = append(past.Bins, api.ImportedBin{StartMS: start.UnixMilli(), SpeedsCMPS: []uint16{bin.speed}, Counts: []uint32{bin.count}})
		}
		r.must(r.client(0).ImportHistory(t.Context(), api.Import{Queries: []api.ImportedQuery{past}}))
	}
	r.send(answer.Answer{End: testStart + 1})
	_, err := r.client(0).PutRule(t.Context(), "unusual", api.Rule{Selector: "a!=b", Quantile: 0.5, BelowShareOfUsual: new(0.5)})
	r.must(err)
	r.send(r.ok("fast", 2, 900), r.ok("slow", 2, 900), r.ok("new", 2, 900))
	var a api.Alert
	await(func() bool {
		a, err = r.client(0).Alert(t.Context(), "unusual")
		r.must(err)
		return a.Matches.Firing+a.Matches.Pending+a.Matches.Normal+a.Matches.NoVerdict+a.Matches.NoData == 3
	})
	if *a.Matches != (api.Matches{Firing: 1, Normal: 1, NoVerdict: 1}) || a.Queries[0].Query != "fast" {
		t.Errorf("got %+v and %+v", a.Matches, a.Queries)
	}
}

func TestARuleHasNoUsualSpeedThatTheFloorWithholdsFromItsOwner(t *testing.T) {
	r := newHarnessWithTokens(t)
	r.setArchive(view.Archive{Days: 2, MinCount: 100})
	root := r.as("root")
	r.must(errorOf(root.PutQuery(t.Context(), "lane", someQuery())))
	weekAgo := time.UnixMilli(testStart.Millis()).UTC().Truncate(time.Hour).AddDate(0, 0, -7)
	bins := []api.ImportedBin{{StartMS: weekAgo.UnixMilli(), SpeedsCMPS: []uint16{4177}, Counts: []uint32{25}}}
	r.must(root.ImportHistory(t.Context(), api.Import{Queries: []api.ImportedQuery{{Query: "lane", Bins: bins}}}))
	r.send(answer.Answer{End: testStart + 1})
	administrator, err := root.CreateToken(t.Context(), "it", api.Grant{Rights: []string{api.RightRead, api.RightManage, api.RightAdminister}})
	r.must(err)
	for id, maker := range map[string]*client.Client{"roots": root, "its": r.as(administrator.Secret), "planners": r.tenant("planner", api.Limits{})} {
		r.must(errorOf(maker.PutRule(t.Context(), id, api.Rule{Selector: "a!=b", Quantile: 0.5, BelowShareOfUsual: new(0.5)})))
	}
	r.send(r.ok("lane", 2, 900))
	for id, want := range map[string]api.Matches{"roots": {Firing: 1}, "its": {Firing: 1}, "planners": {NoVerdict: 1}} {
		var a api.Alert
		await(func() bool {
			a, err = root.Alert(t.Context(), id)
			r.must(err)
			return a.Matches.Firing+a.Matches.NoVerdict == 1
		})
		if *a.Matches != want {
			t.Errorf("rule %s has %+v", id, a.Matches)
		}
	}
}

func TestAShortDailyQueueIsUsual(t *testing.T) {
	r := newHarness(t, 1)
	r.add("school", "free")
	weekAgo := time.UnixMilli(testStart.Millis()).UTC().Truncate(time.Hour).AddDate(0, 0, -7)
	for id, atHalfPast := range map[string]uint16{"school": 200, "free": 1400} {
		past := api.ImportedQuery{Query: id}
		for quarter, speed := range []uint16{1400, 1400, atHalfPast, 1400} {
			start := weekAgo.Add(time.Duration(quarter) * 15 * time.Minute)
			past.Bins = append(past.Bins, api.ImportedBin{StartMS: start.UnixMilli(), SpeedsCMPS: []uint16{speed}, Counts: []uint32{50}})
		}
		r.must(r.client(0).ImportHistory(t.Context(), api.Import{Queries: []api.ImportedQuery{past}}))
	}
	r.send(answer.Answer{End: testStart + 1})
	_, err := r.client(0).PutRule(t.Context(), "unusual", api.Rule{Selector: "a!=b", Quantile: 0.5, BelowShareOfUsual: new(0.6)})
	r.must(err)
	r.send(r.ok("school", 2, 200), r.ok("free", 2, 200))
	var a api.Alert
	await(func() bool {
		a, err = r.client(0).Alert(t.Context(), "unusual")
		r.must(err)
		return a.Matches.Firing+a.Matches.Normal == 2
	})
	if *a.Matches != (api.Matches{Firing: 1, Normal: 1}) || a.Queries[0].Query != "free" {
		t.Errorf("got %+v and %+v", a.Matches, a.Queries)
	}
}
