package history

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

const binS = 900

// The days of the tests run from a Saturday, through the night in which London's clocks go forward.
var (
	saturday = time.Date(2027, 3, 27, 0, 0, 0, 0, time.UTC)
	tuesday  = saturday.AddDate(0, 0, 3)
	later    = tuesday.AddDate(1, 0, 0)
)

// A fixture is a history, and the speeds from which it was made.
type fixture struct {
	*History
	t       testing.TB
	files   *memfiles.Store
	queries []*view.Query
	speeds  map[key][]uint16
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, files: &memfiles.Store{}, speeds: map[key][]uint16{}}
	f.History = &History{Store: f.files, Cluster: "c", Log: slog.New(slog.DiscardHandler)}
	for i, epsilon := range []float64{0, 0.05, 0.01} {
		q := &view.Query{ID: fmt.Sprint("q", i), Key: 1<<40 - uint64(i), Spec: view.Spec{Epsilon: epsilon, Quantiles: []float64{0, 0.5, 0.85, 1}}}
		q.Weight = reading.Weight(i % 2)
		f.queries = append(f.queries, q)
	}
	random := rand.New(rand.NewPCG(1, 2))
	var bins []Bin
	for at := saturday; at.Before(tuesday); at = at.Add(binS * time.Second) {
		for _, q := range f.queries {
			var speeds []uint16
			for range random.IntN(4) * random.IntN(100) {
				speeds = append(speeds, uint16(random.IntN(3)*random.IntN(50*at.Hour()+1)))
			}
			f.speeds[key{generation: q.Key, startMS: at.UnixMilli()}] = speeds
			bins = append(bins, f.bin(q, at, 0, speeds))
		}
	}
	// Each bin is written twice, in files that overlap in every way.
	for range 2 {
		random.Shuffle(len(bins), func(i, j int) { bins[i], bins[j] = bins[j], bins[i] })
		for part := range slices.Chunk(bins, len(bins)/2) {
			f.check(f.Write(t.Context(), part))
		}
	}
	return f
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) bin(q *view.Query, start time.Time, importedMS int64, speeds []uint16) Bin {
	counts := map[uint16]uint32{}
	for _, speed := range speeds {
		counts[speed]++
	}
	exact := api.ImportedBin{StartMS: start.UnixMilli(), SpeedsCMPS: slices.Sorted(maps.Keys(counts))}
	for _, speed := range exact.SpeedsCMPS {
		exact.Counts = append(exact.Counts, counts[speed])
	}
	b, err := Imported(q, &exact, binS, importedMS)
	f.check(err)
	return b
}

// ask returns the answers by query and step. By default the span is all the days.
func (f *fixture) ask(r api.HistoryRequest) [][]Answer {
	if r.ToMS == 0 {
		r.FromMS, r.ToMS = saturday.UnixMilli(), tuesday.UnixMilli()
	}
	p, err := NewPeriod(&r, binS)
	f.check(err)
	answers := make([][]Answer, len(f.queries))
	for i := range answers {
		answers[i] = make([]Answer, p.Steps())
	}
	f.check(f.Answer(f.t.Context(), f.queries, p, func(a *Answer) { answers[a.Query][a.Step] = *a }))
	return answers
}

// compare checks an answer against the speeds of the bins whose start is chosen.
func (f *fixture) compare(a Answer, chosen func(start time.Time) bool) {
	f.t.Helper()
	q := f.queries[a.Query]
	var count, total uint64
	var weights [3000]uint64
	for k, speeds := range f.speeds {
		if k.generation == q.Key && chosen(time.UnixMilli(k.startMS)) {
			for _, speed := range speeds {
				weight := [...]uint64{reading.ByTime: 1, reading.ByDistance: uint64(speed)}[q.Weight]
				count, total, weights[speed] = count+1, total+weight, weights[speed]+weight
			}
		}
	}
	if a.Count != count || (a.Status == answer.OK) != (total > 0) || a.Status > answer.Empty || a.Error > q.Epsilon {
		f.t.Fatalf("%+v is about %d readings of weight %d", a, count, total)
	}
	share := func(below reading.Speed) (sum float64) {
		for _, weight := range weights[:below] {
			sum += float64(weight)
		}
		return sum / float64(total)
	}
	for i, v := range a.Values {
		quantile := q.Quantiles[i]
		if max(share(v.Speed)-quantile, quantile-share(v.Speed+1)) > a.Error || share(v.Low) > quantile || share(v.High+1) < quantile {
			f.t.Fatalf("%+v is wrong for the quantile %v", a, quantile)
		}
	}
}

