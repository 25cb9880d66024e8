package httpapi

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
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
