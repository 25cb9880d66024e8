package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	start                 reading.Second = 1_800_000_000 // of a period of group 0
	homeCell, foreignCell grid.Cell      = 0, 8
)

// A writer is group 0 of a city of three, with a log in memory.
type writer struct {
	*Group
	coder   *Coder
	random  *rand.Rand
	entries map[reading.Second][][]byte
	full    bool
}

func newWriter(t testing.TB) *writer {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.009, 0.001}, CellM: 112, Stations: []city.Station{{ID: 0, Lon: 0.0015}, {ID: 1, Lon: 0.0045}, {ID: 2, Lon: 0.0075}}})
	if err != nil {
		t.Fatal(err)
	}
	g := NewGroup(c, 0, 1)
	return &writer{Group: g, coder: g.NewCoder(start), random: rand.New(rand.NewPCG(1, 2)), entries: map[reading.Second][][]byte{}}
}

func (w *writer) log(at reading.Second, entry []byte) bool {
	if !w.full {
		w.entries[at] = append(w.entries[at], entry)
	}
	return !w.full
}

func (w *writer) reader() *Reader {
	return w.NewReader(func(at reading.Second) [][]byte { return w.entries[at] })
}

// batch has a reading of each vehicle, in the given order. A vehicle's place and time are the same in every batch.
func (w *writer) batch(at reading.Second, cell grid.Cell, vehicles ...int) (b packed.Batch) {
	for _, v := range vehicles {
		r := reading.Reading{Vehicle: uint64(v) * 0x9e3779b97f4a7c15, Time: at.Millis() + int64(v%1000), Position: w.city.Grid.Bounds(cell).Min, Speed: reading.Speed(w.random.IntN(4))}
		r.Position.X += int32(v % 500)
		_, block, record := packed.Pack(&w.city.Grid, &r, at)
		if b == nil {
			b = packed.NewBatch(nil, at, block)
		}
		b = b.Append(record)
	}
	return b
}

func (w *writer) accept(s *Second, b packed.Batch) []reading.Status {
	statuses, _ := w.coder.Accept(s, []packed.Batch{b}, s.At, w.log)
	return slices.Concat(statuses...)
}

func count(encoded []byte) (readings int) {
	for _, share := range frame.Reopen(encoded).Shares {
		readings += len(share.Speeds)
	}
	return readings
}

func TestEverySecondIsMadeAgainByteForByteFromItsOwnAndEarlierEntries(t *testing.T) {
	w, seconds := newWriter(t), map[reading.Second]*Second{start - 1: newWriter(t).Open(start - 1)}
	for at := start; at < start+3*MaxPeriod; at++ {
		seconds[at] = w.Open(at)
		for _, s := range []*Second{seconds[at-1], seconds[at], seconds[at-1], seconds[at]} {
			w.full = w.random.IntN(10) == 0
			w.accept(s, w.batch(s.At, homeCell, w.random.Perm(300)[:100]...))
		}
		if w.random.IntN(8) == 0 {
			w.coder = w.NewCoder(at + 1) // as after a switch
		}
	}
	inOrder := w.reader()
	for at := start; at < start+3*MaxPeriod; at++ {
		first, _ := w.Period(at)
		alone := w.NewReader(func(other reading.Second) [][]byte {
			if other < first || other > at {
				t.Fatalf("second %d needs second %d", at-start, other-start)
			}
			return w.entries[other]
		})
		entries, err := w.reader().Standalone(at)
		standalone := w.NewReader(func(other reading.Second) [][]byte { return map[reading.Second][][]byte{at: entries}[other] })
		for i, r := range []*Reader{inOrder, alone, standalone} {
			if s, other := r.Replay(at); err != nil || other != nil || !bytes.Equal(s.Frame(), seconds[at].Frame()) {
				t.Fatalf("reader %d makes another frame of second %d: %v, %v", i, at-start, err, other)
			}
		}
	}
}

