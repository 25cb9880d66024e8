package history

import (
	"math/rand/v2"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A roadFixture is the history of a network with late readings. Its version "b" numbers the segments backwards, and lacks the last.
type roadFixture struct {
	*History
	t        testing.TB
	city     *city.City
	query    view.Query
	network  view.Network
	segments int
	random   *rand.Rand
}

func newRoadFixture(t testing.TB, segments, binS, lateS int) *roadFixture {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, HistoryBinS: binS, LateS: lateS, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}})
	f := &roadFixture{History: newSegmentsHistory(), t: t, city: c, query: *segmentsQuery, segments: segments, random: rand.New(rand.NewPCG(5, 6))}
	f.check(err)
	f.GrowsFor, f.network.Versions = c.Schedule.Late(), []view.NetworkVersion{{Version: "a"}}
	return f
}

func (f *roadFixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// write stores a bin of arrival with so many readings, of which one in a hundred is an addition.
func (f *roadFixture) write(at time.Time, readings int, importedMS int64, missing tally.CellFacts) {
	arrival, length := reading.Second(at.Unix()), reading.Second(f.city.HistoryBinS)
	var spans []CountedSpan
	for _, span := range VersionsIn(f.city, f.network, &f.query, arrival) {
		segments, lots := f.segments-strings.Count(span.Version, "b"), []*tally.Lot{}
		for start := span.Oldest; start <= span.Newest; start += length {
			var stager keyed.Stager
			n := readings
			if start != arrival {
				n = readings / 100 / RowsOfBin(f.city)
			}
			for range n {
				share, speed := f.random.Float64(), max(0, 800+170*f.random.NormFloat64())*float64(min(f.random.IntN(4), 1))
				stager.Add(uint32(share*share*share*float64(segments)), reading.Speed(speed), reading.CohortOf(f.random.Uint64()), keyed.MarkOf(share > 0.9))
			}
			lots = append(lots, &tally.Lot{Source: keyed.Source{Step: start, Run: stager.Run()}})
		}
		spans = append(spans, CountedSpan{span, tally.Unmapped(span.Version, segments), lots, func() *tally.Conditions { return &tally.Conditions{Everywhere: missing} }})
	}
	binner := NewSegmentBinner(f.city, &f.query, arrival, importedMS, spans)
	binner.MakeAll()
	file, err := binner.File(table.Source{Territories: 1}, AllSegments)
	f.check(err)
	f.check(f.WriteSegments(f.t.Context(), file))
}

func (f *roadFixture) ask(h *History, r api.HistoryRequest, segments ...int32) []Answer {
	p, err := NewPeriod(&r, f.city.HistoryBinS)
	f.check(err)
	p.CutOff(f.city.Schedule, later.UnixMilli())
	numbers := func(version string) ([]int32, error) {
		numbers := slices.Clone(segments)
		for i := 0; version == "b" && i < len(numbers); i++ {
			numbers[i] = int32(f.segments) - 2 - numbers[i]
		}
		return numbers, nil
	}
	answers := make([]Answer, len(segments)*p.Steps())
	_, err = h.AnswerSegments(f.t.Context(), &f.query, make([]SegmentAsk, len(segments)), numbers, p, func(a *Answer) { answers[a.Query*p.Steps()+a.Step] = *a })
	f.check(err)
	return answers
}

// sameAsBins checks that a request reads some kinds of files, with s for bins, and gives what the bins alone give.
func (f *roadFixture) sameAsBins(r api.HistoryRequest, kinds string) []Answer {
	f.t.Helper()
	files, bare := f.Store.(*memfiles.Store), newSegmentsHistory()
	for name, data := range files.Files() {
		if strings.HasSuffix(name, ".segments") {
			f.check(bare.Store.Write(f.t.Context(), name, data))
		}
	}
	var mu sync.Mutex
	var read []byte
	files.SetBefore(func(call, name string) error {
		mu.Lock()
		defer mu.Unlock()
		if call == "read" {
			read = append(read, strings.Split(path.Base(name), "_")[2][0])
		}
		return nil
	})
	defer files.SetBefore(nil)
	segments := []int32{0, 40, 1, int32(f.segments - 1), 64}
	got, want := f.ask(f.History, r, segments...), f.ask(bare, r, segments...)
	slices.Sort(read)
	if read := string(slices.Compact(read)); read != kinds {
		f.t.Errorf("%+v reads %q, want %q", r, read, kinds)
	}
	for i := range got {
		if !reflect.DeepEqual(got[i], want[i]) {
			f.t.Fatalf("%+v gives\n%+v, want\n%+v", r, got[i], want[i])
		}
	}
	return got
}

func TestTheSumsOfSegmentsGiveJustWhatTheirBinsGive(t *testing.T) {
	f, ctx, change := newRoadFixture(t, 66, 900, 1800), t.Context(), february.AddDate(0, 0, 9).Add(7*time.Hour)
	f.network.Versions = append(f.network.Versions, view.NetworkVersion{Version: "b", CreatedMS: change.UnixMilli(), Since: reading.Second(change.Unix())})
	for at := february.AddDate(0, 0, -1); at.Before(march.AddDate(0, 0, 2)); at = at.Add(15 * time.Minute) {
		var facts tally.CellFacts
		switch draw := f.random.IntN(100); {
		case draw == 0 && at.Day() == 3:
			continue
		case draw == 1:
			facts.Unobserved, facts.Silent = 450, []city.StationID{2}
		case draw == 2 && at.Day() > 20:
			facts.Stations = []city.StationID{1}
		}
		f.write(at, 300, 0, facts)
	}
	tend := func() {
		f.check(f.Compact(ctx, later, time.Time{}))
		f.check(f.Sum(ctx, later))
	}
	tend()
	if a := f.sameAsBins(allFebruary, "m")[1]; a.Count < 3000 || a.Observed == 1 || f.sameAsBins(allFebruary, "m")[4].CloseCalls == 0 {
		t.Errorf("a segment's month is %+v", a)
	}
	early, late := february.Add(-5*time.Hour), march.Add(7*time.Hour)
	f.sameAsBins(during(early, late, api.HistoryRequest{Partial: true}), "hm")
	f.sameAsBins(during(february, march, api.HistoryRequest{StepS: 86400}), "d")
	f.sameAsBins(during(early, late, api.HistoryRequest{StepS: 7200}), "h")
	f.sameAsBins(during(early, late, api.HistoryRequest{GroupBy: api.ByWeekdayHour, TZ: "Europe/Paris"}), "h")
	f.sameAsBins(during(change, change.Add(time.Hour), api.HistoryRequest{StepS: 900}), "s")

	// A bin gets an imported copy, and then another gets one with the other version of the network.
	f.write(change.AddDate(0, 0, 1), 200, 5, tally.CellFacts{})
	f.sameAsBins(allFebruary, "ds")
	tend()
	f.sameAsBins(allFebruary, "m")
	f.network.Versions = f.network.Versions[:1]
	f.write(change.AddDate(0, 0, 2), 200, 6, tally.CellFacts{})
	f.check(f.Sum(ctx, later))
	f.sameAsBins(allFebruary, "ds")

	f.check(f.RemoveDay(ctx, reading.Second(february.Unix())))
	if sums, _ := f.listSums(ctx, segmentSumsFolder, 0, everything.to); len(sums) != 30 {
		t.Errorf("%d days have sums after one of 31 was removed", len(sums))
	}
	deleted := new(Deleted)
	deleted.ID, deleted.FirstGeneration = f.query.ID, f.query.Key
	f.check(f.Remove(ctx, deleted))
	for name := range f.Store.(*memfiles.Store).Files() {
		if strings.Contains(name, "sums") {
			t.Fatalf("%s is kept of a query that was removed", name)
		}
	}
}

// BenchmarkSegmentsOfAWeek has 2 readings a second on each segment, and a late_s of an hour. The files are not compacted, since a nation's are too large for that.
func BenchmarkSegmentsOfAWeek(b *testing.B) {
	const segments, days = 256, 7
	f := newRoadFixture(b, segments, 300, 3600)
	f.Store, f.query.Epsilon = store.Folder(b.TempDir()), 0.01
	end := february.AddDate(0, 0, days)
	for at := february; !at.After(end.Add(time.Hour)); at = at.Add(5 * time.Minute) {
		f.write(at, 600*segments, 0, tally.CellFacts{})
	}
	var all []int32
	for s := range int32(segments) {
		all = append(all, s)
	}
	ask := func(from string) {
		for name, r := range map[string]api.HistoryRequest{"whole": {}, "hours": {StepS: 3600}} {
			for of, asked := range map[string][]int32{"one": {100}, "all": all} {
				b.Run(from+"/"+name+"/"+of, func(b *testing.B) {
					for b.Loop() {
						f.ask(f.History, during(february, end, r), asked...)
					}
				})
			}
		}
	}
	ask("bins")
	began := time.Now()
	f.check(f.Sum(b.Context(), later))
	b.Log("summing a segment's day took", time.Since(began)/(segments*days))
	for _, folder := range []string{"", "_segmentsums"} {
		entries, _ := f.Store.List(b.Context(), path.Join(f.Cluster, folder, nameOfDay(reading.Second(february.Unix()))))
		var bytes int64
		for _, e := range entries {
			bytes += e.Size
		}
		b.Logf("a segment's day has %d bytes in %q", bytes/segments, folder)
	}
	ask("sums")
}
