package ledger

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/form"
)

func threeHomes(t testing.TB) *city.City {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, CellM: 200, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.01}, {ID: 2, Lat: 0.01}}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// Stations keep arrivals through an upgrade, and rebuild them from their logs under a digest that was sealed before it.
func TestTheFormatOfArrivalsStaysAsItIs(t *testing.T) {
	c, log := threeHomes(t), func(reading.Second, []byte) bool { return true }
	s := NewGroup(c, 0, 7).In(&epoch.Epoch{GracesMS: []int{500, 5500}}).Open(1000)
	s.AddLoans([]frame.Transfer{{Cell: 1, Slots: 6, To: 1}}, log)
	r := packed.Record{Vehicle: 77, Fields: 1234}
	s.AddPlain([]packed.Batch{packed.NewBatch(nil, s.At, 0).Append(r), packed.NewDelayedBatch(nil, s.At, 0).AppendOf(s.At-3, r)}, log)
	if stored, err := os.ReadFile("testdata/arrivals.2"); err != nil || !bytes.Equal(s.Arrivals(), stored) {
		t.Errorf("they are now % x: %v", s.Arrivals(), err)
	}
}

func TestABorrowerSavesTheDelayedReadingsOfALoanThatItHadNotTakenInAShareOfTheirOwn(t *testing.T) {
	c := threeHomes(t)
	const at, taken, untaken = 1000, 1, 2
	g, cell := NewGroup(c, 1, 7).In(&epoch.Epoch{GracesMS: []int{500, 5500}}), c.CellsOf(0)[0]
	log := func(reading.Second, []byte) bool { return true }
	own := g.Open(at)
	own.AddLoans([]frame.Transfer{{Cell: cell, Slots: reading.SlotOf(taken), To: 1}}, log)
	past := Past{At: at, Graces: []reading.Second{5}}
	first, _ := ReadArrivals(own.Arrivals())
	past.Owner, _ = g.OwnerIn(&first)

	arrival := g.Open(at + 2)
	for vehicle, unlessLent := range map[uint64]reading.Status{taken: reading.Saved, untaken: ownership.NotOwner} {
		_, block, r := packed.Pack(&c.Grid, &reading.Reading{Vehicle: vehicle, Time: 1000 * at, Position: c.Grid.Bounds(cell).Min}, at)
		if past.Owner.In(block).Status(r, false) != unlessLent || past.Owner.In(block).Status(r, true) != reading.Saved || past.Owner.In(block+1).Status(r, true) != ownership.NotOwner {
			t.Errorf("vehicle %d is screened wrongly", vehicle)
		}
		arrival.AddPlain([]packed.Batch{packed.NewDelayedBatch(nil, arrival.At, block).AppendOf(at, r)}, log)
	}
	arrivals, _ := ReadArrivals(arrival.Arrivals())
	if ofFrame, _ := frame.Digest(arrival.KeptFrame()); ofFrame != arrival.Digest() || arrivals.Digest() != ofFrame || g.Open(arrival.At).Digest() == ofFrame {
		t.Error("one digest does not cover the frame and the arrivals")
	}
	for _, row := range arrivals.Delayed {
		past.Delayed = append(past.Delayed, row...)
	}
	for _, packing := range []view.Form{view.Plain, view.Compact} {
		f, err := form.Unpack(c, form.NewPacker(c).Pack(past.Frame(5), packing, 0))
		if err != nil {
			t.Fatal(err)
		}
		var slots []reading.Slots
		for _, share := range f.Shares {
			if share.Cell == cell && len(share.Speeds) == 1 {
				slots = append(slots, share.Slots)
			}
		}
		if !slices.Equal(slots, []reading.Slots{reading.SlotOf(taken), reading.SlotOf(untaken)}) {
			t.Errorf("%v: the shares with a reading have the slots %x", packing, slots)
		}
	}
}

func TestANewBackupHasTheWritersArrivalsAndTheyGiveBackThePunctualReadings(t *testing.T) {
	g := NewGroup(threeHomes(t), 0, 7).In(&epoch.Epoch{GracesMS: []int{500, 5500}})
	first, last := g.Period(1000)
	coder, inOrder := g.NewCoder(first), g.NewReader(nil)
	logged, kept := map[reading.Second][][]byte{}, map[reading.Second][][]byte{}
	for at := first; at <= last; at++ {
		s, r := g.Open(at), packed.Record{Vehicle: 77, Fields: uint64(at)}
		coder.Accept(s, []packed.Batch{packed.NewBatch(nil, at, 0).Append(r)}, at, func(at reading.Second, entry []byte) bool {
			logged[at] = append(logged[at], entry)
			return true
		})
		standalone, _ := g.NewReader(func(at reading.Second) [][]byte { return logged[at] }).Standalone(at)
		if alone, err := g.ReplayAlone(at, standalone); err != nil || alone.Digest() != s.Digest() || !bytes.Equal(ArrivalsOf(s.KeptFrame(), standalone), s.Arrivals()) {
			t.Fatalf("second %d differs at a new backup: %v", at, err)
		}
		a, _ := ReadArrivals(s.Arrivals())
		kept[at] = a.Entries
		for reader, want := range map[*Reader]reading.Second{inOrder: 1, g.NewReader(nil): at + 1 - first} {
			var read reading.Second
			batches, err := reader.Punctual(at, func(at reading.Second) [][]byte { read++; return kept[at] }, new([]byte))
			if all := readingsOf(batches); err != nil || all.Len() != 1 || !all.In(0, 7)(r) || read != want {
				t.Errorf("second %d has %d readings, after reading %d seconds: %v", at, all.Len(), read, err)
			}
		}
	}
}
