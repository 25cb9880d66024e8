// Package archive keeps a station's frames on disk, serves them, and repairs them.
//
// A frame is made from a group's log, and the log is cut soon after. From then on the
// archives of the group's members hold the only copies. Mergers read them to fill the
// windows of new queries.
//
// The frames of all of a station's groups go to one series of append-only segments
// (segment.go). They wait in memory, and are written and synced together when the station
// wants to cut its log or enough has gathered (write.go). So a station costs its disk one
// sync in ten seconds or so, and leaves no dirty pages to be flushed at a bad moment. Memory
// holds one small entry for each frame (shelf.go).
//
// A frame is known by its checksum. That makes adding it twice harmless, lets a second have
// several frames, and is checked at every read (serve.go), so damage is never served as
// data. To the rest of the package a damaged frame is simply one that is missing. Stations
// that hold frames of a group tell its members so from time to time, and a member fetches
// what it lacks (repair.go). That one mechanism covers a new member, an emptied disk, a lost
// file and a flipped bit, and a station that starts is not healthy until it has been through it
// (restore.go). A station that has left a group goes on offering its frames until
// they expire, and if it is being drained waits to hear that they were taken (bequest.go).
//
// Frames expire by the newest sealed second, never by this station's clock, which may be wrong.
package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Margin is how many seconds frames outlive the retention, so that a window
	// as long as the retention is still there when it has been filled.
	Margin = 120

	// Chores are done at most this often, and wait as long again for the station
	// to wake for reasons of its own.
	choreInterval = time.Second
)

// An Archive is part of a station's logic, and is called only as that is.
type Archive struct {
	folder disk.Folder
	env    node.Env
	self   city.StationID
	view   *view.View

	shelves  []*shelf  // in order of group
	segments []segment // those that are no longer written to, oldest first
	newest   reading.Second
	choresAt time.Duration
	repaired int

	writing
	serving
	pacing
	repairing
}

// Open reads the archive in a folder of its own. The view is the station's, of a founded cluster.
// What cannot be read is left out, to be repaired.
func Open(folder disk.Folder, env node.Env, self city.StationID, v *view.View) (*Archive, error) {
	a := &Archive{folder: folder, env: env, self: self, view: v}
	a.unwritten = map[key][]byte{}
	names, err := folder.List()
	if err != nil {
		return nil, fmt.Errorf("listing frames: %w", err)
	}
	if i := slices.IndexFunc(names, ofNewerFormat); i >= 0 {
		return nil, fmt.Errorf("the frames in %s are in a format that a newer version must have written", names[i])
	}
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			a.lastSegment = number
			records := recoverSegment(folder, number)
			a.segments = append(a.segments, describe(number, records))
			for _, r := range records {
				a.index(r)
			}
		}
	}
	a.beginRestoring()
	return a, nil
}

// Add keeps an encoded frame, which must not change afterwards. Adding a frame again is harmless.
// It reports whether the frame was needed.
func (a *Archive) Add(now node.Now, b []byte) bool {
	group, second, ok := frame.Peek(b)
	if !ok {
		panic("archive: not a frame")
	}
	r := record{group, entry{second: second, sum: xxhash.Sum64(b), size: uint32(len(b))}}
	if e := a.find(r.key()); e != nil && !e.damaged {
		return false
	}
	if second < a.oldest() {
		s := a.shelfFor(group)
		s.newest = max(s.newest, second)
		return false
	}
	a.index(r)
	a.enqueue(now, r.key(), b)
	return true
}

// Receive handles m, and reports true, if it is a wire.Fetch or a message between archives.
func (a *Archive) Receive(now node.Now, from string, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.FetchRequest:
		a.receiveFetch(now, from, m)
	case *wire.RepairRequest:
		a.receiveWant(now, from, m)
	case *wire.FrameDigests:
		a.receiveInventory(from, m)
	case *wire.HandoffAck:
		a.receiveInherited(from, m)
	case *wire.RepairReply:
		a.receiveSpares(now, from, m)
	default:
		return false
	}
	return true
}

// Advance does what is due, and returns how long the archive can sleep.
func (a *Archive) Advance(now node.Now) time.Duration {
	if now.Mono >= a.choresAt {
		a.choresAt = now.Mono + choreInterval
		a.expire()
		a.sendInventories(now)
		a.scrub(now)
	}
	a.write(now)
	return min(a.choresAt+choreInterval-now.Mono, a.serve(now), a.repair(now))
}

// Close releases the open file, without saving anything. No background work may be running.
func (a *Archive) Close() error {
	if a.tail == nil {
		return nil
	}
	return a.tail.file.Close()
}

// Stats describe an archive.
type Stats struct {
	Frames    int
	Bytes     int64
	Unwritten int // bytes that wait in memory
	Damaged   int // frames that could not be read, and are not yet repaired
	Missing   int // sealed seconds of the station's groups, within the retention, of which it has no frame
	Repaired  int // frames fetched from other stations since the start
}

// Stats takes time in proportion to the number of frames.
func (a *Archive) Stats() Stats {
	stats := Stats{Unwritten: a.queuedBytes, Repaired: a.repaired}
	for _, s := range a.shelves {
		stats.Missing += a.missing(s)
		for _, e := range s.entries {
			stats.Frames++
			stats.Bytes += int64(e.size)
			if e.damaged {
				stats.Damaged++
			}
		}
	}
	return stats
}

// oldest is the first second that is still kept.
func (a *Archive) oldest() reading.Second {
	return a.newest - reading.Second(a.view.City.RetentionS+Margin)
}

func (a *Archive) expire() {
	oldest := a.oldest()
	a.shelves = slices.DeleteFunc(a.shelves, func(s *shelf) bool {
		s.entries = s.entries[s.search(oldest):]
		return len(s.entries) == 0 && !a.isMember(s.group)
	})
	var expired []string
	a.segments = slices.DeleteFunc(a.segments, func(s segment) bool {
		if s.newest < oldest {
			expired = append(expired, segmentName(s.number))
		}
		return s.newest < oldest
	})
	if len(expired) == 0 {
		return
	}
	// A file that cannot be removed, or comes back after a power loss, expires again at the next start.
	a.env.Background(func() {
		for _, name := range expired {
			_ = a.folder.Remove(name)
		}
	}, func(node.Now) {})
}

func (a *Archive) isMember(group city.StationID) bool {
	return slices.Contains(a.view.Groups[group].Members, a.self)
}

// index enters a frame, or the new place of one that is known.
func (a *Archive) index(r record) {
	a.shelfFor(r.group).put(r.entry)
	a.newest = max(a.newest, r.second)
}

func (a *Archive) find(k key) *entry {
	if s := a.shelf(k.group); s != nil {
		return s.find(k.second, k.sum)
	}
	return nil
}

// shelf returns nil for a group of which nothing is known.
func (a *Archive) shelf(group city.StationID) *shelf {
	for _, s := range a.shelves {
		if s.group == group {
			return s
		}
	}
	return nil
}

func (a *Archive) shelfFor(group city.StationID) *shelf {
	s := a.shelf(group)
	if s == nil {
		s = &shelf{group: group}
		a.shelves = append(a.shelves, s)
		slices.SortFunc(a.shelves, func(s, t *shelf) int { return cmp.Compare(s.group, t.group) })
	}
	return s
}
