package main

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/change"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/reading"
)

// verdictOn compares two answers that are of the same hour.
func verdictOn(before, after *step) string {
	before.EndMS, after.EndMS = 3_600_000, 3_600_000
	return must(new(stepFlags).newCalendar(time.UTC)).compare(before, after)[0].Verdict
}

func TestAPeriodThatLacksDataGetsNoVerdict(t *testing.T) {
	at := func(mps, observed float64, final bool) *step {
		a := api.Answer{Status: api.OK, Count: 1, Observed: observed, Final: final, Values: []api.Value{{SpeedMPS: mps, LowMPS: mps, HighMPS: mps}}}
		a.Doubt = a.FindDoubt(api.WholePeriod)
		return &step{Answer: a}
	}
	const dayLessABin = 287.0 / 288
	for periods, want := range map[[2]*step]string{
		{at(2, 1, true), at(12, dayLessABin, true)}:                    change.DataMissing,
		{at(12, dayLessABin, true), at(12, 1, true)}:                   change.DataMissing,
		{at(2, 1, true), at(12, 1, false)}:                             change.NotFinal,
		{at(12, 1, false), at(12, 1, true)}:                            change.NotFinal,
		{at(2, 1, true), {Answer: api.Answer{Status: api.Incomplete}}}: "no figure: ok before, incomplete after",
	} {
		if got := verdictOn(periods[0], periods[1]); got != want {
			t.Errorf("the verdict is %q, want %q", got, want)
		}
	}
}

func TestTheCommandTellsAChangeFromScatter(t *testing.T) {
	monday := time.Date(2020, 3, 2, 0, 0, 0, 0, time.UTC)
	// In the second week one street is slower throughout, and the other only on Wednesday.
	mps := func(query string, at time.Time) float64 {
		switch day := at.Sub(monday) / oneDay; {
		case query == "calmed" && day >= 7:
			return 8
		case day == 9:
			return 3
		}
		return 10
	}
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked api.HistoryRequest
		var answers []api.Answer
		json.NewDecoder(r.Body).Decode(&asked)
		for _, id := range asked.Queries {
			period := must(history.NewPeriod(&asked, 900))
			means := make([]float64, period.Steps())
			for ms := asked.FromMS; ms < asked.ToMS; ms += 900_000 {
				if n, selected := period.StepOf(reading.SecondOf(ms)); selected {
					means[n] += mps(id, time.UnixMilli(ms)) * 900 / float64(period.Seconds(n))
				}
			}
			for n, mean := range means {
				start, end := period.Span(n)
				value := api.Value{Quantile: 0.5, SpeedMPS: mean, LowMPS: mean, HighMPS: mean}
				answers = append(answers, api.Answer{Query: id, Status: api.OK, StartMS: start.Millis(), EndMS: end.Millis(), Count: 9, Observed: 1, Final: true, Values: []api.Value{value}})
			}
		}
		json.NewEncoder(w).Encode(map[string]any{"history_bin_s": 900, "queries": []api.Registered{{ID: "calmed"}, {ID: "unchanged"}}, "answers": answers})
	}))
	defer gateway.Close()
	for steps, want := range map[stepFlags]map[string]int{
		{}:                               {"calmed: slower": 1, "unchanged: may be chance": 1},
		{Days: "mon-fri", Hours: "7-10"}: {"calmed: slower": 1, "unchanged: may be chance": 1},
		{By: "hour"}:                     {"calmed: slower": 24, "unchanged: may be chance": 24},
		{Step: 86400}:                    {"calmed: slower": 7, "unchanged: slower": 1, "unchanged: the same": 6},
		{Step: 900, Days: "mon"}:         {"calmed: may be chance": 96, "unchanged: the same": 96},
	} {
		var c historyCompareCommand
		c.IDs, c.stepFlags, c.Unit = []string{"*"}, steps, "kmh"
		c.TZ, c.Out = "UTC", filepath.Join(t.TempDir(), "verdicts.csv")
		check(t, c.Before.UnmarshalText([]byte("2020-03-02..2020-03-09")))
		check(t, c.After.UnmarshalText([]byte("2020-03-09..2020-03-16")))
		check(t, c.Run(t.Context(), must(client.New(client.Options{API: []string{gateway.URL}}))))
		rows, got := must(csv.NewReader(bytes.NewReader(must(os.ReadFile(c.Out)))).ReadAll()), map[string]int{}
		for _, row := range rows[1:] {
			got[row[0]+": "+row[slices.Index(rows[0], "verdict")]]++
		}
		if !maps.Equal(got, want) {
			t.Errorf("%+v gives %v, want %v", steps, got, want)
		}
	}
}

