package bench

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

const start reading.Second = 1_798_761_600

func TestTwoQueriesComeAndTwoGoEverySecond(t *testing.T) {
	for _, name := range []string{"town", "stadium"} {
		p, _ := Named(name)
		lifetimes := p.lifetimes()
		for second := 1; second < p.Seconds; second++ {
			came := 0
			went := 0
			present := 0
			for _, s := range lifetimes {
				if s.isNew && s.comes == second {
					came++
				}
				if s.goes == second {
					went++
				}
				if s.comes <= second && second < s.goes {
					present++
				}
			}
			if came != 2 || went != 2 || present != p.Queries+p.StadiumQueries {
				t.Fatalf("%s, second %d: %d came, %d went, %d are there", name, second, came, went, present)
			}
		}
	}
}

// scored returns the record of a ten-second run in which one query got an answer of each
// given status, 600 ms after each window. An empty status is a window that never came.
func scored(s lifetime, statuses ...string) Answers {
	p := Profile{Queries: 1, Seconds: 10}
	asked := api.Query{Area: api.Box(0, 0, 1, 1), WindowS: 1, RefreshS: 1}
	q, _ := audit.NewQuery(asked, api.Registered{ID: "q", FirstEndMS: (start + 1).Millis()})
	f := &trackedQuery{lifetime: s, answered: make(chan struct{}), finished: make(chan struct{})}
	score := newScore(p)
	score.begin(start, nil)
	score.admit(f, q, time.UnixMilli(start.Millis()), time.UnixMilli(start.Millis()+10), false)
	for i, status := range statuses {
		end := (start + 1 + reading.Second(i)).Millis()
		if status != "" {
			score.take(f, &api.Answer{Query: "q", Status: status, StartMS: end - 1000, EndMS: end, FirstEndMS: end,
				Area: api.Area{BBox: [4]float64{0, 0, 1, 1}}, Reason: "why"}, time.UnixMilli(end+600))
		}
	}
	score.close(f)
	return score.seen
}

func TestAWindowThatIsNotCompleteIsInfinitelyLate(t *testing.T) {
	h := scored(lifetime{goes: 10}, api.Incomplete, api.Empty, api.Gap, "", api.Empty, api.Empty, api.Empty, api.Empty)
	if s := h.Latency.Summary(); s.Count != 10 || s.Endless != 5 || s.P50 != 600 || s.P99 != latency.Endless {
		t.Errorf("%+v", s)
	}
	if h.Incomplete != 1 || h.Gaps != 1 || h.Audit.Kinds[audit.Missing] != 2 || h.Audit.Wrong != 2 || len(h.Samples) != 5 {
		t.Errorf("%+v", h)
	}
}

func TestANewQuerysWindowsCountFromItsFirstCompleteAnswer(t *testing.T) {
	h := scored(lifetime{isNew: true, goes: 5}, api.Incomplete, api.Incomplete, api.Empty, api.Incomplete, api.Empty, api.Empty)
	if s, first := h.Latency.Summary(), h.First.Summary(); s.Count != 3 || s.Endless != 1 || first.Max != 3600 || h.Audit.Wrong > 0 {
		t.Errorf("windows: %+v; first answer: %+v; %v", s, first, h.Audit.Err())
	}
	h = scored(lifetime{isNew: true, goes: 2}, api.Incomplete, api.Incomplete)
	if first := h.First.Summary(); first.Endless != 1 || len(h.Latency) > 0 {
		t.Errorf("a new query that was never answered: %+v", first)
	}
}

// sentWithLosses returns the record of a run in which some readings were late or unknown, and those that were saved.
func sentWithLosses(t testing.TB) (r *Record, m *world, saved, doubtful []client.Reading) {
	c, err := city.New(traffic.NewCity(4, 1))
	if err != nil {
		t.Fatal(err)
	}
	p := Profile{Stations: 4, Rate: 200, Queries: 1, Seconds: 4, Surge: true}
	r = &Record{Profile: p, Start: start, Part: Part{0, 1}, Sent: newSent(p.Seconds)}
	m = &world{Model: traffic.New(c, p.Rate, 1)}
	for n := range 4 * p.Seconds {
		batch := &load.StationSecond{Station: n % 4, Second: start + reading.Second(n/4)}
		load.Synthetic(m.Model, func() traffic.Surge { return p.surge(start) })(batch)
		for i, sent := range batch.Readings {
			ack := client.Saved
			switch {
			case n == 5 || i == 0 || sent.Vehicle%7 == 0:
				ack = client.Late
			case sent.Vehicle%11 == 0:
				ack = client.Unknown
				doubtful = append(doubtful, sent)
			default:
				saved = append(saved, sent)
			}
			batch.Statuses = append(batch.Statuses, acks.Set(0).With(ack))
		}
		r.Sent.note(new(sync.Mutex), c, batch, start)
	}
	return r, m, saved, doubtful
}

