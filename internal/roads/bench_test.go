package roads

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/streets"
)

// cpuTime is what the process has used. Unlike the clock, it leaves out waiting for a core on a busy machine.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// retained returns a network, and by how much it has grown the heap.
func retained(build func() *Network) (*Network, int) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heap()
	n := build()
	return n, heap() - before
}

// region is copies of central Helsinki with about so many segments in all, spread over 200 by 160 km. Its streets are in no order.
func region(b *testing.B, segments int) (features []api.Street) {
	process.PreferHugePages(2 << 30) // as a merger does
	town := helsinki(b)
	copies := 1 + segments/len(streets.Stretches(town))
	columns := int(math.Ceil(math.Sqrt(float64(copies) * 200 / 160)))
	step := 200_000 / float64(columns) / 111_320
	for _, k := range rand.New(rand.NewPCG(1, 8)).Perm(copies * len(town)) {
		s, c := town[k%len(town)], k/len(town)
		s.ID, s.Geometry.Coordinates = fmt.Sprintf("%s-%d", s.ID, c), slices.Clone(s.Geometry.Coordinates)
		for i := range s.Geometry.Coordinates {
			s.Geometry.Coordinates[i][0] += 2 * step * float64(c%columns)
			s.Geometry.Coordinates[i][1] += step * float64(c/columns)
		}
		features = append(features, s)
	}
	return features
}

// traffic makes readings. If it is uneven, a thousandth of the streets have half of them.
func traffic(rng *rand.Rand, features []api.Street, count int, accuracy float64, uneven bool) []reading.Reading {
	readings := make([]reading.Reading, count)
	for i := range readings {
		share := rng.Float64()
		if uneven {
			share = math.Pow(share, 10)
		}
		s := &features[int(share*float64(len(features)))]
		line := streets.Line(s.Geometry.Coordinates)
		at, next := line.At(rng.Float64() * line.Length())
		heading := streets.Bearing(line[next-1], line[next]) + 4*rng.NormFloat64()
		if !s.Properties.OneWay && rng.IntN(2) == 0 {
			heading += 180
		}
		readings[i] = reading.Reading{
			Position: pointOf(moved(at, accuracy*rng.NormFloat64(), accuracy*rng.NormFloat64())),
			Speed:    reading.Speed(max(rng.IntN(2000)-500, 0)), Attributes: reading.AttributesOf(headingOf(heading), reading.Car),
		}
	}
	return readings
}

func BenchmarkNew(b *testing.B) {
	features := region(b, 1_000_000)
	for _, accuracy := range []float64{3, 8, 20} {
		b.Run(fmt.Sprint(accuracy, "m"), func(b *testing.B) {
			var used time.Duration
			for b.Loop() {
				n, bytes := retained(func() *Network {
					defer func(start time.Duration) { used += cpuTime() - start }(cpuTime())
					return mustMake(b, Options{AccuracyM: accuracy}, features...)
				})
				b.ReportMetric(float64(bytes)/float64(n.Segments()), "B/segment")
				b.ReportMetric(float64(len(n.pieces))/float64(n.Segments()), "pieces/segment")
			}
			b.ReportMetric(used.Seconds()/float64(b.N), "cpu-s/op")
		})
	}
}

// BenchmarkMatchShare takes turns with two frames, so that no cache or branch predictor learns one. The town shows the cost without cache misses.
func BenchmarkMatchShare(b *testing.B) {
	for _, c := range []struct {
		name               string
		segments, readings int
		accuracy           float64
		uneven             bool
	}{{"town", 1, 20_000, 8, false}, {"million", 1e6, 2e6, 8, false}, {"uneven", 1e6, 2e6, 8, true}, {"3m", 1e6, 2e6, 3, false}, {"20m", 1e6, 2e6, 20, false}} {
		b.Run(c.name, func(b *testing.B) {
			features, rng := region(b, c.segments), rand.New(rand.NewPCG(1, 9))
			n := mustMake(b, Options{AccuracyM: c.accuracy}, features...)
			first, second := traffic(rng, features, c.readings, c.accuracy, c.uneven), traffic(rng, features, c.readings, c.accuracy, c.uneven)
			g := gridAround(b, slices.Concat(first, second), 250)
			var frames [2][]frame.Share
			frames[0], _ = sharesOf(g, first)
			frames[1], _ = sharesOf(g, second)
			listed := 0
			for _, r := range first {
				square := n.tiles[n.tileKeyOf(r.Position)] + inTile(n.squareOf(r.Position))
				listed += int(n.starts[square+1] - n.starts[square])
			}
			inEachForm(func(form string) {
				b.Run(form, func(b *testing.B) {
					matches, start := make([]Match, 0, len(first)), cpuTime()
					for turn := 0; b.Loop(); turn++ {
						for i := range frames[turn%2] {
							matches = n.MatchShare(matches[:0], g, &frames[turn%2][i])
						}
					}
					b.ReportMetric(float64(cpuTime()-start)/float64(b.N*len(first)), "cpu-ns/reading")
					b.ReportMetric(float64(listed)/float64(len(first)), "pieces/reading")
				})
			})
		})
	}
}
