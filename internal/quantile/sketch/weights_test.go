package sketch

import (
	"math/big"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func distance(s reading.Speed) int64 { return int64(s) }

// weightUpTo is the weight of the speeds that are at most a limit.
func weightUpTo(speeds []reading.Speed, weigh func(reading.Speed) int64, limit int) (total int64) {
	for _, s := range speeds {
		if int(s) <= limit {
			total += weigh(s)
		}
	}
	return total
}

func checkMeanAndShares(t rapid.TB, w *Window, truth []reading.Speed, weigh func(reading.Speed) int64, epsilon float64) {
	last := len(truth) - 1
	q := view.Query{Spec: view.Spec{Thresholds: []reading.Speed{0, truth[0], truth[last/3], 1388, max(truth[last], 1) - 1, truth[last], reading.MaxSpeed}}}
	var a answer.Answer
	w.Answer(&q.Spec, &a)
	total := weightUpTo(truth, weigh, speeds)
	sum := weightUpTo(truth, func(s reading.Speed) int64 { return weigh(s) * int64(s) }, speeds)
	if want := (20*sum + total) / (2 * total); int64(a.Mean) != want {
		t.Fatalf("the mean is %d, not %d", a.Mean, want)
	}
	for i, speed := range q.Thresholds {
		want := float64(total-weightUpTo(truth, weigh, int(speed))) / float64(total)
		if low, high := a.Band(a.Above[i]); want < low || want > high || high-low > 2*epsilon {
			t.Fatalf("the share above %d is %v, and its band %v to %v", speed, want, low, high)
		}
	}
}

func TestAWindowWeighedByDistanceKeepsItsBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		epsilon := epsilons.Draw(t, "epsilon")
		var w Window
		var truth []reading.Speed
		var panes []Pane
		for range rapid.IntRange(1, 3).Draw(t, "panes") {
			stopped := rapid.SampledFrom([]int{0, 1, 300}).Draw(t, "stopped")
			builder.AddStopped(stopped)
			truth = append(truth, make([]reading.Speed, stopped)...)
			for _, run := range rapid.SliceOfN(rapid.Custom(drawRun), 0, 3).Draw(t, "runs") {
				builder.AddSpeeds(run)
				truth = append(truth, run...)
			}
			p := builder.PaneByDistance(rapid.Float64Range(0, 1).Draw(t, "errorBudget") * epsilon)
			if again, _, err := ReadPane(p.Append(nil)); again != p || err != nil {
				t.Fatalf("reading the pane back: %v", err)
			}
			panes = append(panes, p)
			w.Add(p)
		}
		if rapid.Bool().Draw(t, "merged") {
			w.Add(Merge(epsilon, panes...))
			for _, p := range panes {
				w.Subtract(p)
			}
		}
		slices.Sort(truth)
		checkByDistance(t, &w, truth, epsilon)
	})
}

func checkByDistance(t rapid.TB, w *Window, truth []reading.Speed, epsilon float64) {
	var a answer.Answer
	w.Answer(&view.Spec{Quantiles: quantiles}, &a)
	total := weightUpTo(truth, distance, speeds)
	if a.Count != uint64(len(truth)) || (a.Status == answer.Empty) != (total == 0) || a.Error > epsilon {
		t.Fatalf("%+v for %d readings of weight %d", a, len(truth), total)
	}
	if total == 0 {
		return
	}
	checkMeanAndShares(t, w, truth, distance, epsilon)
	upTo := func(speed reading.Speed, less int) int64 { return weightUpTo(truth, distance, int(speed)-less) }
	for i, q := range quantiles {
		v := a.Values[i]
		if e := max(float64(upTo(v.Speed, 1))/float64(total)-q, q-float64(upTo(v.Speed, 0))/float64(total)); e > a.Error {
			t.Fatalf("q %v: rank error %v, but %v was stated", q, e, a.Error)
		}
		target := new(big.Rat).Mul(new(big.Rat).SetFloat64(q), big.NewRat(total, 1))
		reaches := func(weight int64) bool { return weight > 0 && big.NewRat(weight, 1).Cmp(target) >= 0 }
		if v.Low == 0 || reaches(upTo(v.Low, 1)) || !reaches(upTo(v.High, 0)) {
			t.Fatalf("q %v: the exact percentile is not in %+v", q, v)
		}
	}
}

func TestTheMeanOfAVeryLongHistoryIsExact(t *testing.T) {
	builder.AddSpeeds([]reading.Speed{10000, 16380})
	p := builder.PaneByDistance(0)
	want := p.Totals().Mean()
	for range 44 {
		p = Merge(0.001, p, p)
	}
	if got := p.Totals(); got.SumHigh == 0 || got.Count != 2<<44 || got.Mean() != want || want != 139615 {
		t.Errorf("%+v has the mean %d, and at first it was %d", got, got.Mean(), want)
	}
}

func TestAWindowOfListedPanesIsExactAsAListAndAsATable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		weight := rapid.SampledFrom([]reading.Weight{reading.ByTime, reading.ByDistance}).Draw(t, "weight")
		spec := &view.Spec{Quantiles: []float64{0, 0.2, 0.5, 0.99, 1}, Thresholds: []reading.Speed{0, 700}}
		var listed, counted Window
		var panes [][2]Pane
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				least := rapid.SampledFrom([]int{0, 0, 10, 200}).Draw(t, "least")
				speeds := rapid.SliceOfN(rapid.Map(rapid.Uint16Max(uint16(reading.MaxSpeed)), func(s uint16) reading.Speed { return reading.Speed(s) }), least, least+6).Draw(t, "speeds")
				moving := slices.DeleteFunc(slices.Clone(speeds), func(s reading.Speed) bool { return s == 0 })
				builder.AddMoving(moving)
				builder.AddStopped(len(speeds) - len(moving))
				p, _ := builder.List(len(speeds), weight)
				builder.AddUnsorted(speeds)
				var exact Pane
				if weight == reading.ByDistance {
					exact = builder.PaneByDistance(0)
				} else {
					exact = builder.Pane(0)
				}
				if read, _, err := ReadPane(p.Append(nil)); read != p || Merge(0, p) != exact {
					t.Fatalf("it has %v, and not %v (%v)", p.Entries(), exact.Entries(), err)
				}
				listed.Add(p)
				counted.Add(exact)
				panes = append(panes, [2]Pane{p, exact})
			},
			"subtract": func(t *rapid.T) {
				if len(panes) > 0 {
					listed.Subtract(panes[0][0])
					counted.Subtract(panes[0][1])
					panes = panes[1:]
				}
			},
			"": func(t *rapid.T) {
				var got, want answer.Answer
				listed.Answer(spec, &got)
				counted.Answer(spec, &want)
				if !reflect.DeepEqual(got, want) {
					t.Fatalf("got %+v, want %+v", got, want)
				}
			},
		})
	})
}
