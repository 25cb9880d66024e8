// Package compression compares ways of shortening log entries and frames. See journal/bytes.md.
package compression

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	first    reading.Second = 1_800_000_000
	seconds                 = 20
	rounds                  = 4 // in a second
	stations                = 24
)

// A workload is the uncompressed entries of each group's log, one for each round.
type workload struct {
	city     *city.City
	logs     [stations][seconds * rounds][]byte
	readings int
}

var workloads = []struct {
	name string
	get  func() *workload
}{
	{"city", sync.OnceValue(func() *workload { return synthetic(traffic.New, nil) })},
	{"tight", sync.OnceValue(func() *workload { return synthetic(traffic.NewTight, nil) })},
	{"noisy", sync.OnceValue(func() *workload { return synthetic(traffic.New, addNoise) })},
	{"anonymous", sync.OnceValue(func() *workload { return synthetic(traffic.New, renameVehicle) })},
}

// addNoise gives a reading a clock that wanders by 50 ms, a position that wanders by some metres, a heading and a class.
func addNoise(r *reading.Reading, random *rand.Rand) {
	r.Time += random.Int64N(50)
	r.Position.X += int32(400 * random.NormFloat64())
	r.Position.Y += int32(250 * random.NormFloat64())
	heading, _ := reading.HeadingOf(math.Mod(float64(r.Vehicle%360)+360+5*random.NormFloat64(), 360))
	r.Attributes = reading.AttributesOf(heading, reading.Class(r.Vehicle%7))
}

// renameVehicle is the worst case for a dictionary: no vehicle comes twice.
func renameVehicle(r *reading.Reading, random *rand.Rand) { r.Vehicle = random.Uint64() }

// synthetic makes the batches that routers would: one for each round, receiving station, second and block.
func synthetic(newModel func(*city.City, int, uint64) *traffic.Model, change func(*reading.Reading, *rand.Rand)) *workload {
	const seed = 31
	c, err := city.New(traffic.NewCity(stations, seed))
	if err != nil {
		panic(err)
	}
	w := &workload{city: c}
	model, random := newModel(c, 5000*stations, seed), rand.New(rand.NewPCG(seed, 0))
	type key struct {
		round  int64
		group  city.StationID
		second reading.Second
		block  packed.Block
	}
	arrival := func(r traffic.Reception) int64 { return r.Time + int64(r.Delay) - first.Millis() }
	for station := range stations {
		var received []traffic.Reception
		for second := first; second < first+seconds; second++ {
			received = model.Received(received, station, second, 0)
		}
		slices.SortFunc(received, func(a, b traffic.Reception) int { return cmp.Compare(arrival(a), arrival(b)) })
		batches := map[key]packed.Batch{}
		for _, r := range received {
			round := arrival(r) * rounds / 1000
			if change != nil {
				change(&r.Reading, random)
			}
			if round >= seconds*rounds || !c.Grid.Box.Contains(r.Position) {
				continue
			}
			cell, block, record := packed.Pack(&c.Grid, &r.Reading, r.Second())
			k := key{round, c.Shard(cell), r.Second(), block}
			if batches[k] == nil {
				batches[k] = packed.NewBatch(nil, k.second, block)
			}
			batches[k] = batches[k].Append(record)
			w.readings++
		}
		for _, k := range slices.SortedFunc(maps.Keys(batches), func(a, b key) int {
			return cmp.Or(cmp.Compare(a.second, b.second), cmp.Compare(a.block, b.block))
		}) {
			w.logs[k.group][k.round] = append(w.logs[k.group][k.round], batches[k]...)
		}
	}
	return w
}

func (w *workload) grid() *grid.Grid { return &w.city.Grid }
