// Package archive keeps a station's frames on disk, serves them, and repairs them.
//
// A frame is made from a group's log, and the log is compacted soon after. From then on the archives of the group's
// members hold the only copies. Mergers read them to backfill the windows of new queries.
//
// The frames of all of a station's groups go to one series of append-only segments (segment.go). They wait in
// memory, and are written and synced together when the station wants to compact its log or enough has gathered
// (write.go). So a station costs its disk one sync in several seconds, and leaves no dirty pages to be flushed at
// a bad moment. Memory holds one small entry for each frame (index.go).
//
// A frame is identified by its checksum. That makes adding it twice harmless, and lets a second have several frames.
// The checksum is verified at every read (read.go), so damage is never served as data. The rest of the package
// treats a damaged frame as a missing one.
//
// Repair is by anti-entropy: a station that holds frames of a group periodically sends digests of them to the
// group's members, and a member fetches what it is missing (repair.go). That one mechanism covers a new member, an
// emptied disk, a lost file and a flipped bit. A station that starts or joins a group is not healthy until it has compared its frames
// with every other member (restore.go). A station that has left a group keeps sending digests until its frames
// expire, and if it is being drained it waits to hear that they were copied (handoff.go). Its frames only fill gaps (formers.go).
//
// Frames expire when both the seals and this station's monotonic clock say so, since either may be wrong (expiry.go).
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
	// as long as the retention is still there when it has been backfilled.
	Margin = 120

	// Expiry, digests and scrubbing run at most this often. They can be delayed as long again, in the hope that the
	// station wakes for another reason.
	maintenanceInterval = time.Second
)

// An Archive is part of a station's node.Logic, and may be called only from it.
type Archive struct {
	// CPUTime, if set, limits and paces the packing of old frames.
	CPUTime func() time.Duration
	// Withholds, if set, reports whether a merger must not be sent a group's frames of a second.
	Withholds func(merger string, group city.StationID, second reading.Second) bool
	// Votes, if set, reports whether the station has caught up with a group's current log, and votes in it.
	Votes func(group city.StationID) bool
	// Chain, if set, decides which frames of other stations are true (chained.go).
	Chain Chain

	folder disk.Folder
	env    node.Env
	self   city.StationID
	view   *view.View

	indexes       []*groupIndex // in order of group
	segments      []segment     // those that are no longer written to, oldest first
	newest        reading.Second
	maintenanceAt time.Duration
	repaired      int
	compressed    []byte // the memory in which the last frame was compressed

	writes   writeState
	reads    readState
	throttle throttle
	repairs  repairState
}

// Open reads the archive in a folder of its own. The view is the station's, of a bootstrapped cluster.
// What cannot be read is left out, to be repaired.
func Open(folder disk.Folder, env node.Env, self city.StationID, v *view.View) (*Archive, error) {
	a := &Archive{folder: folder, env: env, self: self, view: v}
	a.writes.unwritten = map[key][]byte{}
	names, err := folder.List()
	if err != nil {
		return nil, fmt.Errorf("listing frames: %w", err)
	}
	if i := slices.IndexFunc(names, ofNewerFormat); i >= 0 {
		return nil, fmt.Errorf("the frames in %s are in a format that a newer version must have written", names[i])
	}
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			a.writes.lastSegment = number
			records := recoverSegment(folder, number)
			a.segments = append(a.segments, describe(number, records))
			for _, r := range records {
				a.insert(r)
			}
		}
	}
	a.resumeAges()
	a.beginStartupRepair()
	return a, nil
}

// Add keeps an encoded frame. Adding a frame again is harmless.
// It reports whether the frame was needed.
func (a *Archive) Add(now node.Now, b []byte) bool { return a.AddCompressed(now, b, nil) }