func TestABusyGroupsSecondNeedsOnlyAFewBeforeIt(t *testing.T) {
	const vehicles, batches = 10_000, 60
	w := newWriter(t)
	first, _ := w.Period(start + MaxPeriod)
	var last *Second
	for at := first; at < first+4; at++ {
		last = w.Open(at)
		for i := range batches {
			some := w.random.Perm(vehicles)
			for j := range some {
				some[j] += i * vehicles
			}
			w.accept(last, w.batch(at, homeCell, some...))
		}
	}
	delete(w.entries, first)
	delete(w.entries, first+1)
	if again, err := w.reader().Replay(last.At); err != nil || !bytes.Equal(again.Frame(), last.Frame()) {
		t.Errorf("the last two seconds lead to another frame: %v", err)
	}
}

func TestAVehicleThatReportsEverySecondCostsAboutHalfTheBytes(t *testing.T) {
	w, size := newWriter(t), 0
	for at := start; at < start+MaxPeriod; at++ {
		w.accept(w.Open(at), w.batch(at, homeCell, w.random.Perm(1000)...))
		size += len(w.entries[at][0])
	}
	if plain := MaxPeriod * 1000 * packed.RecordSize; size > plain/2 {
		t.Errorf("%d bytes, against %d without a dictionary", size, plain)
	}
}

func TestARepeatCountsOnceAndIsFoundAfterTheSeal(t *testing.T) {
	w := newWriter(t)
	s := w.Open(start)
	if statuses := slices.Concat(w.accept(s, w.batch(start, homeCell, 1, 2, 1)), w.accept(s, w.batch(start, homeCell, 2, 3))); len(statuses) > 0 || count(s.Frame()) != 3 {
		t.Errorf("statuses %v, and %d readings", statuses, count(s.Frame()))
	}
	if got := s.Lookup(w.batch(start, homeCell, 3, 4)); !slices.Equal(got, []reading.Status{reading.Saved, reading.Late}) {
		t.Error(got)
	}
}

func TestASlotIsLentOnceAndOnlyInASecondWithoutReadings(t *testing.T) {
	w := newWriter(t)
	s := w.Open(start)
	lend := func(cell grid.Cell, slots reading.Slots, to city.StationID) bool {
		return s.AddLoans([]frame.Transfer{{Cell: cell, Slots: slots, To: to}}, w.log)
	}
	if !lend(homeCell, 0b0110, 1) || !lend(homeCell, ^reading.Slots(0), 2) || lend(homeCell, 1, 1) || lend(1, 1, 0) || lend(foreignCell, 1, 1) || lend(1<<20, 1, 0) {
		t.Fatalf("the loans are %v", s.loans)
	}
	if got := slices.Concat(w.accept(s, w.batch(start, homeCell, 1)), w.accept(s, w.batch(start, foreignCell, 1))); !slices.Equal(got, []reading.Status{ownership.NotOwner, ownership.NotOwner}) {
		t.Error(got)
	}
	w.accept(s, w.batch(start, 1, 1))
	if lend(1, 1, 1) || !lend(foreignCell, reading.AllSlots, 0) || len(w.accept(s, w.batch(start, foreignCell, 1))) > 0 {
		t.Fatalf("once there are readings, the loans are %v", s.loans)
	}
	want := []frame.Transfer{{Cell: homeCell, Slots: 0b0110, To: 1}, {Cell: homeCell, Slots: ^reading.Slots(0b0110), To: 2}}
	again, err := w.reader().Replay(start)
	if f := frame.Reopen(s.Frame()); err != nil || !bytes.Equal(again.Frame(), s.Frame()) || !slices.Equal(f.Transfers, want) || count(s.Frame()) != 2 {
		t.Fatalf("%+v, %v", f, err)
	}
	got := slices.Concat(s.Lookup(w.batch(start, homeCell, 1)), s.Lookup(w.batch(start, foreignCell, 1, 2)), s.Lookup(w.batch(start, foreignCell-1, 1)))
	if !slices.Equal(got, []reading.Status{ownership.NotOwner, reading.Saved, reading.Late, ownership.NotTaken}) {
		t.Error(got)
	}
}

