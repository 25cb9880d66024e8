package keyed

import (
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
)

// BenchmarkRounding has the traffic of the profile nation in one piece: a minute's run becomes a block, and 15 blocks a window's sum.
func BenchmarkRounding(b *testing.B) {
	random, summer := rand.New(rand.NewPCG(1, 2)), NewSummer()
	var runs, blocks []Source
	for minute := range reading.Second(15) {
		var stager Stager
		for range 12 * table.PieceSegments {
			share, speed, cohort := random.Float64(), max(0, 800+160*random.NormFloat64())*float64(min(random.IntN(4), 1)), reading.CohortOf(random.Uint64())
			for range 10 {
				stager.Add(uint32(share*share*share*table.PieceSegments), reading.Speed(speed*(1+0.08*random.NormFloat64())), cohort, Counted)
			}
		}
		runs = append(runs, Source{Step: 60 * minute, Run: stager.Run()})
		block := Block{summer.Round(runs[minute:], 0, Rounding{Weight: reading.ByDistance, Epsilon: 0.005, Step: 60 * minute})}
		blocks = append(blocks, Source{Step: 60 * minute, Block: block})
	}
	for name, sources := range map[string][]Source{"run": runs[:1], "blocks": blocks} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				summer.Round(sources, 0, Rounding{Weight: reading.ByDistance, Epsilon: 0.005})
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*table.PieceSegments), "ns/segment")
			b.ReportMetric(float64(sources[0].Size())/table.PieceSegments, "B/segment")
		})
	}
}
