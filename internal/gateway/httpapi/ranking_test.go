package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// addRoads registers a road in each state. Unless it says otherwise, its limit is 10 m/s and its traffic crawls at 1 m/s.
func (r *harness) addRoads() {
	type (
		Q = api.Query
		A = answer.Answer
	)
	for id, change := range map[string]func(*Q, *A){
		"free":     func(q *Q, a *A) { a.Mean = 11_000 },
		"motorway": func(q *Q, a *A) { q.LimitMPS, a.Mean = 40, 12_000 },
		"queue":    func(q *Q, a *A) { q.Weight, a.Mean, a.Standing, a.Flow.MeanByTime = api.ByDistance, 10_000, 75, 2500 },
		"by-time":  func(q *Q, a *A) { a.Count, a.Mean, a.Standing = 200, 5000, 50 },
		"gridlock": func(q *Q, a *A) {
			q.Weight, q.LimitMPS, a.Status, a.Count, a.Standing = api.ByDistance, 0, answer.Empty, 300, 300
		},
		"at-a-light":  func(q *Q, a *A) { a.Count, a.Standing = 30, 27 },
		"one-stop":    func(q *Q, a *A) { a.Count, a.Standing, a.Mean = 10, 10, 0 },
		"no-limit":    func(q *Q, a *A) { q.LimitMPS = 0 },
		"two-roads":   func(q *Q, a *A) { q.MixedWith, a.Standing = "A10", 100 },
		"outage":      func(q *Q, a *A) { a.Observed, a.Mean = 0.5, 9000 },
		"shed-jam":    func(q *Q, a *A) { a.Observed, a.Count, a.Mean = 0.86, 400, 1600 },
		"quiet":       func(q *Q, a *A) { a.Status, a.Count = answer.Empty, 0 },
		"late-feed":   func(q *Q, a *A) { a.Status, a.Count, a.Refused = answer.Empty, 0, 7 },
		"only-moving": func(q *Q, a *A) { q.MinSpeedMPS, a.Status, a.Count = 1, answer.Empty, 0 },
		"incomplete":  func(q *Q, a *A) { a.Status = answer.Incomplete },
		"withheld":    func(q *Q, a *A) { a.Status = answer.Withheld },
	} {
		q := someQuery()
		q.Name, q.LimitMPS, q.Labels = `The "`+id+`"`, 10, map[string]string{"area": "north", "limit_mps": "none"}
		change(&q, new(A))
		_, err := r.client(0).PutQuery(r.t.Context(), id, q)
		r.must(err)
		r.must(r.gateways[0].catchUp(r.t.Context()))
		a := r.ok(id, 1, 100)
		a.Mean = 1000
		change(&q, &a)
		r.send(a)
	}
}

func TestTheWorstRoadsComeFirstAndTheOthersAreCounted(t *testing.T) {
	r := newHarness(t, 1)
	r.addRoads()
	ranking := func(s client.Search) (text string) {
		worst, err := r.client(0).Worst(t.Context(), s)
		r.must(err)
		for i, rank := range worst.Ranking {
			if a := worst.Answers[i]; a.Query != rank.Query || a.Standstill() != rank.Standstill || rank.Name != `The "`+a.Query+`"` {
				t.Errorf("%+v goes with %+v", rank, a)
			}
			if rank.Doubtful != (rank.Query == "shed-jam") || rank.Jam != (rank.ShareOfLimit < 0.4) {
				t.Errorf("%+v", rank)
			}
			text += fmt.Sprintf("%s %.2g, ", rank.Query, rank.ShareOfLimit)
		}
		return text + fmt.Sprint("of ", worst.Total, " ", *worst.LeftOut)
	}
	for want, s := range map[string]client.Search{
		"shed-jam 0.16, gridlock 0, by-time 0.5, queue 0.25, motorway 0.3, at-a-light 0, free 1.1, of 7 {1 2 1 1 2 2}": {},
		"gridlock 0, at-a-light 0, shed-jam 0.16, queue 0.25, motorway 0.3, by-time 0.5, free 1.1, of 7 {1 2 1 1 2 2}": {Order: api.ByShareOfLimit},
		"shed-jam 0.16, of 7 {1 2 1 1 2 2}": {Limit: 1},
		"motorway 0.3, of 1 {0 0 0 0 0 0}":  {Text: "motor"},
		"of 0 {1 0 0 0 0 0}":                {Text: "one-stop"},
		"of 0 {0 0 0 0 0 0}":                {BBox: &[4]float64{1, 1, 2, 2}},
	} {
		if got := ranking(s); got != want {
			t.Errorf("%+v gives %s, want %s", s, got, want)
		}
	}
	metrics := r.text(r.request("GET", "/v1/metrics", ""))
	if shares := regexp.MustCompile(`share_of_limit_ratio\{.*`).FindAllString(metrics, -1); len(shares) != 7 || !slices.Contains(shares, `share_of_limit_ratio{query="queue"} 0.25`) ||
		strings.Count(metrics, "gridline_answer_delay{") != 7 || !strings.Contains(metrics, `gridline_ranking_left_out{reason="doubtful"} 2`) || !strings.Contains(metrics, `gridline_answer_thin{query="one-stop"} 1`) ||
		!strings.Contains(metrics, `gridline_query_info{name="The \"queue\"",query="queue"} 1`) {
		t.Error(metrics)
	}
	for _, bad := range []string{"limit=10001", "after=a"} {
		if response := r.request("GET", "/v1/latest?order=share_of_limit&"+bad, ""); response.StatusCode != 422 {
			t.Errorf("%s gives %s", bad, response.Status)
		}
	}

	r.gateways[0].Do(func(node.Now) { r.gateways[0].later += 20 * time.Second })
	if got := ranking(client.Search{}); got != "of 0 {0 0 0 0 0 16}" || strings.Contains(r.text(r.request("GET", "/v1/metrics", "")), "share_of_limit_ratio{") {
		t.Errorf("stale answers are ranked: %s", got)
	}
}

