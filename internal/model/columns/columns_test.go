package columns

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// streetAnswer has figures that are all random, so it compresses less well than a real one.
func streetAnswer(random *rand.Rand, i int) api.Answer {
	count := 1 + random.Uint64N(5000)
	a := api.Answer{
		Query: fmt.Sprintf("way-%d-forward", random.IntN(1e9)), Generation: 1<<50 + uint64(i), Status: api.OK, StartMS: 1798761301000, EndMS: 1798761601000,
		Epsilon: 0.01, Error: random.Float64() / 100, Count: count, Standing: new(float64(random.Uint64N(count)) / float64(count)),
		Observed: 1, CutoffMS: 1798761601500, Final: true, MeanMPS: float64(random.IntN(30_000)) / 1000,
	}
	west, south := float64(5e7+random.IntN(1e7)), float64(52e7+random.IntN(1e7))
	a.Area = api.Area{Digest: fmt.Sprintf("%016x", random.Uint64()), BBox: [4]float64{west / 1e7, south / 1e7, (west + 9000) / 1e7, (south + 9000) / 1e7}}
	for _, q := range []float64{0.5, 0.85} {
		speed := 20 + random.IntN(16340)
		a.Values = append(a.Values, api.Value{Quantile: q, SpeedMPS: float64(speed) / 100, LowMPS: float64(speed-random.IntN(21)) / 100, HighMPS: float64(speed+random.IntN(21)) / 100})
	}
	return a
}

func anyAnswer(random *rand.Rand) api.Answer {
	ok := streetAnswer(random, random.IntN(100))
	a := api.Answer{Query: "é\"\x00"[:2+random.IntN(3)], Generation: ok.Generation, StartMS: ok.StartMS, EndMS: ok.EndMS}
	switch random.IntN(6) {
	case 0:
		a.Status, a.FirstEndMS, a.Reason = api.Gap, 5000, "why"
	case 1:
		a.Status, a.Covered, a.Missing = api.Incomplete, random.Float64(), []int{0, random.IntN(4000)}
	case 2:
		a.Status, a.Observed, a.Refused, a.SilentStations, a.CutoffMS = api.Withheld, 0.25, 1<<40, 3, 7
	case 3:
		a.Status, a.Count, a.Standing, a.Final = api.Empty, 1<<40, new(1.0), true
		a.WithoutTag = 7
		a.RefusedShare, a.WithoutHeading, a.WithoutClass, a.Doubt = 0.5, 1<<41, api.NotKnown, []string{api.DoubtRefused, api.DoubtWithoutHeading}
	case 4:
		s := api.Share{SpeedMPS: 13.89, Share: random.Float64()}
		s.Low, s.High = (&answer.Answer{Error: ok.Error}).Band(s.Share)
		ok.Above, ok.Standing, ok.Final = []api.Share{s, {SpeedMPS: 163.8}}, nil, false
		ok.Vehicles, ok.Sampling = 1<<31, &api.Sampling{MeanMPS: api.Interval{0, 163.8}, ValuesMPS: []api.Interval{{1.01, 2}, {3, 4}}, Above: []api.Interval{{0.1, 0.2}, {0, 1}}}
		return ok
	default:
		return ok
	}
	return a
}

func TestAnswersOfEveryStatusComeBackAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var stream bytes.Buffer
	w, r := NewWriter(&stream), NewReader(&stream)
	var want, got []api.Answer
	for batch := range 200 {
		for range random.IntN(3) * random.IntN(40) {
			want = append(want, anyAnswer(random))
			w.Add(&want[len(want)-1])
		}
		mark := Mark{EventID: fmt.Sprint(batch / 4), Isolated: batch%7 == 0}
		if err := w.Flush(mark); err != nil {
			t.Fatal(err)
		}
		if read, err := r.NextBatch(); read != mark || err != nil {
			t.Fatalf("batch %d has %+v, %v", batch, read, err)
		}
		for r.Left() > 0 {
			var a api.Answer
			id := r.Read(&a)
			a.Query = string(id)
			got = append(got, a)
		}
	}
	if _, err := r.NextBatch(); err != io.EOF || len(got) != len(want) {
		t.Fatalf("got %d of %d answers, and then %v", len(got), len(want), err)
	}
	for i := range want {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("got  %+v\nwant %+v", got[i], want[i])
		}
	}
}

func TestABatchThatIsCutShortGivesNoAnswers(t *testing.T) {
	var stream bytes.Buffer
	w := NewWriter(&stream)
	w.Add(new(streetAnswer(rand.New(rand.NewPCG(1, 0)), 0)))
	w.Flush(Mark{})
	for n := range stream.Len() {
		r := NewReader(bytes.NewReader(stream.Bytes()[:n]))
		if _, err := r.NextBatch(); err == nil || r.Left() > 0 {
			t.Fatalf("%d of %d bytes gave %d answers, %v", n, stream.Len(), r.Left(), err)
		}
	}
}

func BenchmarkStreets(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	answers := make([]api.Answer, 4096)
	for i := range answers {
		answers[i] = streetAnswer(random, i)
	}
	var stream bytes.Buffer
	packer, _ := zstd.NewWriter(&stream, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10))
	unpacker, _ := zstd.NewReader(struct{ io.Reader }{&stream}, zstd.WithDecoderConcurrency(1))
	w, r := NewWriter(packer), NewReader(unpacker)
	var size int
	for b.Loop() {
		for i := range answers {
			w.Add(&answers[i])
		}
		w.Flush(Mark{})
		packer.Flush()
		size = stream.Len()
		if _, err := r.NextBatch(); err != nil {
			b.Fatal(err)
		}
		for a := new(api.Answer); r.Left() > 0; {
			r.Read(a)
		}
	}
	b.ReportMetric(float64(size)/float64(len(answers)), "B/answer")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(answers)), "ns/answer")
}

func BenchmarkKeepAlive(b *testing.B) {
	for _, repeats := range []bool{false, true} {
		b.Run(fmt.Sprint("repeats=", repeats), func(b *testing.B) {
			w := NewWriter(io.Discard)
			for i := 0; b.Loop(); i++ {
				w.Flush(Mark{Isolated: repeats || i%2 == 0})
			}
		})
	}
}
