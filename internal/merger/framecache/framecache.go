// Package framecache keeps the newest frames in memory, to fill the windows of new queries.
//
// It is only a cache. It may hold a share twice or not at all, since its reader counts each slot once, and fetches what
// it does not find.
//
// Frames are kept encoded. Decoded, a minute of a city is millions of pointers for the garbage collector to scan.
// One that was packed lists every cell, and is kept compressed if it is mostly rows of empty ones.
package framecache

import (
	"bytes"
	"maps"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/quantile/form"
)

// A Frame is an unpacked frame. It is immutable.
type Frame struct {
	*form.Frame
	Delivered bool          // it came by subscription, so it was packed for the standing queries of its time
	Holdup    *trace.Holdup // why it left its station late, if it did; the cache does not keep this
}

// An entry is a cached frame. It was checked when it was first decoded.
type entry struct {
	encoded   []byte
	parts     []form.Part
	delivered bool
	sparse    bool // encoded is compressed
}

func newEntry(f *Frame) entry {
	k := entry{encoded: f.Encoded, parts: f.Parts, delivered: f.Delivered}
	columns := 0
	for share := range f.AllShares {
		columns += share.Size()
	}
	if f.Whole == nil && 2*columns < len(f.Encoded) {
		if compressed, err := frame.Compress(make([]byte, 0, len(f.Encoded)), f.Encoded); err == nil {
			k.encoded, k.sparse = bytes.Clone(compressed), true
		}
	}
	return k
}

// open decodes a cached frame. If it is given cells and the frame is plain, it decodes only those.
func (k *entry) open(cells []grid.CellRange) *Frame {
	encoded := k.encoded
	if k.sparse {
		encoded, _ = frame.Decompress(nil, encoded)
	}
	if cells != nil && len(k.parts) == 0 {
		return &Frame{Frame: &form.Frame{Frame: frame.ReopenCells(encoded, cells)}, Delivered: k.delivered}
	}
	return &Frame{Frame: &form.Frame{Frame: frame.Reopen(encoded), Encoded: encoded, Parts: k.parts}, Delivered: k.delivered}
}

// size is about the memory that the frame takes.
func (k *entry) size() int {
	size := int(unsafe.Sizeof(*k)) + cap(k.encoded)
	for i := range k.parts {
		size += int(unsafe.Sizeof(k.parts[i])) + k.parts[i].Size()
	}
	return size
}

const (
	// keptUnread bytes of frames are kept whether or not they are read: a few seconds of a large city, and minutes of a small city.
	keptUnread = 48 << 20
	// How far back a read went is remembered for at least this many seconds, and at most twice as many.
	reachLasts = 3600
	// leastReach seconds are always kept, for package cellspeeds, which reads the last few seconds and fetches nothing.
	leastReach = 4
)

// A Store holds the newest seconds that fit in its budget, but beyond keptUnread only as far back as reads have lately gone.
// So a city whose queries stand does not pay for a past that none of them needs.
type Store struct {
	budget, size int
	seconds      map[reading.Second]map[city.StationID][]entry
	order        []reading.Second // the keys of seconds, oldest first
	floor        reading.Second   // older seconds were evicted, and are not cached again

	reach      [2]reading.Second // the greatest age that was asked for: since reachSince, and in the period before
	reachSince reading.Second
}

// NewStore returns a store that holds about the given number of bytes.
func NewStore(budget int) *Store {
	return &Store{budget: budget, seconds: map[reading.Second]map[city.StationID][]entry{}}
}

// Add keeps a frame, unless it is too old or is kept already.
func (s *Store) Add(f *Frame) {
	second := f.Second
	if second < s.floor {
		return
	}
	k := newEntry(f)
	if slices.ContainsFunc(s.seconds[second][f.Group], func(kept entry) bool { return bytes.Equal(kept.encoded, k.encoded) }) {
		return
	}
	groups := s.seconds[second]
	if groups == nil {
		groups = map[city.StationID][]entry{}
		s.seconds[second] = groups
		i, _ := slices.BinarySearch(s.order, second)
		s.order = slices.Insert(s.order, i, second)
	}
	groups[f.Group] = append(groups[f.Group], k)
	s.size += k.size()
	if second >= s.reachSince+reachLasts {
		s.reach, s.reachSince = [2]reading.Second{0, s.reach[0]}, second
	}
	// The newest second stays, since a borrower's live frame waits here for its home's.
	for len(s.order) > 1 && (s.size > s.budget || s.size > keptUnread && s.age(s.order[0]) > max(leastReach, s.reach[0], s.reach[1])) {
		s.Forget(s.order[0] + 1)
	}
}

// age returns how much older a second is than the newest that is kept.
func (s *Store) age(second reading.Second) reading.Second {
	if len(s.order) == 0 {
		return 0
	}
	return s.order[len(s.order)-1] - second
}

// Forget evicts the seconds before the given one.
func (s *Store) Forget(before reading.Second) {
	s.floor = max(s.floor, before)
	for ; len(s.order) > 0 && s.order[0] < before; s.order = s.order[1:] {
		for _, frames := range s.seconds[s.order[0]] {
			for _, f := range frames {
				s.size -= f.size()
			}
		}
		delete(s.seconds, s.order[0])
	}
}

// Discard evicts a group's frames of some seconds.
func (s *Store) Discard(group city.StationID, unwanted func(reading.Second) bool) {
	for second, groups := range s.seconds {
		groups[group] = slices.DeleteFunc(groups[group], func(k entry) bool {
			gone := unwanted(second)
			if gone {
				s.size -= k.size()
			}
			return gone
		})
		if len(groups[group]) == 0 {
			delete(groups, group)
		}
	}
}

// Frames returns what is kept of one group's second.
func (s *Store) Frames(second reading.Second, group city.StationID) []*Frame {
	return s.FramesOf(second, group, nil)
}

// FramesOf is Frames for a caller that needs only some cells. The frames may then lack their encoding.
func (s *Store) FramesOf(second reading.Second, group city.StationID, cells []grid.CellRange) (frames []*Frame) {
	s.reach[0] = max(s.reach[0], s.age(second))
	for _, k := range s.seconds[second][group] {
		frames = append(frames, k.open(cells))
	}
	return frames
}

// Groups returns, in order, the groups of which something of a second is kept.
func (s *Store) Groups(second reading.Second) []city.StationID {
	return slices.Sorted(maps.Keys(s.seconds[second]))
}

// Oldest returns the oldest second of which anything is kept.
func (s *Store) Oldest() (reading.Second, bool) {
	if len(s.order) == 0 {
		return 0, false
	}
	return s.order[0], true
}

// Size is the number of bytes kept.
func (s *Store) Size() int { return s.size }
