package sketch

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"pgregory.net/rapid"

	"github.com/gridline/gridline/internal/model/reading"
)

var (
	epsilons  = rapid.OneOf(rapid.SampledFrom([]float64{0, 1e-300, 0.001, 0.01, 0.05, 0.1, 0.25, 0.5}), rapid.Float64Range(0, 0.5))
	quantiles = []float64{0, 5e-324, 0.001, 0.07, 0.1, 0.25, 1.0 / 3, 0.5, 0.55, 0.85, 0.9, 0.99, 1 - 0x1p-53, 1}
)

// drawRun returns ascending speeds: few or many, spread out, tied, or in spikes.
func drawRun(t *rapid.T) []reading.Speed {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	run := make([]reading.Speed, random.IntN(rapid.SampledFrom([]int{2, 5, 40, 600, 3000}).Draw(t, "most")))
	base, width := random.IntN(int(reading.MaxSpeed)), rapid.SampledFrom([]int{1, 3, 100, 1000, 20000}).Draw(t, "width")
	spiky := rapid.Bool().Draw(t, "spiky")
	for i := range run {
		run[i] = reading.Speed(min(base+random.IntN(width), int(reading.MaxSpeed)))
		if spiky && random.IntN(3) == 0 {
			run[i] = reading.Speed(random.IntN(2) * 1388)
		}
	}
	slices.Sort(run)
	return run
}

var builder = NewBuilder()

// drawPane builds a pane in every way that there is, and returns its readings too.
func drawPane(t *rapid.T, epsilon float64) (Pane, []reading.Speed) {
	var all []reading.Speed
	var inner []Pane
	for range rapid.IntRange(0, 2).Draw(t, "panes") {
		run := drawRun(t)
		errorBudget := rapid.Float64Range(0, 1).Draw(t, "errorBudget")
		builder.AddSpeeds(run)
		inner, all = append(inner, builder.Pane(errorBudget*epsilon)), append(all, run...)
	}
	if rapid.Bool().Draw(t, "merged") {
		inner = []Pane{Merge(epsilon, inner...)}
	}
	stopped := rapid.SampledFrom([]int{0, 0, 1, 300}).Draw(t, "stopped")
	runs := rapid.SliceOfN(rapid.Custom(drawRun), 0, 8).Draw(t, "runs")
	for _, p := range inner {
		builder.AddPane(p)
	}
	for _, run := range runs {
		prepared := NewRun(0, run, SumOf(run), make([]reading.Speed, SubsampleLength(len(run))))
		if rapid.Bool().Draw(t, "counted") {
			var h Histogram
			h.Set(&prepared)
			builder.AddHistogram(&h)
		} else {
			builder.AddRun(&prepared)
		}
		all = append(all, run...)
	}
	builder.AddStopped(stopped)
	return builder.Pane(epsilon), append(all, make([]reading.Speed, stopped)...)
}

// checkWindow checks a window against its promised bound, in floating point and in exact arithmetic.
func checkWindow(t rapid.TB, w *Window, truth []reading.Speed, epsilon float64) {
	slices.Sort(truth)
	n := len(truth)
	if w.Totals().Count != uint64(n) || w.Error() > epsilon {
		t.Fatalf("count %d of %d, error %v of at most %v", w.Totals().Count, n, w.Error(), epsilon)
	}
	if n == 0 {
		return
	}
	checkMeanAndShares(t, w, truth, func(reading.Speed) int64 { return 1 }, epsilon)
	for _, q := range quantiles {
		v := w.Quantile(q)
		below := sort.Search(n, func(i int) bool { return truth[i] >= v.Speed })
		upto := sort.Search(n, func(i int) bool { return truth[i] > v.Speed })
		if e := max(0, float64(below)/float64(n)-q, q-float64(upto)/float64(n)); e > w.Error() {
			t.Fatalf("q %v: rank error %v, but %v was stated", q, e, w.Error())
		}
		product := new(big.Rat).Mul(new(big.Rat).SetFloat64(q), big.NewRat(int64(n), 1))
		exact := -new(big.Int).Div(new(big.Int).Neg(product.Num()), product.Denom()).Int64()
		for _, rank := range []int{int(exact), int(math.Ceil(q * float64(n)))} {
			if want := truth[max(rank, 1)-1]; want < v.Low || want > v.High {
				t.Fatalf("q %v: %d is not in %+v", q, want, v)
			}
		}
		if v.Low < truth[0] || v.Low > v.Speed || v.Speed > v.High || v.High > truth[n-1] {
			t.Fatalf("q %v: %+v is out of order, or beyond the readings", q, v)
		}
	}
	if least, greatest := w.Quantile(0), w.Quantile(1); least.High != truth[0] || greatest.Low != truth[n-1] {
		t.Fatalf("extremes %+v and %+v are not exact", least, greatest)
	}
}

func TestASlidingWindowKeepsItsBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epsilon, length := epsilons.Draw(t, "epsilon"), rapid.IntRange(1, 4).Draw(t, "length")
		var (
			w       Window
			panes   []Pane
			seconds [][]reading.Speed
		)
		for range 8 {
			p, readings := drawPane(t, epsilon)
			w.Add(p)
			panes, seconds = append(panes, p), append(seconds, readings)
			if len(panes) > length {
				w.Subtract(panes[0])
				panes, seconds = panes[1:], seconds[1:]
			}
			checkWindow(t, &w, slices.Concat(seconds...), epsilon)
		}
	})
}

func TestSlackBoundsTheErrorAtEverySpeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epsilon := epsilons.Draw(t, "epsilon")
		p, readings := drawPane(t, epsilon)
		c := p.decode()
		var counts [speeds]uint64
		addEntries(&counts, &c)
		for _, s := range readings {
			counts[s]--
		}
		var off int64
		for speed, count := range counts {
			off += int64(count)
			if max(off, -off) > int64(c.slack) {
				t.Fatalf("off by %d at speed %d, with slack %d", off, speed, c.slack)
			}
		}
		if again, rest, err := ReadPane(p.Append(nil)); off != 0 || !p.Within(epsilon) || again != p || len(rest) > 0 || err != nil {
			t.Fatalf("off by %d in all, slack %d of %d, reading it back: %v", off, c.slack, c.Count, err)
		}
	})
}

func TestTheBuilderRoundsLikeThePortableCode(t *testing.T) {
	portable := newRoundedCounts[uint32]()
	b := NewBuilder()
	rapid.Check(t, func(t *rapid.T) {
		run := append(drawRun(t), reading.MaxSpeed)
		weight := rapid.Uint32Range(1, min(400_000, 1<<30/uint32(len(run)))).Draw(t, "weight")
		for _, s := range run {
			b.counts[s] += weight
		}
		count := uint64(len(run)) * uint64(weight)
		half := rapid.Uint64Range(0, count/2).Draw(t, "half")
		b.sum = contents{summary: summary{Totals{Weight: count}, half, uint64(run[0]), uint64(reading.MaxSpeed)}, unit: 2*half + 1}
		counts := b.counts
		portable.round(&counts, b.sum.summary, b.sum.unit)
		b.round(false)
		if !slices.Equal(b.rounded.speeds, portable.speeds) || !slices.Equal(b.rounded.levels, portable.levels) || b.counts != counts {
			t.Fatalf("got %v, want %v", b.rounded, portable)
		}
	})
}

func TestAnExactQueryGivesTheNearestRankOfTheDecimalWritten(t *testing.T) {
	run := make([]reading.Speed, 100)
	for i := range run {
		run[i] = reading.Speed(i + 1)
	}
	builder.AddSpeeds(run)
	var w Window
	w.Add(builder.Pane(0))
	for percent := 1; percent <= 100; percent++ {
		if v := w.Quantile(float64(percent) / 100); int(v.Speed) != percent || w.Error() != 0 {
			t.Errorf("percentile %d is %+v, with error %v", percent, v, w.Error())
		}
	}
}

func TestALongRunIsCountedExactly(t *testing.T) {
	for _, length := range []int{2*tiedRun + 3, 8 * speeds} {
		run := make([]reading.Speed, length)
		for i := range run {
			run[i] = reading.Speed(math.Sqrt(float64(i)))
		}
		builder.AddSpeeds(run)
		var w Window
		w.Add(builder.Pane(0))
		checkWindow(t, &w, run, 0)
	}
}

func TestAnExactPaneOfAllSpeedsTakesAtMostAByteForEach(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for readings, bytes := range map[int]int{15_000: speeds / 3, 100_000: speeds * 6 / 10, 1_000_000: speeds + 100} {
		run := make([]reading.Speed, readings)
		for i := range run {
			run[i] = reading.Speed(random.IntN(int(reading.MaxSpeed) + 1))
		}
		slices.Sort(run)
		builder.AddSpeeds(run)
		p := builder.Pane(0)
		var w Window
		w.Add(p)
		checkWindow(t, &w, run, 0)
		if p.Size() > bytes {
			t.Errorf("%d readings take %d bytes, not %d", readings, p.Size(), bytes)
		}
	}
}

func TestAWindowOfFewReadingsIsSmall(t *testing.T) {
	builder.AddSpeeds([]reading.Speed{3, 900, reading.MaxSpeed})
	p, _ := builder.List(MostListed(0), reading.ByTime)
	var w Window
	for range 10 {
		w.Add(p)
	}
	if w.Size() > 128 {
		t.Errorf("30 readings take %d bytes", w.Size())
	}
}

func TestAWindowCountsBeyond32Bits(t *testing.T) {
	builder.AddStopped(3 << 30)
	stopped := builder.Pane(0)
	builder.AddSpeeds([]reading.Speed{9000})
	fast := builder.Pane(0)
	var w Window
	w.Add(stopped)
	w.Add(Merge(0, stopped, stopped))
	w.Add(fast)
	if w.Totals().Count != 9<<30+1 || w.Quantile(0.999).High != 0 || w.Quantile(1).Speed != 9000 {
		t.Fatalf("count %d, p99.9 %+v, greatest %+v", w.Totals().Count, w.Quantile(0.999), w.Quantile(1))
	}
	for range 3 {
		w.Subtract(stopped)
	}
	checkWindow(t, &w, []reading.Speed{9000}, 0)
}

func FuzzReadPane(f *testing.F) {
	for _, epsilon := range []float64{0, 0.2} {
		builder.AddStopped(9)
		builder.AddSpeeds([]reading.Speed{1, 5, 5, 900, 901, 902, 903, 16380})
		f.Add(builder.Pane(epsilon).Append(nil))
	}
	for speed := range reading.Speed(200) {
		builder.AddSpeeds([]reading.Speed{speed})
	}
	f.Add(builder.Pane(0).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		p, _, err := ReadPane(b)
		if err != nil || p.Count() == 0 {
			return
		}
		var w Window
		w.Add(p)
		w.Quantile(0.5)
		if p.Count() < 1<<32 && Merge(0.1, p).Count() != p.Count() {
			t.Fatal("merging changed the count")
		}
	})
}