// The backup stores entries unread, so any bytes may come to be replayed.
func FuzzAnyEntryGivesAnErrorOrAValidFrame(f *testing.F) {
	w := newWriter(f)
	w.accept(w.Open(start), w.batch(start, homeCell, 1, 2, 3))
	s := w.Open(start + 1)
	s.AddLoans([]frame.Transfer{{Cell: foreignCell, Slots: 5}}, w.log)
	w.accept(s, w.batch(s.At, homeCell, 3, 4))
	for _, entry := range w.entries[s.At] {
		f.Add(entry)
	}
	f.Add(append([]byte{plainEntry}, w.batch(s.At, foreignCell, 1)...))
	f.Fuzz(func(t *testing.T, entry []byte) {
		w.entries[start+1] = [][]byte{entry, entry}
		if s, err := w.reader().Replay(start + 1); err == nil {
			if _, err := frame.Decode(s.Frame()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAnImpossibleSpeedIsNotSaved(t *testing.T) {
	w := newWriter(t)
	r := reading.Reading{Time: start.Millis(), Position: w.city.Grid.Bounds(homeCell).Min, Speed: reading.MaxSpeed + 1}
	_, block, record := packed.Pack(&w.city.Grid, &r, start)
	second := w.Open(start)
	if got := w.accept(second, packed.NewBatch(nil, start, block).Append(record)); !slices.Equal(got, []reading.Status{reading.Invalid}) || count(second.Frame()) != 0 {
		t.Errorf("it is %v", got)
	}
}

func TestLookupsAgreeBeforeAndAfterTheyAreWorthAnIndex(t *testing.T) {
	w := newWriter(t)
	s, vehicles := w.Open(start), w.random.Perm(3000)
	w.accept(s, w.batch(start, homeCell, vehicles[:1000]...))
	w.accept(w.Open(start+1), w.batch(start+1, homeCell, 1))
	w.accept(s, w.batch(start, homeCell, vehicles[900:1100]...)) // which are not coded
	if got := count(s.Frame()); got != 1100 {
		t.Fatalf("the frame has %d readings", got)
	}
	for _, i := range w.random.Perm(len(vehicles)) {
		if got := s.Lookup(w.batch(start, homeCell, vehicles[i]))[0]; got == reading.Saved != (i < 1100) {
			t.Fatalf("reading %d is %v", i, got)
		}
	}
}

func TestABusySecondIsTheSameOnSeveralCoresAsWhenItIsReplayed(t *testing.T) {
	c, _ := city.New(traffic.NewCityOf(64, 3, 1))
	m, g := traffic.New(c, 300_000, 1), NewGroup(c, 0, 1)
	m.Attributes = true
	w := &writer{Group: g, coder: g.NewCoder(start), entries: map[reading.Second][][]byte{}}
	w.homes = g.known.of([]city.ShardID{0, 1, 2}) // It has the whole city.
	for at := start; at < start+2; at++ {
		readings, blocks := m.Readings(nil, at, 0), map[packed.Block]packed.Batch{}
		for _, r := range append(readings, readings[:5000]...) {
			_, block, record := packed.Pack(&c.Grid, &r, at)
			if blocks[block] == nil {
				blocks[block] = packed.NewBatch(nil, at, block)
			}
			blocks[block] = blocks[block].Append(record)
		}
		s := w.Open(at)
		w.coder.Accept(s, slices.Collect(maps.Values(blocks)), at, w.log)
		if again, err := w.reader().Replay(at); err != nil || !bytes.Equal(again.Frame(), s.Frame()) || count(s.Frame()) != len(readings) {
			t.Fatalf("%d of %d readings: %v", count(s.Frame()), len(readings), err)
		}
	}
}