func TestAnyChoiceOfBinsKeepsTheBoundAndCountsEachOnce(t *testing.T) {
	f := newFixture(t)
	london, _ := time.LoadLocation("Europe/London")
	kathmandu, _ := time.LoadLocation("Asia/Kathmandu")
	for _, c := range []struct {
		request api.HistoryRequest
		chosen  func(start time.Time, step int) bool
	}{
		{api.HistoryRequest{}, func(time.Time, int) bool { return true }},
		{api.HistoryRequest{StepS: 9 * 3600}, func(at time.Time, step int) bool { return int(at.Sub(saturday).Hours())/9 == step }},
		{api.HistoryRequest{Days: "sun,mon", Hours: "7-10", TZ: "Europe/London"}, func(at time.Time, _ int) bool {
			at = at.In(london)
			return at.Weekday() <= time.Monday && at.Hour() >= 7 && at.Hour() < 10
		}},
		{api.HistoryRequest{Days: "fri-sun", Hours: "20-6", TZ: "Asia/Kathmandu", StepS: 86400}, func(at time.Time, step int) bool {
			local := at.In(kathmandu)
			return at.UTC().Day() == 27+step && local.Weekday()%6 == 0 && (local.Hour() >= 20 || local.Hour() < 6)
		}},
		{api.HistoryRequest{GroupBy: api.ByHour, TZ: "Europe/London"}, func(at time.Time, step int) bool { return at.In(london).Hour() == step }},
		{api.HistoryRequest{GroupBy: api.ByWeekdayHour}, func(at time.Time, step int) bool {
			return int(at.UTC().Weekday()) == (step/24+1)%7 && at.UTC().Hour() == step%24
		}},
	} {
		for _, answers := range f.ask(c.request) {
			for step, a := range answers {
				observed := 0.0 // unless some bin is chosen
				f.compare(a, func(at time.Time) bool {
					if c.chosen(at, step) {
						observed = 1
					}
					return c.chosen(at, step)
				})
				if a.Observed != observed {
					t.Fatalf("%+v: %+v", c.request, a)
				}
			}
		}
	}
}

func TestAStepWithMissingBinsIsIncompleteUnlessPartialAndItHasSome(t *testing.T) {
	f := newFixture(t)
	r := api.HistoryRequest{FromMS: saturday.AddDate(0, 0, -5).UnixMilli(), ToMS: tuesday.UnixMilli(), StepS: 4 * 86400}
	if a := f.ask(r)[0]; a[0].Status != answer.Incomplete || a[0].Covered != 0 || a[1].Status != answer.Incomplete || a[1].Covered != 0.75 {
		t.Errorf("%+v", a)
	}
	r.Partial = true
	a := f.ask(r)[0]
	f.compare(a[1], func(time.Time) bool { return true })
	if a[0].Status != answer.Incomplete || a[0].Covered != 0 || a[1].Observed != 0.75 {
		t.Errorf("%+v", a)
	}
	f.queries[0].MinCount = a[1].Count + 1
	if a := f.ask(r)[0][1]; a.Status != answer.Withheld || a.Count != 0 {
		t.Errorf("%+v", a)
	}
}

