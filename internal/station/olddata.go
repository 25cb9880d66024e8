package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/repeats"
	"github.com/gridline/gridline/internal/upgrade/ladder"
	"github.com/gridline/gridline/internal/upgrade/oldlog"
)

// oldData opens what earlier releases left on a station's disk. It has nothing to do once the resend horizon and the retention have passed.
type oldData struct {
	old    *oldlog.Logs  // the Raft logs of releases before 0.8.0
	ladder *ladder.Maker // the later graces of 0.9.0; nil until the first view
}

func (s *Station) openOldLogs(logs, frames disk.Folder) (err error) {
	s.old, err = oldlog.Open(oldlog.Config{Station: s.ID, Logs: logs, Frames: frames, Env: s.Env, Log: s.Log})
	return err
}

// startOldData needs the stores of frames and arrivals to be open.
func (s *Station) startOldData(v *view.View) {
	s.ladder = ladder.NewMaker(s.ID, ladderStores{s.frames, s})
	s.ladder.ApplyView(v)
	s.old.FollowView(v)
}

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

// AddLater stores a frame that the ladder's Maker has made for one of 0.9.0's later graces.
func (l ladderStores) AddLater(now node.Now, laterFrame []byte) { l.Add(now, laterFrame) }

// ReadSeconds decodes what the stores have of some of a group's seconds, and gives that to use in the background. It calls then
// afterwards, from the station's logic.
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

// lookUpInherited answers a batch from the Raft logs of a release before 0.8.0. It reports false if this station's copies of
// those logs cannot answer it.
func (g *group) lookUpInherited(now node.Now, from acks.Origin, b packed.Batch) bool {
	s := g.station
	switch statuses, loans := s.old.Lookup(g.id, b); {
	case statuses == nil:
		return false
	case b.Second() > s.schedule.Sealable(s.schedule.Clock(now)): // The second's grace is not over, so its sender must not be told that it is late.
		s.replies.Unknown(from)
	default:
		s.replies.Statuses(from, statuses, loans)
	}
	return true
}
