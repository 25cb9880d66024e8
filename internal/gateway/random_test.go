package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// One merger is always right but is often briefly cut off. The other is as bad as a merger may be.
// The gateway restarts now and then, and its subscriber resumes.
func TestOneHealthyMergerIsEnoughForEveryWindowOnceAndInOrder(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHarness(t, 500)
		queries := []view.Query{h.add("1", 1, 1), h.add("3", 3, 3), h.add("60", 60, 60)}
		last := map[string]Position{"1": {After: testStart}, "3": {After: testStart}, "60": {After: testStart}}
		s := h.subscribe(Subscription{})
		for end := 1; end <= 700; end++ {
			h.until(float64(end) + 0.6)
			connected := end > 690 || end%4 == 0
			h.a.cut = !connected && random.IntN(2) == 0
			h.b.cut = !connected && random.IntN(2) == 0
			if connected {
				h.deliver(h.a, new(h.batch(h.a, nil)))
			}
			if random.IntN(30) == 0 {
				h.b = &merger{name: "b", run: random.Uint64()}
			}
			for _, q := range queries {
				if end%q.Refresh != 0 {
					continue
				}
				if random.IntN(3) > 0 {
					h.send(h.b, incompleteAnswer(q, end, 0.5, 1))
				}
				h.send(h.a, completeAnswer(q, end))
			}
			if connected && end < 690 && random.IntN(10) == 0 {
				offset := s.Offset(h.clock())
				h.restart()
				s = h.subscribe(Subscription{Offset: offset, AfterOf: last})
				h.until(float64(end) + 1.5)
			}
			if end < 690 && random.IntN(5) > 0 {
				continue
			}
			for _, e := range drain(s) {
				if want := last[e.Query.ID].After + reading.Second(e.Query.Refresh); e.Status() != "ok" || e.Answer.End != want || e.Answer.Count != uint64(1000+want-testStart) {
					t.Fatalf("seed %d at %v: got %s, want the window %d", seed, h.now, e.AppendJSON(nil), want)
				}
				last[e.Query.ID] = e.Position()
			}
		}
		if last["1"].After != testStart+700 || last["60"].After != testStart+660 {
			t.Fatalf("seed %d ended at %v", seed, last)
		}
		s.Close()
		if h.g.cursors != 0 {
			t.Fatalf("seed %d left %d cursors", seed, h.g.cursors)
		}
	}
}

func FuzzAnyBatchLeavesTheStreamInOrder(f *testing.F) {
	q := view.Query{Key: 1}
	f.Add(new(completeAnswer(q, 2)).Append(new(incompleteAnswer(q, 1000, 0.5, 4)).Append(nil)), uint64(3), uint64(1))
	f.Fuzz(func(t *testing.T, batch []byte, number, oldest uint64) {
		h := newHarness(t, 500)
		h.add("q", 1, 1)
		h.a.slow = true
		s := h.subscribe(Subscription{})
		h.g.Receive(h.clock(), "a", &wire.Answers{Run: 1, Number: number, Oldest: oldest, Answers: batch})
		h.until(20)
		last := testStart
		for _, e := range drain(s) {
			if firstOf(&e) != last+1 {
				t.Fatalf("%s follows %d", e.AppendJSON(nil), last)
			}
			last = e.Answer.End
		}
	})
}

func FuzzAnOffsetSurvivesItsText(f *testing.F) {
	f.Add("1800000000000-77")
	f.Add("1800000000000-77-90-1799999000000-12")
	f.Fuzz(func(t *testing.T, text string) {
		if m, err := ParseOffset(text); err == nil {
			if again, err := ParseOffset(string(m.Append(nil))); err != nil || again != m {
				t.Fatalf("%q is %v, and then %v, %v", text, m, again, err)
			}
		}
	})
}

// BenchmarkSecond is a gateway's work for one second of answers: both mergers' batches in, and one subscriber's JSON out.
func BenchmarkSecond(b *testing.B) {
	for _, n := range []int{5000, 100_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			h := newHarness(b, 500)
			queries := make([]view.Query, n)
			for i := range queries {
				queries[i] = h.newQuery(fmt.Sprint("query-", i), 1, 1)
			}
			h.put(queries...)
			rand.Shuffle(n, func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
			s := h.subscribe(Subscription{})
			events := make([]Event, 256)
			var batch, text []byte
			for end := 1; b.Loop(); end++ {
				b.StopTimer()
				batch = batch[:0]
				for _, q := range queries {
					batch = new(completeAnswer(q, end)).Append(batch)
				}
				b.StartTimer()
				h.g.applyBatch(h.clock(), 1, batch)
				h.g.applyBatch(h.clock(), 2, batch)
				for read := s.Read(events); read > 0; read = s.Read(events) {
					text = text[:0]
					Prefetch(events[:read])
					for i := range read {
						text = events[i].AppendJSON(text)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/answer")
		})
	}
}
