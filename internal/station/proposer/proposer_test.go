package proposer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A roomyLog takes any entry.
type roomyLog [][]byte

func (l *roomyLog) Propose(entry []byte) error {
	*l = append(*l, slices.Clone(entry))
	return nil
}

func (*roomyLog) Room() int { return 1 << 30 }

// A follower that refused one would hold up the log for good. The batches are those of a whole city in one group, so the dictionary overflows too.
func TestFollowersTakeTheLargestEntriesThatALeaderMakes(t *testing.T) {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.005}, {ID: 2, Lon: 0.009}}})
	if err != nil {
		t.Fatal(err)
	}
	var log roomyLog
	refused := 0
	p := New(Config{
		Log: &log, Encoder: packed.NewEncoder(&c.Grid, 0),
		Leased: func(node.Now) bool { return true }, Waited: func(time.Duration) {}, Refuse: func(node.Now, acks.Origin, packed.Batch) { refused++ },
	})
	random := rand.New(rand.NewPCG(1, 2))
	add := func(bytes int) {
		b := packed.NewBatch(nil, reading.Second(1), 0)
		for len(b) < bytes {
			b = b.Append(packed.Record{Vehicle: random.Uint64()})
		}
		p.Add(node.Now{}, acks.Origin{}, b)
	}
	const small = entrySize / 2
	for _, sizes := range [][]int{{small}, {small, ledger.MaxBatchBytes - small, 1}, {small, ledger.MaxBatchBytes - small + 1}} {
		for _, bytes := range sizes {
			add(bytes)
		}
		p.MakeDue()
		p.Drain(node.Now{})
		p.Committed(node.Now{})
	}
	if largest, _ := packed.Measure(log[1][1:]); largest.Size != ledger.MaxBatchBytes || refused != 2 {
		t.Errorf("the largest entry holds %d bytes, and %d batches were refused", largest.Size, refused)
	}
	follower := ledger.New(ledger.Config{City: c})
	for i := range log {
		stored := slices.Clone(log[:i])
		slices.Reverse(stored)
		if err := follower.Check(slices.Values(stored), log[i:]); err != nil {
			t.Errorf("from entry %d on: %v", i, err)
		}
	}
}
