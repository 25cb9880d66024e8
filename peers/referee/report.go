package main

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Report is the outcome of a run. Its fields are named as in the report of `gridline-lab bench`.
type Report struct {
	Series struct {
		Max   []latency.Millis `json:"latency_max_ms"`
		Cores []float64        `json:"cores"`
	} `json:"by_second"`
	Options *Options `json:"profile"`

	Latency          latency.Summary    `json:"latency_ms"`
	Ack              latency.Summary    `json:"ack_ms"`
	UnsavedFraction  float64            `json:"unsaved_fraction"`
	CompleteFraction float64            `json:"complete_fraction"`
	Cores            map[string]float64 `json:"cores"`
	CompilerCores    float64            `json:"compiler_cores"` // the part of the total that Java's compiler took
	MemoryMB         map[string]float64 `json:"memory_mb"`

	Checked             int     `json:"checked"`
	Wrong               int     `json:"wrong"`
	WorstErrorOverBound float64 `json:"worst_error_over_bound"`
	Miscounted          int     `json:"miscounted"`
	WorstMiscount       uint64  `json:"worst_miscount"`
	Repeated            int     `json:"repeated"`
}

// meter follows the processes to the end of the run.
func (r *Report) meter(ctx context.Context, c *cluster, start reading.Second) {
	var warm, last map[string]float64
	var compiled float64
	for second := range r.Options.Seconds + 1 {
		load.SleepUntil(ctx, instant(start+reading.Second(second)).Add(50*time.Millisecond))
		now := c.byRole(cpuSeconds)
		if second > 0 {
			r.Series.Cores = append(r.Series.Cores, rounded(now["total"]-last["total"]))
		}
		last = now
		if second == r.Options.WarmUp {
			warm, compiled = now, c.byRole(compilerSeconds)["total"]
		}
	}
	r.Cores, r.MemoryMB = map[string]float64{}, c.byRole(pssMB)
	counted := float64(r.Options.Seconds - r.Options.WarmUp)
	r.CompilerCores = rounded((c.byRole(compilerSeconds)["total"] - compiled) / counted)
	for role := range last {
		r.Cores[role] = rounded((last[role] - warm[role]) / counted)
	}
}

func rounded(x float64) float64 { return math.Round(1000*x) / 1000 }

func (r *Report) addFeeds(f *feeds) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r.Ack, r.UnsavedFraction = f.acks.Summary(), float64(f.unsaved.Load())/float64(max(1, f.offered.Load()))
}

// judge sums the answers up, and checks a sample against all the readings that were sent.
func (r *Report) judge(ctx context.Context, a *audience) {
	warm := latency.Histogram{}
	for offset := 1; offset <= a.Seconds; offset++ {
		waits := latency.Histogram{}
		for query, got := range a.answers[offset] {
			if got.came {
				waits.Add(got.took, 1)
			} else if a.due(offset, query) {
				waits.AddEndless(1)
			}
		}
		r.Series.Max = append(r.Series.Max, waits.Summary().Max)
		if offset > a.WarmUp {
			warm.Merge(waits)
		}
	}
	r.Latency, r.Repeated, r.Wrong = warm.Summary(), a.repeated, a.contradictory
	r.CompleteFraction = 1 - float64(r.Latency.Endless)/float64(r.Latency.Count)

	truth := audit.Truth{
		First: int64(a.start()), End: int64(a.start()) + int64(a.Seconds), SouthWest: a.grid.Box.Min, NorthEast: a.grid.Box.Max, Rate: a.rate,
		Second: func(second int64, take func([]client.Reading, audit.CountedFrom)) {
			take(a.model.Readings(make([]reading.Reading, 0, a.rate+a.rate/8), a.played(reading.Second(second)), 0), audit.CountedFrom{})
		},
	}
	if a.Depot {
		truth.Second = a.lateTruth()
	}
	for _, m := range audit.Measure(ctx, a.sample(), truth) {
		r.Checked++
		r.WorstErrorOverBound = max(r.WorstErrorOverBound, rounded(m.RankError/m.Query.Asked.Epsilon))
		if m.BreaksBound() {
			r.Wrong++
		}
		if off := max(m.Count, m.Answer.Count) - min(m.Count, m.Answer.Count); off > 0 {
			r.Miscounted, r.WorstMiscount = r.Miscounted+1, max(r.WorstMiscount, off)
		}
	}
}

// sample draws the answers to check.
func (a *audience) sample() (claims []audit.Claim) {
	random := rand.New(rand.NewPCG(a.Seed, 0))
	for offset, answers := range a.answers {
		for query, got := range answers {
			if !got.came || random.IntN(a.Seconds*a.Queries) >= a.Checks {
				continue
			}
			said := api.Answer{Status: api.Empty, EndMS: (a.start() + reading.Second(offset)).Millis(), Count: got.count}
			said.CutoffMS = said.EndMS + graceMS + 1000*int64(a.wait(query))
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
