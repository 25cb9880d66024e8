package observed

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station's silence puts in doubt only the shards that it feeds, however many shards its group has. So
// the writer of a group with several shards notes which shards each station feeds.

// fedShards are the shards that one station feeds.
type fedShards struct {
	fedAt map[city.ShardID]time.Duration
	seen  packed.CellSet // the cells whose shards have been noted since the last listing

	// If the station was the group's writer, it may have had any shard's counts of the seconds up to feedsAllUntil.
	feedsAllUntil reading.Second
}

func (t *Tracker) hasSeveralShards() bool { return t.Home == NoHome || len(t.Shards) > 1 }

func (t *Tracker) noteFeeds(now node.Now, f *fedShards, shard city.ShardID) {
	if f.fedAt == nil {
		f.fedAt = map[city.ShardID]time.Duration{}
	}
	if _, known := f.fedAt[shard]; !known && t.hasSeveralShards() {
		t.feeders.listedIn = 0
	}
	f.fedAt[shard] = now.Mono
}

// NoteBatch notes which shards a checked batch feeds. It is called after NoteFed.
func (t *Tracker) NoteBatch(now node.Now, router string, b packed.Batch) {
	fed := &t.feeders.own
	if f := t.feeders.byName[router]; f != nil {
		fed = &f.fedShards
	} else if router != t.selfName || !t.hasSeveralShards() {
		return
	}
	if !t.hasSeveralShards() {
		t.noteFeeds(now, fed, t.Home)
		return
	}
	c := t.View.City
	for place := range fed.seen.Add(b) {
		if cell := b.Block().Cell(&c.Grid, place); int(cell) < c.Grid.Cells() && slices.Contains(t.Shards, c.Shard(cell)) {
			t.noteFeeds(now, fed, c.Shard(cell))
		}
	}
}

// watchShards keeps in touch with each shard's own station, whether or not that has readings.
func (t *Tracker) watchShards(now node.Now) {
	for _, shard := range t.Shards {
		if station, joined := t.View.Nodes[shard.Name()]; shard != t.Home && t.View.City.HasStation(shard) && joined && !station.Banned {
			if f := t.watch(now, shard); f != nil {
				t.noteFeeds(now, &f.fedShards, shard)
			}
		}
	}
}

func (t *Tracker) recallFeeds(now node.Now, feeds []frame.Feed) {
	for _, feed := range feeds {
		if f := t.feeders.byName[feed.Station.Name()]; f != nil && feed.Shard != frame.AllShards {
			t.noteFeeds(now, &f.fedShards, feed.Shard)
		}
	}
}

func (f *fedShards) appendFeeds(feeds []frame.Feed, id city.StationID) []frame.Feed {
	for _, shard := range slices.Sorted(maps.Keys(f.fedAt)) {
		feeds = append(feeds, frame.Feed{Station: id, Shard: shard})
	}
	return feeds
}

// silentFeeds returns the shards that a silent station's absence puts in doubt, from a second on. It returns nil for a source,
// and in a group of one shard.
func (t *Tracker) silentFeeds(id city.StationID, from reading.Second) []frame.Feed {
	if !t.hasSeveralShards() {
		return nil
	}
	f := t.feeders.byName[id.Name()]
	if f == nil {
		return nil
	}
	feeds := f.appendFeeds(nil, id)
	if len(feeds) == 0 || from <= f.feedsAllUntil {
		feeds = slices.Insert(feeds, 0, frame.Feed{Station: id, Shard: frame.AllShards})
	}
	return feeds
}

// allFeeds lists which stations feed which shards, for the next writer. It first forgets the
// shards that a station has stopped feeding, although it still replies.
func (t *Tracker) allFeeds(now node.Now) (feeds []frame.Feed) {
	if !t.hasSeveralShards() {
		return nil
	}
	list := func(id city.StationID, f *fedShards, heardAt time.Duration) {
		maps.DeleteFunc(f.fedAt, func(_ city.ShardID, at time.Duration) bool { return heardAt-at > feedWatch })
		feeds, f.seen = f.appendFeeds(feeds, id), nil
	}
	list(t.Self, &t.feeders.own, now.Mono)
	for _, f := range t.feeders.all {
		list(f.id, &f.fedShards, f.heardAt)
	}
	slices.SortFunc(feeds, frame.Feed.Compare)
	return feeds
}

// FeedersOf returns the stations that feed some shards, for the group that takes the shards over.
func (t *Tracker) FeedersOf(shards []city.ShardID) (of frame.Feeders) {
	for _, f := range t.feeders.all {
		before := len(of.Feeds)
		for _, shard := range shards {
			if _, feeds := f.fedAt[shard]; feeds || len(f.fedAt) == 0 {
				of.Feeds = append(of.Feeds, frame.Feed{Station: f.id, Shard: shard})
			}
		}
		if len(of.Feeds) > before {
			of.Watched = append(of.Watched, f.id)
		}
	}
	return of
}
