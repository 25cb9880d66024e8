package alert

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/labels"
)

var anyJam = Rule{ID: "jam", Rule: api.Rule{Selector: "a=b", Quantile: 0.5, BelowShareOfLimit: new(0.4)}}

func noQuery(string) (name string, set labels.Set) { return }

func roadWithLimit(id string, limit float64) *gateway.Query {
	q := &gateway.Query{LimitMPS: limit}
	q.ID, q.Quantiles, q.Refresh = id, []float64{0.5}, 1
	return q
}

func medianAt(second int64, mps float64) *api.Answer {
	return &api.Answer{Status: api.OK, EndMS: 1000 * second, Observed: 1, Count: 9, Values: []api.Value{{Quantile: 0.5, SpeedMPS: mps, LowMPS: mps, HighMPS: mps}}}
}

func TestEachMatchHasTheGuaranteesOfARuleOfItsOwn(t *testing.T) {
	standstill := func() *api.Answer { a := medianAt(1, 19); a.Standing = new(0.95); return a }
	outage := &api.Answer{Status: api.Gap, FirstEndMS: 2000, EndMS: 60_000}
	mixed, lacking := roadWithLimit("q", 20), roadWithLimit("q", 20)
	mixed.Mixed, lacking.Quantiles = true, []float64{0.85}
	for name, c := range map[string]struct {
		query   *gateway.Query
		answers []*api.Answer
		want    api.Matches
		raised  int
	}{
		"exactly the share":                  {roadWithLimit("q", 20), []*api.Answer{medianAt(1, 8)}, api.Matches{Normal: 1}, 0},
		"an outage resolves no jam":          {roadWithLimit("q", 20), []*api.Answer{medianAt(1, 7.99), outage}, api.Matches{NoData: 1}, 2},
		"a standstill":                       {roadWithLimit("q", 20), []*api.Answer{standstill()}, api.Matches{Firing: 1}, 1},
		"a standstill with no limit":         {roadWithLimit("q", 0), []*api.Answer{standstill()}, api.Matches{Firing: 1}, 1},
		"traffic moves again, with no limit": {roadWithLimit("q", 0), []*api.Answer{standstill(), medianAt(2, 1)}, api.Matches{NoVerdict: 1}, 0},
		"two roads":                          {mixed, []*api.Answer{standstill(), outage}, api.Matches{NoVerdict: 1}, 0},
		"another percentile":                 {lacking, []*api.Answer{outage}, api.Matches{NoVerdict: 1}, 0},
	} {
		m, _ := NewMatches(&anyJam, [Shards][]byte{}, noQuery)
		for _, a := range c.answers {
			m.Step(nil, c.query, a, answer.Flow{})
		}
		if m.Counts() != c.want || len(m.Firing()) != c.raised {
			t.Errorf("%s: %+v, with %d alerts", name, m.Counts(), len(m.Firing()))
		}
	}
}

func saveAll(m *Matches, debts func(shard int) map[string]Debt) (records [Shards][]byte) {
	for i := range records {
		if m.Supersedes(i, nil, debts) {
			records[i] = m.Record(i, debts(i))()
		}
	}
	return records
}

func TestAGatewayThatStartsRepeatsOnlyWhatWasNotDelivered(t *testing.T) {
	replay := func(m *Matches) (events []Event) {
		for id, speeds := range map[string][]float64{"over": {1, 1, 19}, "lasting": {1, 1, 1}, "unsent": {19, 19, 1}, "free": {19, 19, 19}} {
			for i, mps := range speeds {
				events = m.Step(events, roadWithLimit(id, 20), medianAt(int64(i+1), mps), answer.Flow{})
			}
		}
		return events
	}
	first, _ := NewMatches(&anyJam, [Shards][]byte{}, noQuery)
	replay(first)
	first.Advance(1000)
	records := saveAll(first, waiting(Event{Query: "unsent"}).Debts)
	second, unsent := NewMatches(&anyJam, records, noQuery)
	if again := replay(second); len(again) > 0 || len(unsent) != 1 || unsent[0].Query != "unsent" || second.Counts() != first.Counts() {
		t.Errorf("it sends %+v and %+v, and has %+v", unsent, again, second.Counts())
	}
	for i, record := range records {
		if second.Supersedes(i, record, waiting().Debts) {
			t.Errorf("shard %d would be saved again", i)
		}
	}
}

func TestSlackGetsOneShortMessageForManyAlerts(t *testing.T) {
	m, _ := NewMatches(&anyJam, [Shards][]byte{}, noQuery)
	var all []*Notification
	for i := range maxBatch {
		all = append(all, anyJam.notificationOf(&m.Step(nil, roadWithLimit(fmt.Sprint(i), 20), medianAt(1, 1), answer.Flow{})[0]))
	}
	if text, _ := encode(api.SlackFormat, all); len(text) > 4000 || !strings.Contains(string(text), "980 more are firing") {
		t.Errorf("%s", text)
	}
}

// BenchmarkMatches takes 100,000 queries through a window, with some of them jammed.
func BenchmarkMatches(b *testing.B) {
	for _, jammed := range []int{0, 5000, 100_000} {
		b.Run(fmt.Sprint(jammed), func(b *testing.B) {
			m, _ := NewMatches(&anyJam, [Shards][]byte{}, noQuery)
			roads := make([]*gateway.Query, 100_000)
			for i := range roads {
				roads[i] = roadWithLimit(fmt.Sprintf("road-%010x-northbound", uint64(i)*0x9e3779b97f4a7c15>>24), 20)
			}
			for second := int64(1); b.Loop(); second++ {
				slow, free := medianAt(second, 1), medianAt(second, 19)
				for _, q := range roads[:jammed] {
					m.Step(nil, q, slow, answer.Flow{})
				}
				for _, q := range roads[jammed:] {
					m.Step(nil, q, free, answer.Flow{})
				}
			}
			size := 0
			for _, record := range saveAll(m, waiting().Debts) {
				size += len(record)
			}
			b.ReportMetric(float64(size), "saved-bytes")
		})
	}
}