func TestTimeBeforeTheClusterBeganCostsNoRoadItsRank(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a")
	r.must(r.gateways[0].catchUp(t.Context()))
	q, err := inspect(r.gateways[0].backend, func(node.Now) *gateway.Query { return r.gateways[0].Query("a") })
	r.must(err)
	end := r.view.Cluster.First + 1 // a tenth of the window
	for _, c := range []struct {
		want string
		answer.Answer
	}{
		{"standstill", answer.Answer{Status: answer.Empty, Count: 900, Standing: 900, Observed: 0.1}},
		{"moving", answer.Answer{Count: 900, Observed: 0.095}},
		{"unobserved", answer.Answer{Count: 900, Observed: 0.05}},
		{"unobserved", answer.Answer{Status: answer.Empty, Observed: 0.1}},
	} {
		c.End = end
		e := gateway.Event{Query: q, Answer: c.Answer}
		if v := judgeLatest(&e, new(answerOf(&e)), end.Millis()); v.traffic != c.want {
			t.Errorf("%+v gives %+v", c, v)
		}
	}
}

// addManyRoads gives each road a random speed, and returns their answers.
func (r *harness) addManyRoads(n int) (answers []answer.Answer) {
	request := someQuery()
	request.Name, request.LimitMPS, request.RefreshS = "Some Street, northbound", 10, 60
	_, err := r.client(0).PutQuery(r.t.Context(), "first", request)
	r.must(err)
	queries := slices.Repeat([]view.Query{r.asked()}, n)
	for i := range queries {
		queries[i].ID = fmt.Sprint("road-", i)
		queries[i].Request, _ = json.Marshal(request)
	}
	r.mu.Lock()
	r.putQueries(queries)
	r.mu.Unlock()
	await(func() bool { return r.gateways[0].catchUp(r.t.Context()) == nil })
	for i, speed := range rand.New(rand.NewPCG(1, 1)).Perm(n) {
		answers = append(answers, r.ok(queries[i].ID, 60, reading.Speed(100)))
		answers[i].Mean = answer.Mean(1 + speed)
	}
	r.send(answers...)
	return answers
}

func TestARankingOfManyShowsOnlyWhatIsStillTrue(t *testing.T) {
	r := newHarness(t, 1)
	answers := r.addManyRoads(3*listChunk + 7)
	slices.SortFunc(answers, func(a, b answer.Answer) int { return int(a.Mean) - int(b.Mean) })
	for cleared := range 2 {
		worst, err := r.client(0).Worst(t.Context(), client.Search{Limit: 5})
		r.must(err)
		if !slices.EqualFunc(worst.Answers, answers[cleared:][:5], func(got api.Answer, want answer.Answer) bool { return got.Generation == want.Query }) || worst.Total != len(answers)-cleared {
			t.Errorf("with %d cleared: %+v of %d", cleared, worst.Ranking, worst.Total)
		}
		r.send(answer.Answer{Query: answers[0].Query, End: testStart + 120, Status: answer.Empty, Observed: 1})
	}
}

// BenchmarkRanking times each way to ask. Meanwhile a stand-in for live answers takes the gateway's lock every millisecond.
func BenchmarkRanking(b *testing.B) {
	for _, n := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			r := newHarness(b, 1)
			r.addManyRoads(n)
			get := func(path string) func() {
				return func() { _, _ = io.Copy(io.Discard, r.request("GET", path, "").Body) }
			}
			for _, c := range []struct {
				name string
				ask  func()
			}{
				{"survey", func() { _, _ = (&ranker{backend: r.gateways[0].backend}).survey() }},
				{"worst-20", get("/v1/latest?order=share_of_limit&limit=20")},
				{"latest", get("/v1/latest")},
				{"geojson", get("/v1/latest?format=geojson")},
			} {
				b.Run(c.name, func(b *testing.B) {
					stop, waits := make(chan bool), []time.Duration{0}
					go func() {
						for {
							select {
							case <-stop:
								return
							case <-time.After(time.Millisecond):
								began := time.Now()
								r.gateways[0].Do(func(node.Now) { waits = append(waits, time.Since(began)) })
							}
						}
					}()
					for b.Loop() {
						c.ask()
					}
					stop <- true
					slices.Sort(waits)
					b.ReportMetric(1000*waits[len(waits)*99/100].Seconds(), "p99-wait-ms")
				})
			}
		})
	}
}
