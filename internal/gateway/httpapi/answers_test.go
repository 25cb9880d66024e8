package httpapi

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestEachStatusHasItsOwnFieldsAndNoOthers(t *testing.T) {
	r := newHarness(t, 1)
	r.request("PUT", "/v1/queries/q", `{"thresholds_mps": [13.889],`+goodBody[1:])
	r.request("GET", "/v1/queries/q", "")
	q, _ := inspect(r.gateways[0].backend, func(node.Now) *gateway.Query { return r.gateways[0].Query("q") })
	for want, e := range map[string]gateway.Event{
		`"observed":1,"standing":0,"thin":true,"cutoff_ms":500,"final":true,"error":0,"count":3,"values":[{"quantile":0,"speed_mps":0.00,"low_mps":0.00,"high_mps":163.05}],"mean_mps":0.000`: {
			Answer: answer.Answer{Observed: 1, Count: 3, Values: []answer.Value{{High: 16305}}},
		},
		`"observed":1,"refused":2,"refused_share":0.2,"silent_stations":1,"without_heading":3,"without_class":4,"doubt":["refused","silent","without_heading","without_class"],"standing":0.375,"thin":true,"cutoff_ms":500,"final":true,"error":0.125,"count":8,"values":[{"quantile":0,"speed_mps":0.00,"low_mps":0.00,"high_mps":0.00}],"mean_mps":163.051,"above":[{"speed_mps":13.89,"share":0.25,"low":0.125,"high":0.375}]`: {
			Answer: answer.Answer{Observed: 1, Refused: 2, SilentStations: 1, Unjudged: reading.Unjudged{Heading: 3, Class: 4}, Count: 8, Standing: 3, Error: 0.125, Values: []answer.Value{{}}, Mean: 163051, Above: []float64{0.25}},
		},
		`"observed":1,"standing":1,"thin":true,"cutoff_ms":500,"final":false,"count":7`: {Answer: answer.Answer{Status: answer.Empty, Observed: 1, Count: 7, Standing: 7, MayGrow: true}},

		`"observed":0,"doubt":["unobserved"],"standing":0,"cutoff_ms":500,"final":true,"count":0`:                                          {Answer: answer.Answer{Status: answer.Empty}},
		`"observed":0.25,"refused":9,"without_heading":-1,"doubt":["unobserved","refused","without_heading"],"cutoff_ms":500,"final":true`: {Answer: answer.Answer{Status: answer.Withheld, Observed: 0.25, Refused: 9, Unjudged: reading.Unjudged{Heading: 7}}},
		`"covered":0,"missing":[]`:         {Answer: answer.Answer{Status: answer.Incomplete}},
		`"covered":1e-07,"missing":[0,12]`: {Answer: answer.Answer{Status: answer.Incomplete, Covered: 1e-7, Missing: []city.StationID{0, 12}}},

		`"first_end_ms":5000,"reason":"no merger answered in time"`: {Gap: gateway.Unanswered, GapFrom: 5},
	} {
		e.Query = q
		streamed := e.AppendJSON(nil)
		marshalled, _ := json.Marshal(answerOf(&e))
		var a, b map[string]any
		r.must(errors.Join(json.Unmarshal(streamed, &a), json.Unmarshal(marshalled, &b)))
		if !strings.HasSuffix(string(streamed), `"epsilon":0,`+want+"}") && !strings.HasSuffix(string(streamed), "},"+want+"}") || !reflect.DeepEqual(a, b) {
			t.Errorf("want %s in both\n%s\n%s", want, streamed, marshalled)
		}
	}
}

// nextEvent reads as a browser does.
func nextEvent(lines *bufio.Scanner) (id string, a api.Answer) {
	for lines.Scan() {
		field, value, _ := strings.Cut(lines.Text(), ": ")
		switch {
		case field == "id":
			id = value
		case field == "data":
			json.Unmarshal([]byte(value), &a)
		case field == "" && a.Query != "":
			return id, a
		}
	}
	return "", a
}

func TestLastEventIDResumesOneQueryExactlyAndSeveralWithoutLoss(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a", "b")
	for end := 1; end <= 5; end++ {
		r.send(r.ok("a", end, 1000))
	}
	r.send(r.ok("b", 1, 1000))
	for _, path := range []string{"/v1/answers?query=a&after_ms=0", "/v1/answers?query=a&query=b&after_ms=0"} {
		lines := bufio.NewScanner(r.request("GET", path, "").Body)
		id, last := nextEvent(lines)
		for last.EndMS < (testStart + 3).Millis() {
			id, last = nextEvent(lines)
		}
		lines = bufio.NewScanner(r.request("GET", path, "", "Last-Event-ID", id).Body)
		_, next := nextEvent(lines)
		if several := strings.Contains(path, "=b"); next.EndMS > last.EndMS+1000 || !several && next.EndMS <= last.EndMS {
			t.Errorf("%s: after %+v came %+v", path, last, next)
		}
	}
}

