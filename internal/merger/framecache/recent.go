package framecache

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// A frame stays in Recent for at least this long, and at most twice as long.
	recentFor = 2 * time.Second
	// Further frames are not kept once so many bytes were added in that time.
	recentBytes = 16 << 20
)

// Recent briefly keeps the frames that the partner fetched for its own backfill, since
// this merger is about to open the same seconds. They are of no use to later queries.
type Recent struct {
	newer, older map[groupSecond][]*Frame
	bytes        int // of newer
	rotateAt     time.Duration
}

type groupSecond struct {
	group  city.StationID
	second reading.Second
}

// Add keeps a frame, if there is room.
func (r *Recent) Add(f *Frame) {
	if r.bytes > recentBytes {
		return
	}
	if r.newer == nil {
		r.newer = map[groupSecond][]*Frame{}
	}
	key := groupSecond{f.Group, f.Second}
	r.newer[key] = append(r.newer[key], f)
	r.bytes += (&entry{encoded: f.Encoded, parts: f.Parts}).size()
}

// Expire forgets the frames that are no longer recent.
func (r *Recent) Expire(now time.Duration) {
	if now >= r.rotateAt {
		*r = Recent{older: r.newer, rotateAt: now + recentFor}
	}
}

// Frames returns what is kept of one group's second.
func (r *Recent) Frames(second reading.Second, group city.StationID) []*Frame {
	key := groupSecond{group, second}
	return slices.Concat(r.older[key], r.newer[key])
}
