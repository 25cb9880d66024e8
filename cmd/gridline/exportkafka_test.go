package main

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func (b *broker) tryExport(t *testing.T) {
	const topic, segments = "answers", 64
	r := (&lateTest{Cluster: harness.Start(t, harness.SmallCity(), nil), t: t}).withRoads()
	r.addQuery("roads", api.Query{WindowS: 2, RefreshS: 1})
	add := func(id string) api.Registered {
		return must(r.Gateways.PutQuery(t.Context(), id, api.Query{Area: r.wholeCity(), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1}))
	}
	add("whole city")
	export := "export --topic " + topic + " --brokers " + b.open
	mustRefuse(t, export+" --dir "+r.Dir(), "create it first")
	b.createTopic(topic, 3)
	for _, count := range []int{100, 7, 150} { // which end inside windows
		r.Command(fmt.Sprint(export, " --count ", count)).MustSucceed(t)
	}
	later := add("later")
	consumer := b.newProducer(kgo.ConsumeTopics(topic))
	last := map[string]api.Answer{}
	readUntil := func(endMS int64) {
		for last["later"].EndMS < endMS || last["roads"].EndMS < endMS || last["whole city"].EndMS < endMS {
			fetches := consumer.PollFetches(t.Context())
			check(t, fetches.Err())
			for record := range fetches.RecordsAll() {
				var a api.Answer
				check(t, json.Unmarshal(record.Value, &a))
				before, seen := last[a.Query]
				wantMS, wantLeft := before.EndMS+1000, segments-1
				if before.RowsLeft != nil && *before.RowsLeft > 0 {
					wantMS, wantLeft = before.EndMS, *before.RowsLeft-1
				}
				if a.Status == api.Gap || seen && (a.EndMS != wantMS || a.RowsLeft != nil && *a.RowsLeft != wantLeft) || !seen && a.Query == "later" && a.EndMS != later.FirstEndMS {
					t.Fatalf("after %+v comes %s", before, record.Value)
				}
				last[a.Query] = a
			}
		}
	}
	r.Await("the new query's first windows have passed", func() bool {
		a, _ := r.Gateways.Latest(t.Context(), "later")
		return a.EndMS > later.FirstEndMS
	})
	for turn := range int64(3) {
		running := r.Command(export)
		readUntil(later.FirstEndMS + 2000*(turn+1))
		crash(running)
	}
}
