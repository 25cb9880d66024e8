package ledger

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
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
	entry := slices.Concat(packed.Batch{plainEntry}, packed.NewBatch(nil, s.At, 0).Append(r), packed.NewDelayedBatch(nil, s.At, 0).AppendOf(s.At-3, r))
	s, err := s.group.ReplayAlone(s.At, append(s.arrived, entry))
	if err != nil {
		t.Fatal(err)
	}
	if stored, err := os.ReadFile("testdata/arrivals.2"); err != nil || !bytes.Equal(s.Arrivals(), stored) {
		t.Errorf("they are now % x: %v", s.Arrivals(), err)
	}
}

func TestANewBackupHasTheWritersArrivalsAndTheyGiveBackEitherKindOfReading(t *testing.T) {
	g := NewGroup(threeHomes(t), 0, 7).In(&epoch.Epoch{GracesMS: []int{500}, LateS: 5})
	first, last := g.Period(1000)
	coder, logged, kept := g.NewCoder(first), map[reading.Second][][]byte{}, map[reading.Second][][]byte{}
	log := func(at reading.Second, entry []byte) bool {
		logged[at] = append(logged[at], entry)
		return true
	}
	var read reading.Second
	entries := func(at reading.Second) [][]byte { read++; return kept[at] }
	inOrder := g.NewReader(entries)
	for at := first; at <= last; at++ {
		s, r := g.Open(at), packed.Record{Vehicle: 77, Fields: uint64(at)}
		coder.Accept(s, []packed.Batch{packed.NewBatch(nil, at, 0).Append(r)}, at, log)
		coder.AddDelayed(s, []packed.Batch{packed.NewDelayedBatch(nil, at, 0).AppendOf(at-3, r)}, log)
		standalone, _ := g.NewReader(func(at reading.Second) [][]byte { return logged[at] }).Standalone(at)
		if alone, err := g.ReplayAlone(at, standalone); err != nil || alone.Digest() != s.Digest() || !bytes.Equal(ArrivalsOf(s.KeptFrame(), sha256.Sum256(s.Frame()), standalone), s.Arrivals()) {
			t.Fatalf("second %d differs at a new backup: %v", at, err)
		}
		a, _ := ReadArrivals(s.Arrivals())
		if ofFrame, _ := frame.Digest(s.KeptFrame()); ofFrame != s.Digest() || a.Digest() != ofFrame || g.Open(at).Digest() == ofFrame {
			t.Error("one digest does not cover the frame and the arrivals")
		}
		if f := frame.Reopen(s.Frame()); len(f.Delayed) != 1 || !slices.Equal(f.Delayed[0].Ages, []uint16{3}) || f.Late() != 5 {
			t.Errorf("the frame has the delayed shares %v", f.Delayed)
		}
		kept[at] = a.Entries
		for reader, want := range map[*Reader]reading.Second{inOrder: 1, g.NewReader(entries): at + 1 - first} {
			for age, batchesOf := range map[uint16]func(reading.Second) ([]packed.Batch, error){0: reader.Punctual, 3: reader.Delayed} {
				read = 0
				batches, err := batchesOf(at)
				batches = slices.DeleteFunc(batches, func(b packed.Batch) bool { return b.Len() == 0 })
				if err != nil || len(batches) != 1 || !maps.Equal(maps.Collect(batches[0].Aged()), map[packed.Record]uint16{r: age}) || read != want {
					t.Errorf("second %d has %v at the age %d, after reading %d seconds: %v", at, batches, age, read, err)
				}
			}
		}
	}
}
