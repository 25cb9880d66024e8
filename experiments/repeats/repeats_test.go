//go:build ignore

// Package repeats compares ways of dropping repeated readings and making a second's frame.
// See journal/lateness-and-identity.md. It needs the ledger of the tag last-raft, so run it there.
package repeats

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/ledger"
)

const (
	first   reading.Second = 1_800_000_000
	horizon                = 60
)

// A keeper takes one second's log entry, and seals that second.
type keeper func(second reading.Second, readings []reading.Reading, entry []byte)

// withMaps looks each reading up as it is applied, in a map that it keeps for resends, and sorts at the seal.
func withMaps(c *city.City) keeper {
	type row struct {
		cell  grid.Cell
		speed reading.Speed
		x, y  uint16
	}
	type second struct {
		seen  map[reading.Reading]struct{}
		entry []byte // which the log holds in any case
	}
	var kept [horizon]second
	var rows []row
	return func(s reading.Second, readings []reading.Reading, entry []byte) {
		seen := make(map[reading.Reading]struct{}, len(readings))
		kept[s%horizon], rows = second{seen, entry}, rows[:0]
		for _, r := range readings {
			speed, before := r.Speed, len(seen)
			r.Speed = 0
			if seen[r] = struct{}{}; len(seen) > before {
				cell, x, y := c.Grid.Locate(r.Position)
				rows = append(rows, row{cell, speed, x, y})
			}
		}
		slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(int(a.cell)<<16|int(a.speed), int(b.cell)<<16|int(b.speed)) })
		f := frame.Frame{Second: s}
		for i, r := range rows {
			if i == 0 || r.cell != rows[i-1].cell {
				f.Shares = append(f.Shares, frame.Share{Cell: r.cell})
			}
			share := &f.Shares[len(f.Shares)-1]
			share.Speeds, share.X, share.Y = append(share.Speeds, r.speed), append(share.X, r.x), append(share.Y, r.y)
		}
		f.Encode()
	}
}

// withLedger keeps only the entry, and drops repeats at the seal.
func withLedger(c *city.City) keeper {
	l := ledger.New(ledger.Config{City: c, ClusterStart: first})
	return func(s reading.Second, _ []reading.Reading, entry []byte) {
		l.Apply(uint64(2*s), entry, unobserved{})
		l.Apply(uint64(2*s+1), ledger.SealEntry(s), unobserved{})
	}
}

type unobserved struct{}

func (unobserved) Accepted(packed.Batch, []reading.Status) {}
func (unobserved) Missed(packed.Batch)                     {}
func (unobserved) Framed(reading.Second, []byte)           {}
func (unobserved) Moved(grid.Cell)                         {}

func BenchmarkSecond(b *testing.B) {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.0069, 0.0069}, CellM: 111.32, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 1}, {ID: 2, Lon: 2}}})
	if err != nil {
		b.Fatal(err)
	}
	for _, rate := range []int{5000, 250_000} {
		b.Run(fmt.Sprint("maps/", rate), func(b *testing.B) { measure(b, c, rate, withMaps) })
		b.Run(fmt.Sprint("ledger/", rate), func(b *testing.B) { measure(b, c, rate, withLedger) })
	}
}

func measure(b *testing.B, c *city.City, rate int, newKeeper func(*city.City) keeper) {
	random, readings := rand.New(rand.NewPCG(1, 2)), make([]reading.Reading, rate)
	before, keep := heap(), newKeeper(c)
	for second := first; b.Loop(); second++ {
		b.StopTimer()
		parcel := packed.NewBatch(nil, second, 0)
		for i := range readings {
			r := &readings[i]
			*r = reading.Reading{
				Vehicle: random.Uint64(), Time: second.Millis() + random.Int64N(1000), Speed: reading.Speed(max(0, random.IntN(4500)-1500)),
				Position: grid.Point{X: random.Int32N(c.Grid.Box.Max.X), Y: random.Int32N(c.Grid.Box.Max.Y)},
			}
			if i%100 == 99 {
				*r = readings[random.IntN(i)]
			}
			_, _, record := packed.Pack(&c.Grid, r, second)
			parcel = parcel.Append(record)
		}
		entry, _ := ledger.BatchesEntry(packed.NewEncoder(&c.Grid, 0), nil, parcel)
		b.StartTimer()
		keep(second, readings, entry)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rate), "ns/reading")
	b.ReportMetric(float64(heap()-before)/float64(min(b.N, horizon)*rate), "B/kept-reading")
	runtime.KeepAlive(keep)
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