func TestSumsThatLackBinsAreHeldOnlyWithinTheMemory(t *testing.T) {
	f := newFixture(t)
	f.MaxBytes = 1 << 20
	var bins []Bin
	for days := range 200 {
		bins = append(bins, f.bin(f.queries[0], tuesday.AddDate(0, 0, days), 1, []uint16{16380}))
	}
	f.check(f.Write(t.Context(), bins))
	for step, want := range map[int64]error{3600: nil, 2 * 86400: ErrTooLarge} {
		p, err := NewPeriod(&api.HistoryRequest{FromMS: tuesday.UnixMilli(), ToMS: tuesday.AddDate(0, 0, 200).UnixMilli(), StepS: step}, binS)
		f.check(err)
		if !errors.Is(f.Answer(t.Context(), f.queries, p, func(*Answer) {}), want) {
			t.Errorf("steps of %d s do not give %v", step, want)
		}
	}
}

func TestAStepWhoseWeightWouldOverflowIsIncomplete(t *testing.T) {
	f := newFixture(t)
	var bins []Bin
	for i := range 4 {
		b := f.bin(f.queries[0], tuesday.Add(time.Duration(i)*binS*time.Second), 1, []uint16{0})
		b.Count, b.Weight, b.Weights[0] = maxWeight, maxWeight, maxWeight
		bins = append(bins, b)
	}
	f.check(f.Write(t.Context(), bins))
	if a := f.ask(api.HistoryRequest{FromMS: tuesday.UnixMilli(), ToMS: tuesday.Add(time.Hour).UnixMilli()})[0][0]; a.Status != answer.Incomplete {
		t.Errorf("%+v", a)
	}
}

func TestARecordedBinBeatsImportsAndALaterImportAnEarlierOne(t *testing.T) {
	f := newFixture(t)
	q, last := f.queries[0], tuesday.Add(-binS*time.Second)
	f.speeds[key{generation: q.Key, startMS: tuesday.UnixMilli()}] = []uint16{2, 2}
	for importedMS, speeds := range map[int64][]uint16{1: {1}, 2: {2, 2}} {
		f.check(f.Write(t.Context(), []Bin{f.bin(q, last, importedMS, speeds), f.bin(q, tuesday, importedMS, speeds)}))
	}
	for range 2 {
		a := f.ask(api.HistoryRequest{FromMS: last.UnixMilli(), ToMS: tuesday.UnixMilli() + 1000*binS})[0][0]
		f.compare(a, func(at time.Time) bool { return !at.Before(last) })
		if a.Imported != 0.5 {
			t.Errorf("%+v", a)
		}
		f.check(f.Compact(t.Context(), later, saturday))
	}
}

var hourly = api.HistoryRequest{StepS: 3600}

func TestCompactionLosesNothingWhereverItIsCutShort(t *testing.T) {
	for _, failures := range []int{1, 1000} { // of one call, and a crash
		f := newFixture(t)
		want := f.ask(hourly)
		for allowed, done := 0, false; !done; allowed++ {
			changes := 0
			f.files.Before = func(call, _ string) error {
				if call != "write" && call != "remove" {
					return nil
				}
				changes++
				if changes > allowed && changes <= allowed+failures {
					return errors.New("failed")
				}
				return nil
			}
			done = f.Compact(t.Context(), later, saturday) == nil
			f.files.Before = nil
			if !reflect.DeepEqual(f.ask(hourly), want) {
				t.Fatalf("the answers differ after %d changes and %d failures", allowed, failures)
			}
		}
		if files := f.files.Files(); len(files) != 3 {
			t.Errorf("three days are in %v", slices.Sorted(maps.Keys(files)))
		}
	}
}

