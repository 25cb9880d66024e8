package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/repeats"
	"github.com/gridline/gridline/internal/upgrade/ladder"
)

// This file is the station's side of package ladder, which opens what 0.9.0 stored with later graces.

// ladderEnd returns the second after the last in which an old epoch of the group may have saved delayed readings, or 0 if it has none.
// Borrowers saved them too then, and repeats were logged.
func (g *group) ladderEnd() reading.Second { return g.station.ladder.Of(g.id).End() }

// indexLadder adds a delayed batch of an old epoch, with the ages that mergers give its readings. It reports false if one of them is not known yet.
func (g *group) indexLadder(b packed.Batch) bool {
	v, old := g.station.view, g.station.ladder.Of(g.id)
	homes := map[city.ShardID]ladder.Group{g.id: old}
	for i, k := range g.past.index.Keys(b) {
		shard := g.id // An old second's home is the shard's own group.
		if cell := b.At(i).Cell(&v.City.Grid, b.Block()); int(cell) < v.City.Grid.Cells() {
			shard = v.City.Shard(cell)
		}
		if _, known := homes[shard]; !known {
			homes[shard] = old.Peer(v, shard)
		}
		arrival, known := old.Arrival(homes[shard], k.Second, b.Second())
		if !known {
			return false
		}
		g.past.index.Put(k, repeats.Age(arrival-k.Second))
	}
	return true
}

// ladderStores are ladder.Stores.
type ladderStores struct {
	*framestore.Store
	station *Station
}

func (l ladderStores) AddLater(now node.Now, laterFrame []byte) { l.Add(now, laterFrame) }

func (l ladderStores) ReadSeconds(id city.StationID, from, through reading.Second, use func(map[reading.Second]ladder.Second), then func(node.Now)) {
	s, group := l.station, ledger.NewGroup(l.station.view.City, id, l.station.salt())
	first, _ := group.Period(from)
	var frames, arrivals []framestore.Read
	for at := first; at <= through; at++ {
		frames = append(frames, s.frames.Read(wire.Series{Group: id}, at, at))
		arrivals = append(arrivals, s.arrivals.Read(wire.Series{Group: id, Delay: wire.ArrivalsDelay}, at, at))
	}
	s.Env.Background(func() {
		read := map[reading.Second]ledger.Arrivals{}
		reader := group.NewReader(func(at reading.Second) [][]byte { return read[at].Entries })
		seconds := map[reading.Second]ladder.Second{}
		for i := range frames {
			at, second := first+reading.Second(i), ladder.Second{}
			for _, encoded := range arrivals[i].Run() {
				a, err := ledger.ReadArrivals(encoded)
				read[at] = a
				punctual, punctualErr := reader.Punctual(at)
				delayed, delayedErr := reader.Delayed(at)
				second = ladder.Second{HasArrivals: err == nil && punctualErr == nil && delayedErr == nil, Batches: append(punctual, delayed...), Shed: a.LadderShed()}
			}
			for _, encoded := range frames[i].Run() {
				second.Transfers = frame.Reopen(encoded).Transfers
				seconds[at] = second
			}
		}
		use(seconds)
	}, func(now node.Now) {
		for _, read := range slices.Concat(frames, arrivals) {
			read.Finish()
		}
		then(now)
	})
}