func TestAPositionForEachQueryIsEnoughToResumeFrom(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a", "b")
	r.request("GET", "/v1/queries", "") // waits until the gateway has seen them
	for end := 1; end <= 30; end++ {
		r.send(r.ok("a", end, 100), r.ok("b", end, 100))
	}
	body := fmt.Sprintf(`{"after_ms_of": {"a": %d}}`, (testStart + 4).Millis())
	lines := bufio.NewScanner(r.request("POST", "/v1/answers", body, "Content-Type", "application/json").Body)
	r.send(r.ok("a", 31, 100), r.ok("b", 31, 100))
	first := map[string]reading.Second{}
	for len(first) < 2 {
		if _, a := nextEvent(lines); first[a.Query] == 0 {
			first[a.Query] = reading.SecondOf(a.EndMS) - testStart
		}
	}
	if first["a"] != 5 || first["b"] != 31 {
		t.Errorf("the streams began at %v; want a at its position, and b, which has none, live", first)
	}
}

func TestASubscriptionToAnUnknownQueryIsRefused(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a")
	for _, path := range []string{"/v1/answers?query=a&query=typo", "/v1/export?query=typo", "/v1/queries/a/latest", "/v1/nothing"} {
		if response := r.request("GET", path, ""); response.StatusCode != http.StatusNotFound || response.Header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("%s: %s", path, response.Status)
		}
	}
}

func TestAURLNamesQueriesExactlyAndHasNoEmptyParameters(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a,b")
	for path, want := range map[string]int{"?query=a,b": 200, "?query=": 422, "?after_ms=": 422, "?after_ms=soon": 422} {
		if response := r.request("GET", "/v1/answers"+path, ""); response.StatusCode != want {
			t.Errorf("%s: %s", path, response.Status)
		}
	}
}

func TestAWatchSurvivesADeadGatewayAndASilentOne(t *testing.T) {
	r := newHarness(t, 3)
	r.add("fast", "behind", "deleted")
	s, err := r.client(0, 1, 2).Watch(t.Context(), client.WatchOptions{Queries: []string{"fast", "behind", "deleted"}})
	r.must(err)
	defer s.Close()
	gaps := lastGaps{}
	expect := func(id string, end int) {
		t.Helper()
		r.send(r.ok(id, end, 1000))
		if a, err := gaps.skip(s); err != nil || a.Query != id || a.EndMS != (testStart+reading.Second(end)).Millis() {
			t.Fatalf("got %+v, %v; want %s %d", a, err, id, end)
		}
	}
	for end := 1; end <= 30; end++ {
		expect("fast", end)
	}
	r.must(r.client(0).DeleteQuery(t.Context(), "deleted"))
	r.gateways[0].kill()
	gaps["deleted"] = 1
	expect("fast", 31)
	r.gateways[1].frozen.Store(true)
	expect("behind", 1)
	expect("fast", 32)
	r.must(errors.Join(r.client(2).DeleteQuery(t.Context(), "fast"), r.client(2).DeleteQuery(t.Context(), "behind")))
	gaps["fast"], gaps["behind"] = 33, 2
	gaps.expectEnd(t, s, 30)
}

// lastGaps has, for each deleted query, the window with which its next gap must begin. A gateway that learnt of a deletion later gives some more.
type lastGaps map[string]reading.Second

func (next lastGaps) take(a api.Answer) bool {
	first, deleted := next[a.Query]
	if !deleted || a.Reason != string(gateway.Deleted) || a.FirstEndMS != (testStart+first).Millis() {
		return false
	}
	next[a.Query] = reading.SecondOf(a.EndMS) - testStart + 1
	return true
}

// skip returns the next answer that is not such a gap.
func (next lastGaps) skip(s *client.Subscription) (api.Answer, error) {
	for {
		if a, err := s.Next(); err != nil || !next.take(a) {
			return a, err
		}
	}
}

// expectEnd demands gaps over all the windows up to one that had ended before the deletions, and then the stream's end.
func (next lastGaps) expectEnd(t *testing.T, s *client.Subscription, sent reading.Second) {
	t.Helper()
	if a, err := next.skip(s); err != io.EOF {
		t.Errorf("after the last deletion: %+v, %v", a, err)
	}
	for id, end := range next {
		if end <= sent {
			t.Errorf("window %d of %s has no gap", end, id)
		}
	}
}

func TestAWatchLeavesAnIsolatedGatewayUnlessAllAreIsolated(t *testing.T) {
	r := newHarness(t, 2)
	r.add("q")
	s, err := r.client(0, 1).Watch(t.Context(), client.WatchOptions{Queries: []string{"q"}, Silence: time.Minute})
	r.must(err)
	defer s.Close()
	r.gateways[0].cutOff()
	r.send(r.ok("q", 1, 1000))
	if a, err := s.Next(); err != nil || a.Status != api.OK {
		t.Fatalf("with one gateway isolated: %+v, %v", a, err)
	}
	r.gateways[1].cutOff()
	if a, err := s.Next(); err != nil || a.Status != api.Gap || a.FirstEndMS != (testStart+2).Millis() {
		t.Errorf("with both isolated: %+v, %v", a, err)
	}
}

