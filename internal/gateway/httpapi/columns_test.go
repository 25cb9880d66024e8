package httpapi

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/columns"
	"github.com/gridline/gridline/internal/model/reading"
)

func (r *harness) watch(o client.WatchOptions, gateways ...int) *client.Subscription {
	s, err := r.client(gateways...).Watch(r.t.Context(), o)
	r.must(err)
	r.t.Cleanup(s.Close)
	return s
}

func (r *harness) expectWindow(s *client.Subscription, id string, end int) {
	r.t.Helper()
	if a, err := s.Next(); err != nil || a.Query != id || a.Status != api.OK || a.EndMS != (testStart+reading.Second(end)).Millis() {
		r.t.Fatalf("got %+v, %v; want %s %d", a, err, id, end)
	}
}

func TestColumnsSayWhatEventsSay(t *testing.T) {
	r := newHarness(t, 1)
	q := someQuery()
	q.ThresholdsMPS = []float64{13.89}
	_, err := r.client(0).PutQuery(t.Context(), "q", q)
	r.must(err)
	events, table := r.watch(client.WatchOptions{Queries: []string{"q"}}, 0), r.watch(client.WatchOptions{Queries: []string{"q"}, Columns: true}, 0)
	for i, status := range []answer.Status{answer.OK, answer.Empty, answer.Withheld} {
		a := r.ok("q", i+1, 1388)
		a.Status, a.Count, a.Standing, a.Error, a.Mean, a.Above, a.Observed, a.Refused = status, 7, 3, 1.0/301, 163_051, []float64{2.0 / 7}, 0.25, 9
		r.send(a)
		want, err := events.Next()
		r.must(err)
		if got, err := table.Next(); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
}

func TestColumnsAreCompressedOnlyForAClientThatAcceptsThat(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	const path = "/v1/answers?format=arrow&query=q&after_ms=0"
	if h := r.request("GET", path, "", "Accept-Encoding", "zstd").Header; h.Get("Content-Encoding") != "zstd" || h.Get("Content-Type") != api.ArrowStream {
		t.Errorf("the headers are %v", h)
	}
	plain := r.request("GET", path, "", "Accept-Encoding", "identity")
	if mark, err := columns.NewReader(plain.Body).NextBatch(); err != nil || mark.EventID != plain.Header.Get(api.StartHeader) {
		t.Errorf("it begins with %+v, %v", mark, err)
	}
}

func TestColumnsGoOnPastADeadASilentAndAnIsolatedGateway(t *testing.T) {
	r := newHarness(t, 4)
	r.add("fast", "behind")
	s := r.watch(client.WatchOptions{Queries: []string{"fast", "behind"}, Columns: true}, 0, 1, 2, 3)
	for end, fault := range []func(){func() {}, r.gateways[0].kill, func() { r.gateways[1].frozen.Store(true) }, r.gateways[2].cutOff} {
		fault()
		r.send(r.ok("fast", end+1, 1000))
		r.expectWindow(s, "fast", end+1)
	}
	r.send(r.ok("behind", 1, 1000))
	r.expectWindow(s, "behind", 1)
	r.must(r.client(3).DeleteQuery(t.Context(), "fast"))
	r.must(r.client(3).DeleteQuery(t.Context(), "behind"))
	lastGaps{"fast": 5, "behind": 2}.expectEnd(t, s, 4)
}

func TestAWatchWithMorePositionsThanARequestHoldsRepeatsAndSkipsNothing(t *testing.T) {
	for _, inColumns := range []bool{false, true} {
		r := newHarness(t, 2)
		r.add("fast", "behind")
		read := map[string]int64{"fast": (testStart + 2).Millis(), "behind": testStart.Millis()}
		for i := range 200_000 {
			read[fmt.Sprintf("%0200d", i)] = testStart.Millis()
		}
		s := r.watch(client.WatchOptions{Queries: []string{"fast", "behind"}, AfterMSOf: read, Columns: inColumns}, 0, 1)
		r.send(r.ok("fast", 1, 100), r.ok("fast", 2, 100), r.ok("fast", 3, 100))
		r.expectWindow(s, "fast", 3)
		r.gateways[0].kill()
		r.send(r.ok("fast", 4, 100))
		r.expectWindow(s, "fast", 4)
		r.send(r.ok("behind", 1, 100))
		r.expectWindow(s, "behind", 1)
	}
}
