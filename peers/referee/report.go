package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

// tail is how many of a run's last seconds are also reported by themselves. By then most
// windows are full, and a peer that falls behind shows it.
const tail = 10

// A Report is the outcome of a run. A latency is in milliseconds, and null if the answer never came.
type Report struct {
	Options Options `json:"options"`
	Cells   int     `json:"cells"`

	Cores     float64 `json:"cores"`
	TailCores float64 `json:"tail_cores"`
	MemoryMB  int     `json:"memory_mb"` // resident at the end

	P50     *int64 `json:"p50_ms"`
	P99     *int64 `json:"p99_ms"`
	TailP99 *int64 `json:"tail_p99_ms"`
	Missing int    `json:"missing"`
	Strays  int    `json:"strays"`

	Checked             int     `json:"checked"`
	BrokenBounds        int     `json:"broken_bounds"`
	WorstErrorOverBound float64 `json:"worst_error_over_bound"`
	Miscounted          int     `json:"miscounted"`
	WorstMiscount       uint64  `json:"worst_miscount"`
}

// meter follows the peer's process to the end of the run.
func (r *Report) meter(ctx context.Context, pid int, start reading.Second) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	var spent []float64
	for second := r.Options.WarmUp; second <= r.Options.Seconds; second++ {
		load.SleepUntil(ctx, instant(start+reading.Second(second)))
		stat, err := process.Stat()
		if err != nil || ctx.Err() != nil {
			return fmt.Errorf("the run stopped after %d s", second)
		}
		spent, r.MemoryMB = append(spent, stat.CPUTime()), stat.ResidentMemory()>>20
	}
	r.Cores, r.TailCores = slope(spent), slope(spent[max(0, len(spent)-1-tail):])
	return nil
}

func slope(spent []float64) float64 {
	return math.Round(100*(spent[len(spent)-1]-spent[0])/float64(len(spent)-1)) / 100
}

func (r *Report) judge(ctx context.Context, w *workload, a *audience) {
	a.mu.Lock()
	defer a.mu.Unlock()
	waits := a.waitsAfter(w.WarmUp)
	r.P50, r.P99, r.TailP99 = percentile(waits, 50), percentile(waits, 99), percentile(a.waitsAfter(w.Seconds-tail), 99)
	r.Missing, r.Strays = a.owed, a.strays

	box := w.grid.Box
	truth := audit.Truth{
		First: int64(a.start), End: int64(a.start) + int64(w.Seconds), SouthWest: box.Min, NorthEast: box.Max, Rate: w.Rate,
		Second: func(second int64, take func([]client.Reading, bool)) {
			take(w.model.Readings(make([]reading.Reading, 0, w.Rate+w.Rate/8), reading.Second(second), 0), false)
		},
	}
	for _, m := range audit.Measure(ctx, a.sample(), truth) {
		r.Checked++
		r.WorstErrorOverBound = max(r.WorstErrorOverBound, math.Round(1000*m.RankError/m.Query.Asked.Epsilon)/1000)
		if m.BreaksBound() {
			r.BrokenBounds++
		}
		if off := max(m.Count, m.Answer.Count) - min(m.Count, m.Answer.Count); off > 0 {
			r.Miscounted, r.WorstMiscount = r.Miscounted+1, max(r.WorstMiscount, off)
		}
	}
}

const endless = math.MaxInt64

// waitsAfter returns, in order, the latencies of the windows that end more than some seconds into the run.
func (a *audience) waitsAfter(seconds int) (waits []int64) {
	for offset := max(0, seconds) + 1; offset <= a.Seconds; offset++ {
		for query, got := range a.answers[offset] {
			if got.came {
				waits = append(waits, got.wait.Milliseconds())
			} else if a.due(offset, query) {
				waits = append(waits, endless)
			}
		}
	}
	slices.Sort(waits)
	return waits
}

func percentile(waits []int64, percent int) *int64 {
	if wait := waits[(len(waits)*percent+99)/100-1]; wait != endless {
		return &wait
	}
	return nil
}

// sample draws the answers to check. A peer may leave its values at 0 when its count is.
func (a *audience) sample() (claims []audit.Claim) {
	random := rand.New(rand.NewPCG(a.Seed, 0))
	for offset, answers := range a.answers {
		for query, got := range answers {
			if !got.came || random.IntN(a.Seconds*a.Queries) >= a.Checks {
				continue
			}
			said := api.Answer{Status: api.Empty, EndMS: (a.start + reading.Second(offset)).Millis(), Count: got.count}
			for i, quantile := range a.queries[query].Quantiles {
				if got.count > 0 {
					said.Status, said.Values = api.OK, append(said.Values, api.Value{Quantile: quantile, SpeedMPS: got.speeds[i].MPS()})
				}
			}
			claims = append(claims, audit.Claim{Query: a.audited[query], Answer: said})
		}
	}
	return claims
}
