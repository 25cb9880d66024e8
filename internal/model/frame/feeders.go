package frame

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
)

// Feeders are the stations, besides its own, and the sources through which a group gets
// readings. Sources have negative ids. Silent and Watched are in order.
type Feeders struct {
	// Silent lists the feeders that were out of touch. A later frame lists the sources that were out of touch when its grace ended.
	Silent []city.StationID `cbor:"1,keyasint,omitempty"`
	// Watched lists the feeders that the writer expects to hear from, so that the group's next writer can miss them too. It is given only in
	// some seconds.
	Watched []city.StationID `cbor:"2,keyasint,omitempty"`
	// Feeds says, in order, which shards each station feeds. A station without an entry feeds all shards. Only a frame that lists its Shards has Feeds.
	Feeds []Feed `cbor:"3,keyasint,omitempty"`
}

// A Feed is a station through which a shard gets readings.
type Feed struct {
	_       struct{} `cbor:",toarray"`
	Station city.StationID
	Shard   city.ShardID // or AllShards
}

// AllShards stands for all of a group's shards.
const AllShards city.ShardID = -1

// Compare orders feeds by station, and then by shard.
func (f Feed) Compare(other Feed) int {
	return cmp.Or(cmp.Compare(f.Station, other.Station), cmp.Compare(f.Shard, other.Shard))
}

// FeedsOf returns one station's entries in Feeds.
func (f *Feeders) FeedsOf(id city.StationID) []Feed {
	first, _ := slices.BinarySearchFunc(f.Feeds, Feed{Station: id, Shard: AllShards}, Feed.Compare)
	end := first
	for end < len(f.Feeds) && f.Feeds[end].Station == id {
		end++
	}
	return f.Feeds[first:end]
}

// MayFeed reports whether a station feeds a shard, or it is not known which it feeds.
func (f *Feeders) MayFeed(id city.StationID, shard city.ShardID) bool {
	feeds := f.FeedsOf(id)
	return len(feeds) == 0 || slices.ContainsFunc(feeds, func(feed Feed) bool { return feed.Shard == shard || feed.Shard == AllShards })
}

// None reports whether both lists are empty.
func (f *Feeders) None() bool { return len(f.Silent)+len(f.Watched) == 0 }

// Add merges another frame's feeders into these.
func (f *Feeders) Add(other Feeders) {
	f.Silent, f.Watched = city.Union(f.Silent, other.Silent), city.Union(f.Watched, other.Watched)
	if len(other.Feeds) > 0 {
		f.Feeds = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(f.Feeds, other.Feeds)), Feed.Compare))
	}
}

// SilentIn returns the feeders of a shard that the frame calls silent, including the group's own station.
func (f *Frame) SilentIn(shard city.ShardID) []city.StationID {
	silent := f.Feeders.Silent
	if len(f.Feeders.Feeds) > 0 {
		silent = slices.DeleteFunc(slices.Clone(silent), func(id city.StationID) bool { return !f.Feeders.MayFeed(id, shard) })
	}
	if f.HomeSilent {
		return city.Union(silent, []city.StationID{f.Group})
	}
	return silent
}

// FeedIDs returns the station and the shard of each feed in turn, which is how they are encoded.
func (f *Feeders) FeedIDs() (ids []city.StationID) {
	for _, feed := range f.Feeds {
		ids = append(ids, feed.Station, feed.Shard)
	}
	return ids
}

// SetFeedIDs is the inverse of FeedIDs.
func (f *Feeders) SetFeedIDs(ids []city.StationID) {
	for ; len(ids) >= 2; ids = ids[2:] {
		f.Feeds = append(f.Feeds, Feed{Station: ids[0], Shard: ids[1]})
	}
}

const feedersHeaderSize = 8

// append adds the encoding to b: the lengths of Silent and Watched, and then their ids. Each number takes four bytes.
func (f *Feeders) append(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(b, uint32(len(f.Silent))), uint32(len(f.Watched)))
	for _, id := range slices.Concat(f.Silent, f.Watched) {
		b = le.AppendUint32(b, uint32(id))
	}
	return b
}

// feedersSize returns the length of the encoding at the start of b, which may be longer than b.
func feedersSize(b []byte) int {
	if len(b) < feedersHeaderSize {
		return feedersHeaderSize
	}
	return feedersHeaderSize + 4*(int(le.Uint32(b))+int(le.Uint32(b[4:])))
}

func readFeeders(b []byte) (f Feeders) {
	for id := range slices.Chunk(b[feedersHeaderSize:], 4) {
		if len(f.Silent) < int(le.Uint32(b)) {
			f.Silent = append(f.Silent, city.StationID(le.Uint32(id)))
		} else {
			f.Watched = append(f.Watched, city.StationID(le.Uint32(id)))
		}
	}
	return f
}
