package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// BenchmarkRepeats compares the ways to drop repeats, for a second of 5,000 readings of which a third are punctual.
func BenchmarkRepeats(b *testing.B) {
	const at, readings = 1000, 5000
	c, random := threeHomes(b), rand.New(rand.NewPCG(1, 2))
	g := NewGroup(c, 0, 7).In(&epoch.Epoch{GracesMS: []int{500, 5500}})
	past := Past{At: at, Owner: g.NoLoans(), Graces: []reading.Second{5, 30, 120, 3600}}
	punctual, row := packed.NewBatch(nil, at, 0), make(Rows, rowSize)
	for grace, percent := range []int{33, 17, 34, 15, 1} {
		for range readings * percent / 100 {
			r := packed.Record{Vehicle: random.Uint64(), Fields: random.Uint64() >> 8 &^ (3 << 12)}
			if grace == 0 {
				punctual = punctual.Append(r)
			} else {
				row.set(r, 0, past.Graces[grace-1])
				past.Delayed = append(past.Delayed, row...)
			}
		}
	}
	past.Punctual = []packed.Batch{punctual}

	b.Run("all four frames, without their repeats", func(b *testing.B) {
		for b.Loop() {
			for _, delay := range past.Graces {
				past.Frame(delay)
			}
		}
	})
	b.Run("one index, to look up a reading on arrival", func(b *testing.B) {
		for one := packed.NewBatch(nil, at, 0).Append(punctual.At(0)); b.Loop(); {
			past.Final().Lookup(one)
		}
	})
}