// AddCompressed is Add for a frame of which the caller may have the compressed form, which the archive then keeps.
func (a *Archive) AddCompressed(now node.Now, b, compressed []byte) bool {
	group, second, ok := frame.Peek(b)
	if !ok {
		panic("archive: not a frame")
	}
	r := record{group, entry{second: second, sum: xxhash.Sum64(b)}}
	if e := a.find(r.key()); e != nil && !e.damaged {
		return false
	}
	if idx := a.indexFor(group); second < idx.age.second-a.kept() {
		idx.newest = max(idx.newest, second)
		return false
	}
	if compressed == nil {
		compressed = a.Compress(b)
	}
	r.size = uint32(len(compressed))
	a.insert(r)
	a.enqueue(now, r.key(), compressed)
	return true
}

// Compress returns the form in which an encoded frame is kept.
func (a *Archive) Compress(b []byte) []byte {
	var err error
	if a.compressed, err = frame.Compress(a.compressed[:0], b); err != nil {
		panic(fmt.Errorf("archive: %w", err))
	}
	return slices.Clone(a.compressed)
}

// Receive handles m, and reports true, if it is a wire.FetchRequest or a message between archives.
func (a *Archive) Receive(now node.Now, from string, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.FetchRequest:
		a.receiveFetch(now, from, m)
	case *wire.RepairRequest:
		a.receiveRepairRequest(now, from, m)
	case *wire.FrameDigests:
		a.receiveDigests(from, m)
	case *wire.HandoffAck:
		a.receiveHandoffAck(from, m)
	case *wire.RepairReply:
		a.receiveRepairReply(now, from, m)
	default:
		return false
	}
	return true
}

// Advance does what is due, and returns how long the archive can sleep.
func (a *Archive) Advance(now node.Now) time.Duration {
	if now.Mono >= a.maintenanceAt {
		a.maintenanceAt = now.Mono + maintenanceInterval
		a.expire(now)
		a.sendDigests(now)
		a.scrub(now)
	}
	a.write(now)
	return min(a.maintenanceAt+maintenanceInterval-now.Mono, a.serve(now), a.repair(now))
}

// Close releases the open file, without saving anything. No background work may be running.
func (a *Archive) Close() error {
	if a.writes.active == nil {
		return nil
	}
	return a.writes.active.file.Close()
}

// Stats describe an archive.
type Stats struct {
	Bytes     int64
	Unwritten int // bytes that wait in memory
	Damaged   int // frames that could not be read, and are not yet repaired
	Missing   int // sealed seconds of the station's groups, within the retention, of which it has no frame
	Repaired  int // frames fetched from other stations since the start
}

// Stats takes time in proportion to the number of frames.
func (a *Archive) Stats() Stats {
	stats := Stats{Unwritten: a.writes.queuedBytes, Repaired: a.repaired}
	for _, idx := range a.indexes {
		stats.Missing += a.missing(idx)
		for _, e := range idx.entries {
			stats.Bytes += int64(e.size)
			if e.damaged {
				stats.Damaged++
			}
		}
	}
	return stats
}

func (a *Archive) isMember(group city.StationID) bool {
	return slices.Contains(a.view.Groups[group].Members, a.self)
}

// insert adds a frame to its group's index, or records the new location of a known one.
func (a *Archive) insert(r record) {
	a.indexFor(r.group).put(r.entry)
	a.newest = max(a.newest, r.second)
}

func (a *Archive) find(k key) *entry {
	if idx := a.index(k.group); idx != nil {
		return idx.find(k.second, k.sum)
	}
	return nil
}

// index returns nil for a group of which nothing is known.
func (a *Archive) index(group city.StationID) *groupIndex {
	for _, idx := range a.indexes {
		if idx.group == group {
			return idx
		}
	}
	return nil
}

func (a *Archive) indexFor(group city.StationID) *groupIndex {
	idx := a.index(group)
	if idx == nil {
		idx = &groupIndex{group: group, copiedThrough: map[string]reading.Second{}, silentSince: map[string]time.Duration{}}
		a.indexes = append(a.indexes, idx)
		slices.SortFunc(a.indexes, func(x, y *groupIndex) int { return cmp.Compare(x.group, y.group) })
	}
	return idx
}