func TestARecordOfExceptionsGivesBackExactlyTheSavedReadings(t *testing.T) {
	written, m, saved, doubtful := sentWithLosses(t)
	encoded, _ := written.encode()
	r, err := decodeRecord(bytes.NewReader(encoded))
	if err != nil {
		t.Fatal(err)
	}
	got := map[bool][]client.Reading{}
	truth := r.truth(m)
	for second := truth.First; second < truth.End; second++ {
		truth.Second(second, func(batch []client.Reading, from audit.CountedFrom) {
			got[from.LatestMS > 0] = append(got[from.LatestMS > 0], batch...)
		})
	}
	if !slices.Equal(got[false], saved) || !slices.Equal(got[true], doubtful) {
		t.Errorf("%d saved and %d doubtful, want %d and %d", len(got[false]), len(got[true]), len(saved), len(doubtful))
	}
}

func TestOnlyAFeedsOwnCopiesChangeWhatIsSavedOrInDoubt(t *testing.T) {
	r, m, saved, doubtful := sentWithLosses(t)
	source := r.Profile.source(m, start)
	late := &load.StationSecond{Station: 1, Second: start + 1}
	source(late)
	var none acks.Set
	r.Sent.noteCopies(m.City, source, start, copies{
		late.Readings[0]: none.With(client.Saved), late.Readings[1]: none.With(client.Unknown), late.Readings[2]: none.With(client.Shed),
	})
	got := map[bool]int{}
	truth := r.truth(m)
	for second := truth.First; second < truth.End; second++ {
		truth.Second(second, func(batch []client.Reading, from audit.CountedFrom) { got[from.LatestMS > 0] += len(batch) })
	}
	if got[false] != len(saved)+1 || got[true] != len(doubtful)+1 {
		t.Errorf("%d saved and %d doubtful, where the vehicles alone had %d and %d", got[false], got[true], len(saved), len(doubtful))
	}
}

func TestReadingsAreInDoubtIfTheirPartsRecordIsMissingOrHasNoRoomForThem(t *testing.T) {
	r, m, _, _ := sentWithLosses(t)
	count := func(r *Record) map[bool]int {
		got := map[bool]int{}
		r.truth(m).Second(int64(start), func(batch []client.Reading, from audit.CountedFrom) { got[from.LatestMS > 0] += len(batch) })
		return got
	}
	r.Part = Part{0, 2}
	r.Sent.Exceptions = slices.DeleteFunc(r.Sent.Exceptions, func(e Exception) bool { return e.Station%2 == 1 })
	present := count(r)
	combined, err := addUp([]*Record{r})
	if err != nil || !slices.Equal(combined.Missing, []int{1}) || len(combined.Notes) != 1 {
		t.Fatalf("%+v, %v", combined, err)
	}
	theirs := len(m.Received(m.Received(nil, 1, start, 0), 3, start, 0))
	if got := count(combined); got[true] != present[true]+theirs || got[false] != present[false]-theirs {
		t.Errorf("without the part: %v; if all its %d readings were saved: %v", got, theirs, present)
	}
	combined.Sent.shrink(0)
	if count(combined)[false] > 0 {
		t.Errorf("without any lists: %v", count(combined))
	}
}

func TestRefusingWorkOrCheckingTooLittleMakesARunVoid(t *testing.T) {
	for _, c := range []struct {
		profile string
		unsaved float64
		checked int
		void    bool
	}{{"city", 0.001, 2000, false}, {"city", 0.0011, 2000, true}, {"crash", 0.01, 2000, false}, {"crash", 0.011, 2000, true},
		{"city", 0, 1999, true}, {"town", 0, 19_999, true}} {
		r := Report{UnsavedFraction: c.unsaved, Result: audit.Result{Checked: c.checked}, Latency: latency.Summary{Count: 20_000}}
		r.Profile, _ = Named(c.profile)
		r.checkValidity(r.UnsavedFraction)
		if r.Void != c.void {
			t.Errorf("%+v: %v", c, r.Err())
		}
	}
}

func FuzzRecord(f *testing.F) {
	r, _, _, _ := sentWithLosses(f)
	encoded, _ := r.encode()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, file []byte) {
		for at := range placeList(file).below(100) {
			if at < 0 || at >= 100 {
				t.Errorf("place %d", at)
			}
		}
		if r, err := decodeRecord(bytes.NewReader(file)); err == nil {
			addUp([]*Record{r})
		}
	})
}
