package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// An untidyWriter has several blocks, and vehicles that report at any rate, repeat themselves and disagree with themselves.
type untidyWriter struct {
	*writer
	vehicles, variants int
	idStep             uint64
	seconds            map[reading.Second]*Second
	first              map[reading.Reading]reading.Reading // the first copy of each reading, by what copies have in common
}

func newUntidyWriter(t testing.TB, seed uint64) *untidyWriter {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.09, 0.002}, CellM: 112, Stations: []city.Station{{ID: 0, Lon: 0.02}, {ID: 1, Lon: 0.08}, {ID: 2, Lon: 0.085}}})
	if err != nil {
		t.Fatal(err)
	}
	g, r := NewGroup(c, 0, seed), rand.New(rand.NewPCG(seed, 0))
	g.later = []reading.Second{5}
	w := &untidyWriter{
		writer:   &writer{Group: g, coder: g.NewCoder(start), random: r, entries: map[reading.Second][][]byte{}},
		vehicles: 1 << r.IntN(14), variants: 1 << r.IntN(5), idStep: []uint64{1, 1 << 50, 0x9e3779b97f4a7c15}[r.IntN(3)],
		seconds: map[reading.Second]*Second{}, first: map[reading.Reading]reading.Reading{},
	}
	for present := start; present < start+4; present++ {
		for range 1 + r.IntN(8) {
			w.commit(present+[]reading.Second{0, 0, 0, 0, -1, 1}[r.IntN(6)], present)
		}
	}
	return w
}

func (w *untidyWriter) draw(at reading.Second, attributes bool) reading.Reading {
	r, box := w.random, w.city.Grid.Box
	v, variant := r.IntN(w.vehicles), r.IntN(w.variants)
	in := reading.Reading{Vehicle: uint64(v) * w.idStep, Time: at.Millis() + int64(variant/2*111), Speed: reading.Speed(r.IntN(2) * r.IntN(int(reading.MaxSpeed)+1))}
	in.Position = grid.Point{X: box.Min.X + int32(v*7919)%((box.Max.X-box.Min.X)/2), Y: box.Min.Y + int32(variant%2)*(box.Max.Y-box.Min.Y)}
	if attributes {
		in.Attributes = reading.AttributesOf(reading.Heading(r.IntN(361)), reading.Class(r.IntN(int(reading.Bicycle)+1)))
		in.Tag = reading.Tag(at%2) * reading.Tag(in.Attributes%5) << 40
	}
	return in
}

func (w *untidyWriter) commit(at, present reading.Second) {
	var batches []packed.Batch
	for range 1 + w.random.IntN(3) {
		own, attributes := len(batches), w.random.IntN(3) == 0
		for range 1 << w.random.IntN(13) {
			in := w.draw(at, attributes)
			key := reading.Reading{Vehicle: in.Vehicle, Time: in.Time, Position: in.Position}
			w.first[key] = cmp.Or(w.first[key], in)
			_, block, record := packed.Pack(&w.city.Grid, &in, at)
			i := own + slices.IndexFunc(batches[own:], func(b packed.Batch) bool { return b.Block() == block })
			if i < own {
				i, batches = len(batches), append(batches, packed.NewBatch(nil, at, block))
			}
			batches[i] = batches[i].Append(record)
		}
	}
	w.seconds[at] = cmp.Or(w.seconds[at], w.Open(at))
	w.coder.Accept(w.seconds[at], batches, present, w.log)
}

func TestAFrameHasJustTheFirstCopyOfEachReadingWhoeverMakesIt(t *testing.T) {
	type shown struct {
		at         reading.Second
		position   grid.Point
		speed      reading.Speed
		attributes reading.Attributes
		tag        reading.Tag
	}
	for seed := range long.Choose[uint64](20, 200) {
		w, excess := newUntidyWriter(t, seed), map[shown]int{}
		for _, in := range w.first {
			excess[shown{in.Second(), in.Position, in.Speed, in.Attributes, in.Tag}]--
		}
		for at, s := range w.seconds {
			for _, share := range frame.Reopen(s.Frame()).Shares {
				corner := w.city.Grid.Bounds(share.Cell).Min
				for i, speed := range share.Speeds {
					excess[shown{at, grid.Point{X: corner.X + int32(share.X[i]), Y: corner.Y + int32(share.Y[i])}, speed, share.AttributesAt(i), share.TagAt(i)}]++
				}
			}
			spelled, _ := w.reader().Standalone(at)
			if again, err := w.ReplayAlone(at, spelled); err != nil || !bytes.Equal(again.KeptFrame(), s.KeptFrame()) || !bytes.Equal(ArrivalsOf(s.KeptFrame(), sha256.Sum256(s.Frame()), spelled), s.Arrivals()) {
				t.Fatalf("seed %d: a new backup has another second %d: %v", seed, at-start, err)
			}
		}
		for r, n := range excess {
			if n != 0 {
				t.Fatalf("seed %d: %+v is counted %+d times too often", seed, r, n)
			}
		}
	}
}

// Each block of each coded entry may move the whole dictionary, so a stolen writer could keep every reader of its log busy for hours.
func TestAWriterCannotHaveTheDictionaryMovedWithoutEnd(t *testing.T) {
	w := newWriter(t)
	s := w.Open(start)
	for vehicle := range 1000 {
		w.accept(s, w.batch(start, homeCell, vehicle))
	}
	if again, err := w.reader().Replay(start); err != nil || !bytes.Equal(again.Frame(), s.Frame()) {
		t.Fatalf("an honest writer's many commits give another frame: %v", err)
	}
	const beforeBlocks = 3
	first, next := w.entries[start][0], w.entries[start][1]
	for what, entries := range map[string][][]byte{
		"blocks":  {slices.Concat(first, bytes.Repeat(next[beforeBlocks:], 1000))},
		"entries": append([][]byte{first}, slices.Repeat([][]byte{next}, 1000)...),
	} {
		if _, err := w.ReplayAlone(start, entries); err == nil {
			t.Errorf("a thousand %s were decoded", what)
		}
	}
}