func TestAWatchThatLosesItsGatewayBeforeAnyAnswerMissesNone(t *testing.T) {
	r := newHarness(t, 2)
	r.add("q")
	for end := 1; end <= 30; end++ {
		r.send(r.ok("q", end, 1000))
	}
	_, err := r.client(0).Query(t.Context(), "q")
	r.must(err)
	s, err := r.client(0, 1).Watch(t.Context(), client.WatchOptions{})
	r.must(err)
	defer s.Close()
	r.gateways[0].kill()
	r.send(r.ok("q", 31, 1000), r.ok("q", 32, 1000))
	if a, err := s.Next(); err != nil || a.EndMS != (testStart+31).Millis() {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestKeptAnswersComeAsATableAndTheNewestAsMetrics(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	r.send(r.ok("q", 1, 1000), r.ok("q", 2, 1388))
	if table := r.text(r.request("GET", "/v1/export?query=q", "")); strings.Count(table, "\nq,ok,") != 2 {
		t.Error(table)
	}
	if metrics := r.text(r.request("GET", "/v1/metrics?query=q&query=q", "")); !strings.Contains(metrics, `gridline_answer_speed_meters_per_second{percentile="50",query="q"} 13.88`) {
		t.Error(metrics)
	}
}

// BenchmarkBurst is the time from a second's answers reaching a gateway until a client holds the last of them.
// With failover, the client's gateway is killed at that moment, and one query is a minute behind.
func BenchmarkBurst(b *testing.B) {
	for _, c := range []struct {
		queries  int
		failover bool
	}{{5000, false}, {5000, true}, {100_000, false}, {100_000, true}} {
		b.Run(fmt.Sprintf("%d/failover=%v", c.queries, c.failover), func(b *testing.B) {
			r := newHarness(b, 2)
			answers := r.addManyQueries(c.queries)
			s, err := r.client(0, 1).Watch(b.Context(), client.WatchOptions{})
			r.must(err)
			second := func() {
				for i := range answers {
					answers[i].End++
				}
				r.send(answers...)
				for range answers {
					s.Next()
				}
			}
			for range 60 {
				second()
			}
			for b.Loop() {
				if c.failover {
					b.StopTimer()
					time.Sleep(150 * time.Millisecond) // a client is slower to leave a gateway that it has only just reached
					b.StartTimer()
					r.gateways[0].web.CloseClientConnections()
					r.gateways[1].web.CloseClientConnections()
				}
				second()
			}
		})
	}
}

// addManyQueries registers queries, and returns an answer for each but one.
func (r *harness) addManyQueries(queries int) (answers []answer.Answer) {
	r.add("behind")
	q := someQuery()
	for len(answers) < queries {
		c := api.Collection{Areas: api.FeatureCollection{Type: "FeatureCollection"}, Quantiles: q.Quantiles, WindowS: 10, RefreshS: 1}
		for i := range 5000 {
			c.Areas.Features = append(c.Areas.Features, api.Feature{ID: fmt.Sprint("query-", len(answers)+i), Geometry: q.Area})
		}
		made, err := r.client(0).PutCollection(r.t.Context(), c)
		r.must(err)
		for _, m := range made {
			answers = append(answers, r.ok(m.ID, 0, 1388))
		}
	}
	return answers
}

// A gateway that learns late that a query was replaced goes on with the old one, past the new one's first windows.
func TestAWatchGetsEveryWindowOfAQueryThatIsMadeAgainUnderItsID(t *testing.T) {
	for _, named := range [][]string{nil, {"q"}} {
		for _, moves := range []bool{false, true} {
			r := newHarness(t, 2)
			r.add("q")
			s, err := r.client(0, 1).Watch(t.Context(), client.WatchOptions{Queries: named, AfterMS: 1})
			r.must(err)
			r.send(r.ok("q", 1, 100), r.ok("q", 2, 100), r.ok("q", 3, 100))
			for range 3 {
				_, err := s.Next()
				r.must(err)
			}
			if moves {
				r.gateways[0].kill()
			}
			r.mu.Lock()
			again := *r.view.Queries["q"]
			again.Key++
			r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{"q": &again}}})
			r.mu.Unlock()
			r.send(r.ok("q", 1, 200), r.ok("q", 2, 200), r.ok("q", 3, 200), r.ok("q", 4, 200))
			for end := testStart + 1; end <= testStart+4; end++ {
				if a, err := s.Next(); err != nil || a.EndMS != end.Millis() || a.Values[0].SpeedMPS != 2 {
					t.Fatalf("following %v, moving %v: got %+v, %v; want the new query's window %d", named, moves, a, err, end-testStart)
				}
			}
			s.Close()
		}
	}
}