func TestAComparisonRefusesSharesThatItWouldNotShow(t *testing.T) {
	var c historyCompareCommand
	c.Above = []float64{50}
	if err := c.Run(t.Context(), nil); err == nil || !strings.HasPrefix(err.Error(), "--above") {
		t.Errorf("got %v", err)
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
	check(t, inSteps.checkPairs(monday, hoursFrom("2020-03-09", 0)))
	if inSteps.checkPairs(monday[7:10], hoursFrom("2020-03-09", 0)[12:15]) == nil {
		t.Error("the rush hour is set against noon")
	}
	if byHour.checkPairs(monday, hoursFrom("2020-03-11", 48)) == nil || inSteps.checkPairs(monday, hoursFrom("2020-03-11", 0)) == nil {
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
				midnight, steps = midnight.AddDate(0, 0, 1), steps+1
				if part.period.Selects(i) {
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
	check(t, err)
	if r.FromMS != midnight.UnixMilli() || r.ToMS != midnight.Add(150*time.Minute).UnixMilli() || r.TZ != f.TZ {
		t.Errorf("%+v", r)
	}
}

func TestTheHistoryCommandWorksOnABucket(t *testing.T) {
	long.Waits(t, "it waits for a bin")
	buckets := s3mem.New()
	check(t, buckets.CreateBucket("traffic"))
	server := mockserver.Start(gofakes3.New(buckets).Server())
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
	<-refused.Ended
	if refused.ProcessState.Success() || !refused.HasSaid("nothing was imported; 1 readings were not used") {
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
	for _, want := range []string{"36.0         72.0        36.0", change.OtherHours} {
		run("history compare all --before "+hour(0)+".."+hour(1)+" --after "+hour(1)+".."+hour(2), want)
	}
	run("query rm all", "Deleted")
	run("history list", "all")
	generation := fmt.Sprint(" --generation ", q.Generation)
	run("history all --step 1h --from "+hour(0)+" --to "+hour(3)+" -o "+saved+generation, "Wrote 3 rows")
	run("history rm all"+generation, "Removed")
	run("history list", "No history")
	left, err := buckets.ListBucket("traffic", nil, gofakes3.ListBucketPage{})
	check(t, err)
	var keys []string
	for _, object := range left.Contents {
		keys = append(keys, object.Key)
	}
	if !slices.EqualFunc(keys, []string{"/.nodes/", "/.nodes/", "/_owner/compared", "/_owner/running", "/_removed/"}, strings.Contains) {
		t.Errorf("the bucket has %v, and not just each gateway's mark, the cluster's two notes and a tombstone", keys)
	}
}

func TestAStandstillIsSlowerThanAnyTraffic(t *testing.T) {
	moving := func(mps, standing float64) *step {
		return &step{Answer: api.Answer{Status: api.OK, Observed: 1, Final: true, Count: 100, Standing: &standing, Values: []api.Value{{SpeedMPS: mps, LowMPS: mps, HighMPS: mps}}}}
	}
	gridlock := &step{Answer: api.Answer{Status: api.Empty, Observed: 1, Final: true, Count: 100, Standing: new(1.0)}}
	for verdict, periods := range map[string][2]*step{
		"slower: standstill after":                  {moving(3, 0.2), moving(14, 0.95)},
		"faster: standstill before":                 {gridlock, moving(3, 0.2)},
		"standstill in both":                        {moving(14, 0.9), gridlock},
		"no figure: empty before, standstill after": {{Answer: api.Answer{Status: api.Empty, Observed: 1}}, gridlock},
	} {
		if got := verdictOn(periods[0], periods[1]); got != verdict {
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
		"03-15..03-22 03-23..03-30":       "03-22 00:00, 03-29 00:00, true",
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
		c.cutAlike(newest)
		hours := func(p flags.Period) change.Hours {
			a := api.Answer{StartMS: p.From.In(zone).UnixMilli(), EndMS: min(p.To.In(zone).UnixMilli(), newest.UnixMilli())}
			return must(c.newCalendar(zone)).side(&a, 0).Hours
		}
		alike := hours(c.Before).Unlike(hours(c.After)) != change.OtherHours
		if got := fmt.Sprintf("%s, %s, %v", c.Before.To.In(zone).Format("01-02 15:04"), c.After.To.In(zone).Format("01-02 15:04"), alike); got != want {
			t.Errorf("%s: got %s, want %s", periods, got, want)
		}
	}
}