func TestReadersAndCompactorsMayAllRunAtOnce(t *testing.T) {
	f := newFixture(t)
	want := f.ask(hourly)
	f.files.Before = func(string, string) error { time.Sleep(rand.N(300 * time.Microsecond)); return nil }
	var all sync.WaitGroup
	for range 3 {
		all.Go(func() { _ = f.Compact(t.Context(), later, saturday) })
	}
	for range 4 {
		if !reflect.DeepEqual(f.ask(hourly), want) {
			t.Error("the answers differ")
		}
	}
	all.Wait()
	if !reflect.DeepEqual(f.ask(hourly), want) {
		t.Error("the answers differ afterwards")
	}
}

func TestTodayIsCompactedByTheHourAndOldDaysExpire(t *testing.T) {
	f := newFixture(t)
	for i := range 10 {
		f.check(f.Write(t.Context(), []Bin{f.bin(f.queries[0], tuesday.Add(time.Duration(i)*binS*time.Second), 0, nil)}))
	}
	f.check(f.Compact(t.Context(), tuesday.Add(150*time.Minute), saturday.Add(47*time.Hour)))
	var names []string
	for _, name := range slices.Sorted(maps.Keys(f.files.Files())) {
		names = append(names, name[len("c/day=2027-03-"):strings.Index(name, "_")])
	}
	if got := strings.Join(names, " "); got != "28/s00000-86400 29/s00000-86400 30/s00000-03600 30/s03600-07200 30/s07200-08100 30/s08100-09000" {
		t.Error(got)
	}
}

func TestRemovingAQueryLeavesTheOthers(t *testing.T) {
	f := newFixture(t)
	want, q := f.ask(hourly), f.queries[1]
	d := &Deleted{}
	d.ID, d.FirstGeneration, d.Generation = q.ID, q.Key, q.Key+5
	f.check(f.AddDefinitions(t.Context(), []Definition{{Description: d, DeletedMS: 1}}))
	listed := func(id string) int {
		found, err := f.ListDeleted(t.Context(), id, 10, func(uint64, uint64) bool { return true })
		f.check(err)
		return len(found)
	}
	if listed("") != 1 || listed(q.ID) != 1 || listed("other") != 0 {
		t.Error("the record is not listed under its id alone")
	}
	f.check(f.Remove(t.Context(), d))
	got := f.ask(hourly)
	if whole := f.ask(api.HistoryRequest{})[1][0]; whole.Status != answer.Incomplete || whole.Covered != 0 || listed("") != 0 {
		t.Errorf("%+v is left", whole)
	}
	got[1] = want[1]
	if !reflect.DeepEqual(got, want) {
		t.Error("other queries' answers differ")
	}
}

