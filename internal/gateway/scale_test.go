package gateway

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func liveBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkRoads is how long each step holds the gateway's lock, in milliseconds, and the bytes of a query whose ring is full.
func BenchmarkRoads(b *testing.B) {
	for _, c := range []struct{ queries, refresh int }{{100_000, 1}, {1_000_000, 60}} {
		b.Run(fmt.Sprint(c.queries), func(b *testing.B) {
			for b.Loop() {
				benchmarkRoads(b, c.queries, c.refresh)
			}
		})
	}
}

func benchmarkRoads(b *testing.B, n, refresh int) {
	times := map[string][]float64{}
	timed := func(step string, f func()) {
		began := time.Now()
		f()
		times[step] = append(times[step], 1000*time.Since(began).Seconds())
	}
	h, before := newHarness(b, 500), liveBytes()
	for i := range 1000 {
		h.subscribe(Subscription{Queries: []string{fmt.Sprint("other-", i)}})
	}
	for queries := make([]view.Query, 2000); int(h.keys) < n; {
		for i := range queries {
			queries[i] = h.newQuery(fmt.Sprint("road-", h.keys), refresh, refresh)
		}
		timed("add-2000", func() { h.put(queries...) })
	}
	var s *Subscriber
	runtime.GC()
	timed("subscribe", func() { s = h.subscribe(Subscription{}) })
	events := make([]Event, 256)
	a := answer.Answer{Observed: 1, Count: 900, Standing: 300, Mean: 12_345, Values: []answer.Value{{Speed: 9, Low: 9, High: 9}, {Speed: 9, Low: 9, High: 9}}}
	var batch []byte
	for end := refresh; end <= 360+2*refresh; end += refresh {
		batch, a.End = batch[:0], testStart+reading.Second(end)
		for a.Query = 1; a.Query <= h.keys; a.Query++ {
			batch = a.Append(batch)
		}
		h.now = time.Duration(end)*time.Second + 600*time.Millisecond
		timed("take-twice", func() { h.g.applyBatch(h.clock(), 1, batch); h.g.applyBatch(h.clock(), 2, batch) })
		timed("offset", func() { s.Offset(h.clock()) })
		timed("read", func() {
			for s.Read(events) > 0 {
			}
		})
		timed("tick", func() { h.g.settleOverdue(h.clock()) })
		timed("next-tick", func() { h.g.settleOverdue(h.clock()) })
	}
	b.ReportMetric((liveBytes()-before)/float64(n), "B/query")
	timed("close", s.Close)
	for step, each := range times {
		slices.Sort(each)
		b.ReportMetric(each[len(each)/2], step)
	}
}
