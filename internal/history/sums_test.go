package history

import (
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

var (
	february = time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	march    = february.AddDate(0, 1, 0)
)

// summedFixture has bins of every kind, from the last day of January to the second of March, and their sums.
func summedFixture(t *testing.T) *fixture {
	f, random := emptyFixture(t, 2), rand.New(rand.NewPCG(3, 4))
	var bins []Bin
	for at := february.AddDate(0, 0, -1); at.Before(march.AddDate(0, 0, 2)); at = at.Add(binS * time.Second) {
		for i, q := range f.queries {
			b := f.bin(q, at, 0, []uint16{0, uint16(random.IntN(long.Choose(100, 3000))), uint16(random.IntN(long.Choose(400, 16381)))}[random.IntN(4):])
			switch random.IntN(12) {
			case 0:
				b.ImportedMS = 5
			case 4, 5, 6:
				b.WithoutHeading, b.WithoutClass = random.Int64N(9), 300
			case 1:
				b.Observed, b.Refused, b.SavedInCells, b.SilentStations = 0.5, 9, 1, []int32{random.Int32N(300)}
			case 2:
				addition := f.bin(q, at, 0, []uint16{77})
				b.NextArrivalMS = at.Add(time.Hour).UnixMilli()
				addition.ArrivalMS = b.NextArrivalMS
				if i == 0 || random.IntN(50) > 0 {
					bins = append(bins, addition)
				}
			case 3:
				if i == 1 && at.Day() == 3 {
					continue
				} else if at.Day() == 4 {
					b.Standing = unknownStanding
				}
			}
			bins = append(bins, b)
		}
	}
	f.write(bins...)
	f.check(f.Sum(t.Context(), later))
	return f
}

// askAt answers as of a time, and returns the first letters of the names of the files that it read.
func (f *fixture) askAt(h *History, r api.HistoryRequest, now time.Time) (answers []Answer, read string) {
	times, err := schedule.New(500, 60, 3600).With([]int{3600_500}, 0)
	f.check(err)
	p, err := NewPeriod(&r, binS)
	f.check(err)
	p.CutOff(times, now.UnixMilli())
	var mu sync.Mutex
	var letters []byte
	f.files.Before = func(call, name string) error {
		mu.Lock()
		defer mu.Unlock()
		if call == "read" {
			letters = append(letters, name[strings.LastIndex(name, "/")+1])
		}
		return nil
	}
	answers = make([]Answer, len(f.queries)*p.Steps())
	f.check(h.Answer(f.t.Context(), f.queries, p, func(a *Answer) { answers[a.Query*p.Steps()+a.Step] = *a }))
	slices.Sort(letters)
	return answers, string(slices.Compact(letters))
}

// sameAsBins checks that a request reads some kinds of files, and gives what the bins alone give.
func (f *fixture) sameAsBins(r api.HistoryRequest, now time.Time, kinds string) {
	f.t.Helper()
	bare := emptyFixture(f.t.(*testing.T), 0)
	for name, data := range f.files.Files() {
		if !strings.Contains(name, sumsFolder) {
			f.check(bare.files.Write(f.t.Context(), name, data))
		}
	}
	bare.Masked = f.Masked
	want, _ := f.askAt(bare.History, r, now)
	if got, read := f.askAt(f.History, r, now); read != kinds || !reflect.DeepEqual(got, want) {
		f.t.Errorf("%+v reads %q, want %q; and gives %+v, want %+v", r, read, kinds, got[0], want[0])
	}
}

func during(from, to time.Time, r api.HistoryRequest) api.HistoryRequest {
	r.FromMS, r.ToMS = from.UnixMilli(), to.UnixMilli()
	return r
}

var allFebruary = during(february, march, api.HistoryRequest{Partial: true})

func TestTheCoarsestSumsThatWillDoGiveJustWhatTheBinsGive(t *testing.T) {
	f := summedFixture(t)
	early, late := february.Add(-5*time.Hour), march.Add(31*time.Hour)
	for _, c := range []struct {
		api.HistoryRequest
		kinds string
	}{
		{allFebruary, "m"},
		{during(early, late, api.HistoryRequest{}), "dhm"},
		{during(early.Add(15*time.Minute), late, api.HistoryRequest{Partial: true}), "dhms"},
		{during(february, march, api.HistoryRequest{StepS: 86400}), "d"},
		{during(february, march, api.HistoryRequest{StepS: 7 * 86400, Days: "mon-fri"}), "d"},
		{during(early, late, api.HistoryRequest{StepS: 7200}), "h"},
		{during(early, late, api.HistoryRequest{Days: "tue", Hours: "20-6", TZ: "America/Chicago", Partial: true}), "h"},
		{during(early, late, api.HistoryRequest{GroupBy: api.ByWeekdayHour, TZ: "Europe/Paris"}), "h"},
		{during(early, late, api.HistoryRequest{Hours: "7-9", TZ: "Asia/Kolkata"}), "s"},
		{during(early, late, api.HistoryRequest{StepS: 1800}), "s"},
		{during(february, february.AddDate(0, 0, 1), api.HistoryRequest{Days: "sun", StepS: binS}), ""},
	} {
		f.sameAsBins(c.HistoryRequest, later, c.kinds)
	}
}

func TestSumsAreNotUsedWhereTheBinsWouldSayOtherwise(t *testing.T) {
	f, ctx := summedFixture(t), t.Context()
	last := march.Add(-binS * time.Second)
	f.Masked = Masked{{From: reading.Second(last.Unix()), Through: reading.Second(last.Unix())}}
	f.sameAsBins(allFebruary, later, "ds")
	f.Masked = nil

	third := emptyFixture(t, 3).queries[2]
	f.queries = append(f.queries, third)
	growing, addition := f.bin(third, last, 0, []uint16{5}), f.bin(third, last, 0, []uint16{6})
	growing.NextArrivalMS, addition.ArrivalMS = last.Add(time.Hour).UnixMilli(), last.Add(time.Hour).UnixMilli()
	for _, b := range []Bin{f.bin(third, last, 9, []uint16{1, 2, 3}), growing, addition} {
		f.write(b)
		f.sameAsBins(allFebruary, later, "ds")
		f.check(f.Compact(ctx, later, time.Time{}))
		f.check(f.Sum(ctx, later))
		f.sameAsBins(allFebruary, later, "m")
	}
	f.sameAsBins(allFebruary, march.Add(30*time.Minute), "ds")
	if n := f.count(sumsFolder); n != 2*31+3 {
		t.Errorf("%d files of sums are kept", n)
	}

	f.check(f.Remove(ctx, f.keepDeleted(f.queries[0])))
	f.sameAsBins(allFebruary, later, "s")
	if f.count(sumsFolder) > 0 {
		t.Error("sums of a removed query are kept")
	}
}

func TestDamagedSumsArePassedOverAndMadeAgain(t *testing.T) {
	f := emptyFixture(t, 6) // of two to a block
	speeds := make([]uint16, reading.MaxSpeed)
	for i := range speeds {
		speeds[i] = uint16(i)
	}
	for _, q := range f.queries {
		q.Epsilon = 0
		f.write(f.bin(q, february, 0, speeds))
	}
	for _, at := range []float64{0, 0.5, 1} {
		f.check(f.Sum(t.Context(), later))
		f.sameAsBins(allFebruary, later, "m")
		for name, data := range f.files.Files() {
			if strings.Contains(name, "/m_") {
				data[int(at*float64(len(data)-1))] ^= 1
			}
		}
		f.sameAsBins(allFebruary, later, "ms")
	}
}

func TestABucketIsAskedLittle(t *testing.T) {
	buckets := s3mem.New()
	var requests atomic.Int64
	fake := gofakes3.New(buckets).Server()
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { requests.Add(1); fake.ServeHTTP(w, r) }))
	defer server.Close()
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	f, ctx, now := emptyFixture(t, 1), t.Context(), time.Now().AddDate(10, 0, 0)
	f.check(buckets.CreateBucket("traffic"))
	var err error
	f.Store, err = store.Open("s3://traffic")
	f.check(err)
	june := february.AddDate(0, 4, 0)
	for at := february; at.Before(june); at = at.AddDate(0, 0, 1) {
		f.check(f.Write(ctx, []Bin{f.bin(f.queries[0], at, 0, []uint16{9})}))
	}
	f.check(f.Sum(ctx, now))
	requests.Store(0)
	f.check(f.Compact(ctx, now, time.Time{}))
	f.check(f.Sum(ctx, now))
	if requests.Load() > 6 {
		t.Errorf("finding nothing to do takes %d requests", requests.Load())
	}
	requests.Store(0)
	if a := f.ask(during(february, june, api.HistoryRequest{Partial: true}))[0][0]; a.Count != 120 || requests.Load() > 3+2*4 {
		t.Errorf("four months have %d readings, and take %d requests", a.Count, requests.Load())
	}
}