func TestADamagedFileMakesStepsIncompleteAndNeverWrong(t *testing.T) {
	f := newFixture(t)
	f.check(f.Compact(t.Context(), later, saturday))
	want := f.ask(hourly)
	name := slices.Sorted(maps.Keys(f.files.Files()))[0]
	whole, noticed := f.files.Files()[name], 0
	for at := 4; at < len(whole); at += len(whole) / 100 {
		damaged := slices.Clone(whole)
		damaged[at] ^= 0x10
		f.check(f.files.Write(t.Context(), name, damaged))
		for q, answers := range f.ask(api.HistoryRequest{FromMS: saturday.UnixMilli(), ToMS: saturday.UnixMilli() + 86400_000, StepS: 3600}) {
			for step, a := range answers {
				if a.Status == answer.Incomplete {
					noticed++
				} else if !reflect.DeepEqual(a, want[q][step]) {
					t.Fatalf("damage at byte %d gives %+v", at, a)
				}
			}
		}
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

func TestARequestThatDoesNotFitTheBinsIsRefused(t *testing.T) {
	const bin = 1000 * binS
	for field, requests := range map[string][]api.HistoryRequest{
		"from_ms":  {{FromMS: 1000, ToMS: bin}, {FromMS: 1, ToMS: bin}},
		"to_ms":    {{ToMS: bin + 1}, {FromMS: bin, ToMS: bin}, {FromMS: 2 * bin, ToMS: bin}},
		"step_s":   {{ToMS: bin, StepS: 450}, {ToMS: 3 * bin, StepS: 2 * binS}, {ToMS: 10_001 * bin, StepS: binS}},
		"group_by": {{ToMS: bin, StepS: binS, GroupBy: api.ByHour}},
		"tz":       {{ToMS: bin, TZ: "Local"}, {ToMS: bin, TZ: "Mars/Olympus"}},
		"days":     {{ToMS: bin, Days: "monday"}, {ToMS: bin, Days: "mon,"}},
		"hours":    {{ToMS: bin, Hours: "7"}, {ToMS: bin, Hours: "7-7"}, {ToMS: bin, Hours: "7-25"}, {ToMS: bin, Hours: "24-3"}},
	} {
		for _, r := range requests {
			if _, err := NewPeriod(&r, binS); err == nil || !strings.HasPrefix(err.Error(), field+":") {
				t.Errorf("%+v: %v", r, err)
			}
		}
	}
}

func TestBinsComeBackAsTheyWereWrittenAcrossPagesGroupsAndFiles(t *testing.T) {
	f := &fixture{t: t, files: &memfiles.Store{}}
	f.History = &History{Store: f.files, Cluster: "c"}
	var bins []Bin
	for i := range 1200 {
		b := Bin{Query: fmt.Sprint("q", i/12), Generation: uint64(1 + i/12), StartMS: int64(i%12+1) * 1000 * binS, Seconds: binS, Observed: 1}
		b.Speeds, b.Weights = []int32{}, []int64{}
		for speed := range i % 5 * 2000 {
			b.Speeds, b.Weights = append(b.Speeds, int32(speed)), append(b.Weights, int64(i+speed%3))
			b.Weight += uint64(i + speed%3)
		}
		bins = append(bins, b)
	}
	f.check(f.Write(t.Context(), bins))
	files, err := f.History.files(t.Context(), 0)
	f.check(err)
	if len(files) != 2 {
		t.Errorf("%d files", len(files))
	}
	f.check(f.read(t.Context(), 0, files, &everything, func(b *Bin) {
		if !reflect.DeepEqual(*b, bins[0]) {
			t.Fatalf("bin %v differs", b.key())
		}
		bins = bins[1:]
	}))
	if len(bins) > 0 {
		t.Errorf("%d bins are missing", len(bins))
	}
}

func TestAnImportIsToldWhichOfItsBinsNoAnswerWouldUse(t *testing.T) {
	f := newFixture(t)
	q, retained := f.queries[0], tuesday.Add(time.Hour)
	beforeTheQuery, lost := f.bin(q, saturday.Add(-time.Hour), 5, nil), f.bin(q, tuesday, 5, nil)
	inStore, stillToCome := f.bin(q, saturday, 5, nil), f.bin(q, retained, 5, nil)
	q.Created = saturday.UnixMilli() - 1
	wanted, recorded, err := f.unrecorded(t.Context(), []Bin{beforeTheQuery, inStore, lost, stillToCome},
		&Destination{Queries: []*view.Query{q}, Bin: binS, Retained: reading.Second(retained.Unix())}, true)
	f.check(err)
	if !reflect.DeepEqual(wanted, []Bin{beforeTheQuery, lost}) || !reflect.DeepEqual(recorded, []Bin{inStore, stillToCome}) {
		t.Errorf("%+v are wanted, and %+v recorded", wanted, recorded)
	}
}

func TestAClockHourAtBothEndsOfADayHasTheBinsOfBoth(t *testing.T) {
	f, sunday := newFixture(t), saturday.AddDate(0, 0, 1)
	answers := f.ask(api.HistoryRequest{FromMS: saturday.UnixMilli(), ToMS: sunday.UnixMilli(), GroupBy: api.ByHour, TZ: "Asia/Kolkata"})[0]
	for hour, a := range answers {
		f.compare(a, func(at time.Time) bool { return at.Before(sunday) && at.UTC().Add(330*time.Minute).Hour() == hour })
	}
}
