package main

import (
	"fmt"
	"maps"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestAChangeIsReportedOnlyWhenTheBandsAreApart(t *testing.T) {
	band := func(low, high float64) *step {
		return &step{Answer: api.Answer{Status: api.OK, Observed: 1, Values: []api.Value{{Quantile: 0.85, SpeedMPS: low, LowMPS: low, HighMPS: high}}}}
	}
	for verdict, periods := range map[string][2]*step{
		"faster": {band(10, 11), band(11.01, 12)}, "slower": {band(10, 11), band(9, 9.99)},
		tooClose: {band(10, 11), band(11, 12)}, "the same": {band(10, 10), band(10.01, 10.01)},
		"no figure: ok before, incomplete after": {band(10, 11), {Answer: api.Answer{Status: api.Incomplete}}},
	} {
		if got := compare(periods[0], periods[1]); got[0].Verdict != verdict {
			t.Errorf("%q, not %q", got[0].Verdict, verdict)
		}
	}
}

func TestAPeriodThatLacksDataGetsNoVerdict(t *testing.T) {
	at := func(mps, observed float64) *step {
		return &step{Answer: api.Answer{Status: api.OK, Observed: observed, Values: []api.Value{{SpeedMPS: mps, LowMPS: mps, HighMPS: mps}}}}
	}
	const dayLessABin = 287.0 / 288
	for _, periods := range [][2]*step{{at(2, 1), at(12, dayLessABin)}, {at(12, dayLessABin), at(12, 1)}} {
		if got := compare(periods[0], periods[1])[0].Verdict; got != dataMissing {
			t.Errorf("the verdict is %q", got)
		}
	}
}

func TestOnlyStepsThatAreAlikeAreCompared(t *testing.T) {
	hoursFrom := func(date string, firstNumber int) (steps []step) {
		start, err := time.Parse(time.DateOnly, date)
		check(t, err)
		for i := range 48 {
			steps = append(steps, step{api.Answer{StartMS: start.Add(time.Duration(i) * time.Hour).UnixMilli()}, firstNumber + i})
		}
		return steps
	}
	london := zoneFlag{TZ: "Europe/London"} // whose clocks went forward on 29 March 2020
	byHour, inSteps := periodFlags{stepFlags: stepFlags{By: "weekday-hour", zoneFlag: london}}, periodFlags{stepFlags: stepFlags{Step: 3600, zoneFlag: london}}
	monday := hoursFrom("2020-03-02", 0)
	check(t, byHour.checkPairs(monday, hoursFrom("2020-03-09", 0)))
	check(t, inSteps.checkPairs(monday, hoursFrom("2020-03-11", 0)))
	if byHour.checkPairs(monday, hoursFrom("2020-03-11", 48)) == nil {
		t.Error("Monday is set against Wednesday")
	}
	if inSteps.checkPairs(monday, hoursFrom("2020-03-28", 0)) == nil {
		t.Error("noon is set against one o'clock")
	}
}

func TestStepsOfADayRunFromMidnightToMidnightWhenTheClocksChange(t *testing.T) {
	for _, week := range []string{"2020-03-26..2020-04-02", "2020-10-22..2020-10-29", "2020-03-23..2020-03-30", "2020-10-25..2020-11-01"} {
		var period flags.Period
		check(t, period.UnmarshalText([]byte(week)))
		f := periodFlags{stepFlags: stepFlags{Step: 86400, Days: "mon-fri", zoneFlag: zoneFlag{TZ: "Europe/Helsinki"}}}
		midnight, steps, selected := period.From.In(must(f.zone())), 0, 0
		for _, part := range must(f.divide(must(f.request(period.From, period.To, 300)), []api.Registered{{}}, 300)) {
			for i := range part.period.Steps() {
				if start, end := part.period.Span(i); int64(start) != midnight.Unix() || int64(end) != midnight.AddDate(0, 0, 1).Unix() || part.before+i != steps {
					t.Errorf("step %d of %s is from %d to %d", part.before+i, week, start, end)
				}
				if midnight, steps = midnight.AddDate(0, 0, 1), steps+1; part.period.Selects(i) {
					selected++
				}
			}
		}
		if steps != 7 || selected != 5 {
			t.Errorf("%s has %d steps, of which %d are weekdays", week, steps, selected)
		}
	}
}

func TestAQuerysDaysStayTogetherWhenTheClocksChange(t *testing.T) {
	var period flags.Period
	check(t, period.UnmarshalText([]byte("2020-10-24..2020-10-28")))
	f := periodFlags{stepFlags: stepFlags{Step: 86400, zoneFlag: zoneFlag{TZ: "Europe/Helsinki"}}}
	whole, got := must(f.request(period.From, period.To, 300)), ""
	take := queryByQuery(whole.ToMS, func(s *step) { got += fmt.Sprint(s.Query, s.number) })
	for _, part := range must(f.divide(whole, []api.Registered{{ID: "a"}, {ID: "b"}}, 300)) {
		var answers []api.Answer
		for _, id := range part.Queries {
			answers = append(answers, slices.Repeat([]api.Answer{{Query: id}}, part.period.Steps())...)
		}
		take(part, answers)
	}
	if got != "a0a1a2a3b0b1b2b3" {
		t.Errorf("the steps come as %s", got)
	}
}

func TestAQueryGoesByItsNameUnlessThatIsNotEnough(t *testing.T) {
	named := func(id, name string) api.Registered { return api.Registered{ID: id, Query: api.Query{Name: name}} }
	got := labelsOf([]api.Registered{named("a", "High"), named("b", "Low"), named("c", "Low"), named("d", ""), named("e", "")})
	if !maps.Equal(got, map[string]string{"a": "High", "b": "Low (b)", "c": "Low (c)", "d": "d", "e": "e"}) {
		t.Error(got)
	}
}

func TestAPeriodIsInTheChosenZoneAndHasWholeSteps(t *testing.T) {
	var period flags.Period
	check(t, period.UnmarshalText([]byte("2020-03-29..2020-03-29T03:40")))
	f := periodFlags{stepFlags: stepFlags{Step: 1800, Hours: "1-2", zoneFlag: zoneFlag{TZ: "Europe/London"}}}
	r, err := f.request(period.From, period.To, 300)
	midnight := time.Date(2020, 3, 29, 0, 0, 0, 0, time.UTC) // the clocks go forward an hour later
	if check(t, err); r.FromMS != midnight.UnixMilli() || r.ToMS != midnight.Add(150*time.Minute).UnixMilli() || r.TZ != f.TZ {
		t.Errorf("%+v", r)
	}
}

func TestTheHistoryCommandWorksOnABucket(t *testing.T) {
	long.Waits(t, "it waits for a bin")
	buckets := s3mem.New()
	check(t, buckets.CreateBucket("traffic"))
	server := httptest.NewServer(gofakes3.New(buckets).Server())
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	file := harness.SmallCity()
	file.HistoryBinS = 5
	up := &harness.Launcher{Dir: t.TempDir(), CityFile: harness.WriteCity(t, file), Flags: "--history-store s3://traffic/gridline"}
	up.Up(t)
	run := func(line, want string) {
		t.Helper()
		if got := string(harness.Launch(t, line+" --dir "+up.Dir).MustSucceed(t)); !strings.Contains(got, want) {
			t.Errorf("gridline %s printed no %q:\n%s", line, want, got)
		}
	}
	run("query add all --epsilon 0", "Registered")
	gateways := up.Connect(t)
	q, err := gateways.Query(t.Context(), "all")
	check(t, err)
	first := api.HistoryRequest{FromMS: (q.CreatedMS/5000 + 1) * 5000, ToMS: (q.CreatedMS/5000 + 2) * 5000}
	harness.Await(t, "a recorded bin", func() bool {
		answers, err := gateways.History(t.Context(), first)
		return err == nil && answers[0].Status == api.Empty
	})

	lon, lat := (file.BBox[0]+file.BBox[2])/2, (file.BBox[1]+file.BBox[3])/2
	vendor := filepath.Join(t.TempDir(), "vendor.csv")
	check(t, os.WriteFile(vendor, fmt.Appendf(nil, "unit;time;lon;lat;speed\na;%s;%f;%f;10\n", time.UnixMilli(first.FromMS).In(time.FixedZone("", 9*3600)).Format(time.DateTime), lon, lat), 0o600))
	time.Sleep(time.Until(time.UnixMilli(first.ToMS).Add(5 * time.Second))) // a younger bin may not have ended by the cluster's clock
	refused := harness.Launch(t, "history import "+vendor+" --columns vehicle=unit --speed-unit mph --tz Asia/Tokyo --dir "+up.Dir)
	if <-refused.Ended; refused.ProcessState.Success() || !refused.HasSaid("nothing was imported; 1 readings were not used") {
		t.Errorf("an import to a bin that is recorded said: %s", &refused.Errors)
	}

	at := time.Now().UTC().Truncate(time.Hour).Add(-5 * time.Hour)
	readings, saved := filepath.Join(t.TempDir(), "old.csv"), filepath.Join(t.TempDir(), "saved.parquet")
	check(t, os.WriteFile(readings, fmt.Appendf(nil, "vehicle,t_ms,lon,lat,speed_mps\na,%d,%f,%f,10\na,%d,%[2]f,%[3]f,20\nb,x,0,0,0\n",
		at.UnixMilli(), lon, lat, at.Add(time.Hour).UnixMilli()), 0o600))
	hour := func(n time.Duration) string { return at.Add(n * time.Hour).Format(time.RFC3339) }
	run("history import "+readings+" --covers "+hour(0)+".."+hour(2), "Read 3 rows, and left out 1.")
	run("query change all -p 99", "p99")
	run("history all --unit mph --from "+hour(0)+" --to "+hour(2), "44.7")
	run("history compare all --before "+hour(0)+".."+hour(1)+" --after "+hour(1)+".."+hour(2), "faster")
	run("query rm all", "Deleted")
	run("history list", "all")
	generation := fmt.Sprint(" --generation ", q.Generation)
	run("history all --step 1h --from "+hour(0)+" --to "+hour(3)+" -o "+saved+generation, "Wrote 3 rows")
	run("history rm all"+generation, "Removed")
	run("history list", "No history")
	if left, err := buckets.ListBucket("traffic", nil, gofakes3.ListBucketPage{}); err != nil || len(left.Contents) != 1 || !strings.Contains(left.Contents[0].Key, "/_removed/") {
		t.Errorf("the bucket has %+v, %v, and not just a tombstone", left, err)
	}
}

func TestAStandstillIsSlowerThanAnyTraffic(t *testing.T) {
	moving := func(mps, standing float64) *step {
		return &step{Answer: api.Answer{Status: api.OK, Observed: 1, Count: 100, Standing: &standing, Values: []api.Value{{SpeedMPS: mps, LowMPS: mps, HighMPS: mps}}}}
	}
	gridlock := &step{Answer: api.Answer{Status: api.Empty, Observed: 1, Count: 100, Standing: new(1.0)}}
	for verdict, periods := range map[string][2]*step{
		"slower: standstill after":                  {moving(3, 0.2), moving(14, 0.95)},
		"faster: standstill before":                 {gridlock, moving(3, 0.2)},
		"standstill in both":                        {moving(14, 0.9), gridlock},
		"no figure: empty before, standstill after": {{Answer: api.Answer{Status: api.Empty, Observed: 1}}, gridlock},
	} {
		if got := compare(periods[0], periods[1])[0].Verdict; got != verdict {
			t.Errorf("the verdict is %q, want %q", got, verdict)
		}
	}
}

func TestAPeriodThatHasNotEndedIsCutLikeTheOther(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	check(t, err)
	newest := time.Date(2027, 3, 29, 11, 30, 0, 0, zone) // the clocks went forward on the 28th
	for periods, want := range map[string]string{
		"03-22..03-23 03-29..03-30":       "03-22 11:30, 03-29 11:30, true",
		"03-29..03-30 03-22..03-23":       "03-29 11:30, 03-22 11:30, true",
		"03-19..03-26 03-26..04-02":       "03-22 11:30, 03-29 11:30, true",
		"03-01..03-15 03-26..04-02":       "03-15 00:00, 03-29 00:00, true",
		"03-01..03-15 03-29..03-30":       "03-15 00:00, 03-30 00:00, false",
		"03-22..03-23 03-29..03-29T11:00": "03-23 00:00, 03-29 11:00, false",
		"03-01..03-15 03-22..03-29":       "03-15 00:00, 03-29 00:00, true",
	} {
		var c historyCompareCommand
		before, after, _ := strings.Cut(periods, " ")
		withYears := func(period string) []byte { return []byte("2027-" + strings.Replace(period, "..", "..2027-", 1)) }
		check(t, c.Before.UnmarshalText(withYears(before)))
		check(t, c.After.UnmarshalText(withYears(after)))
		_, alike := c.cutAlike(newest)
		if got := fmt.Sprintf("%s, %s, %v", c.Before.To.In(zone).Format("01-02 15:04"), c.After.To.In(zone).Format("01-02 15:04"), alike); got != want {
			t.Errorf("%s: got %s, want %s", periods, got, want)
		}
	}
}
