// Package framestore keeps a station's frames on disk, serves them, and repairs them.
//
// A frame is made from a group's log, and the log is cut soon after. From then on the stores of the group's
// members hold the only copies. Mergers read them to backfill the windows of new queries.
//
// The frames of all of a station's groups go to one series of append-only segments (segment.go). They wait in
// memory, and are written and synced together when the station wants to cut its log or enough has gathered
// (write.go). So a station costs its disk one sync in several seconds, and leaves no dirty pages to be flushed at
// a bad moment. Memory holds one small entry for each frame (index.go).
//
// A frame is identified by its checksum. That makes adding it twice harmless, and lets a second have several frames.
// The checksum is verified at every read (read.go), so damage is never served as data. The rest of the package
// treats a damaged frame as a missing one.
//
// Repair is by anti-entropy: a station that holds frames of a group periodically sends digests of them to the
// group's members, and a member fetches what it is missing (repair.go). That one mechanism covers a new member, an
// emptied disk, a lost file and a flipped bit. A station that starts or joins a group is not healthy until it has read its frames
// (check.go), and compared them with every other member's (restore.go). A station that has left a group keeps sending digests until its frames
// expire, and waits to hear that they were copied (handoff.go). A chain of digests says which frames are true (chained.go).
//
// Frames expire when both the seals and this station's monotonic clock say so, since either may be wrong (expiry.go).
//
// A station with a late_s has a second store, for what arrived in each second. All that is said of frames holds for that too (kind.go).
//
// # Words
//
//   - A series is what one store keeps for one group: its frames, or its arrivals (kind.go).
//   - A first frame is a second's ordinary frame. A later frame is one that release 0.9.0 made for each further grace of a
//     second. It is kept under its due second, which is its own second plus its delay. For a first frame the two are the same.
//   - "Digest" has two senses. The chain's digest is the SHA-256 that proves one frame. The digests that stores send each other
//     are sums of the checksums of a span of frames, and only show where two stores differ.
//   - A member is a station that is in a group now. A former member has left, and may still have frames that the members lack. A
//     hand-off is the copying of those frames to the members.
//   - An epoch has rested if it gets no more frames, or was resumed. A station has finished it once it has synced every frame
//     that it can make of it.
//   - A hold keeps frames beyond the retention, until history and the archive have what they need of them.
//   - A leap is a sudden step ahead of the clocks by which seconds are sealed.
package framestore

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Expiry, digests and scrubbing run at most this often. They can be delayed as long again, in the hope that the
	// station wakes for another reason.
	maintenanceInterval = time.Second
)

// A Store is part of a station's node.Logic, and may be called only from it.
type Store struct {
	// CPUTime, if set, is the clock by which the work of packing fetched frames into a smaller form is limited and paced.
	CPUTime func() time.Duration
	// Needed, if set, returns the second from which a group's contents are kept even though they have expired. It is set for the
	// store of arrivals. Those name vehicles, so with it, earlier seconds expire by the clock even if no further second is
	// sealed.
	Needed func(group city.StationID) reading.Second
	// Votes, if set, reports whether the station is a member of one of a group's running epochs.
	Votes func(group city.StationID) bool
	// WillMake, if set, reports whether the station is about to make or copy a frame of a series that is due in some seconds. A
	// fetch that finds nothing is then answered with "not yet", so that the merger does not take the frames for lost.
	WillMake func(series Series, from, through reading.Second) bool
	// Finished, if set, reports whether the station has synced every frame that it can make of a closed epoch.
	Finished func(*epoch.Epoch) bool
	// Chain decides which frames of other stations are true (chained.go).
	Chain Chain

	kind   Kind
	folder disk.Folder
	env    node.Env
	self   city.StationID
	view   *view.View
	graces []schedule.Grace // the later graces of 0.9.0, while the view has that release's epochs

	indexes     []*seriesIndex // in order of series
	segments    []segment      // the segments that are no longer written to, oldest first
	newest      reading.Second
	shortOfRoom bool            // as Store.ShortOfRoom
	shortPeers  map[string]bool // the stations whose last digests said the same
	noSpareRoom bool            // the opposite of Store.HasSpareRoom, at the last measurement
	starvation  starvation
	full        bool // as Store.Full
	// Once the disk has been nearly full, the frames before this second are no longer held for history (see HeldFrom).
	noRoomBefore  reading.Second
	maintenanceAt time.Duration
	repaired      int
	compressed    []byte // the memory in which the last frame was compressed

	writes   writeState
	reads    readState
	throttle throttle
	repairs  repairState
}

// Open reads the store in a folder of its own. The view is the station's, of a bootstrapped cluster.
// What is damaged is left out, to be repaired. It fails if the disk cannot be read.
func Open(kind Kind, folder disk.Folder, env node.Env, self city.StationID, v *view.View) (*Store, error) {
	st := &Store{kind: kind, folder: folder, env: env, self: self, view: v, graces: oldGraces(v), shortPeers: map[string]bool{}}
	st.writes.unwritten = map[key][]byte{}
	names, err := folder.List()
	if err != nil {
		return nil, fmt.Errorf("listing frames: %w", err)
	}
	if i := slices.IndexFunc(names, ofNewerFormat); i >= 0 {
		return nil, fmt.Errorf("the frames in %s are in a format that a newer version must have written", names[i])
	}
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			st.writes.lastSegment = number
			records, err := recoverSegment(kind, folder, number)
			if disk.Failed(err) {
				return nil, fmt.Errorf("reading the frames in %s: %w", name, err)
			}
			st.segments = append(st.segments, describe(number, records))
			for _, r := range records {
				st.insert(r)
				if r.isUnread() {
					st.index(r.series).unread = true
				}
			}
		}
	}
	st.resumeAges()
	st.beginStartupRepair()
	return st, nil
}

// Add keeps an encoded frame, which becomes durable with the next write. It reports false if the store has that frame already, or
// the frame has expired.
func (st *Store) Add(now node.Now, b []byte) bool { return st.AddCompressed(now, b, nil) }

// AddCompressed is Add for a frame of which the caller may have the compressed form, which the store then keeps.
func (st *Store) AddCompressed(now node.Now, b, compressed []byte) bool {
	series, second, ok := st.kind.Peek(b)
	if !ok {
		panic("framestore: not a frame")
	}
	r := record{series, entry{second: second, sum: xxhash.Sum64(b)}}
	if e := st.find(r.key()); e != nil && !e.damaged {
		return false
	}
	if idx := st.indexFor(series); second < st.oldest(series.Group, idx.age.second) {
		idx.newest = max(idx.newest, second)
		return false
	}
	if compressed == nil {
		compressed = st.Compress(b)
	}
	r.size = uint32(len(compressed))
	st.insert(r)
	st.enqueue(now, r.key(), compressed)
	return true
}

// Compress returns the form in which an encoded frame is kept.
func (st *Store) Compress(b []byte) []byte {
	var err error
	if st.compressed, err = st.kind.Compress(st.compressed[:0], b); err != nil {
		panic(fmt.Errorf("framestore: %w", err))
	}
	return slices.Clone(st.compressed)
}

// Receive handles a merger's fetch, or a message from another store, and reports true. It reports false for any other message,
// and for one about a series that this store does not keep.
func (st *Store) Receive(now node.Now, from string, m wire.Message) bool {
	if m, ok := m.(interface{ About() Series }); ok && !st.keeps(m.About()) {
		return false
	}
	switch m := m.(type) {
	case *wire.FetchRequest:
		st.receiveFetch(now, from, m)
	case *wire.RepairRequest:
		st.receiveRepairRequest(now, from, m)
	case *wire.FrameDigests:
		st.notePeersRoom(from, m.ShortOfRoom)
		st.receiveDigests(from, m)
	case *wire.HandoffAck:
		st.receiveHandoffAck(from, m)
	case *wire.RepairReply:
		st.receiveRepairReply(now, from, m)
	default:
		return false
	}
	return true
}

// Advance does what is due, and returns how long the store can sleep.
func (st *Store) Advance(now node.Now) time.Duration {
	st.checkUnread(now)
	if now.Mono >= st.maintenanceAt {
		st.maintenanceAt = now.Mono + maintenanceInterval
		st.expire(now)
		st.sendDigests(now)
		st.scrub(now)
	}
	st.write(now)
	return min(st.maintenanceAt+maintenanceInterval-now.Mono, st.serve(now), st.repair(now))
}

// Close releases the open file, without saving anything. No background work may be running.
func (st *Store) Close() error {
	if st.writes.active == nil {
		return nil
	}
	return st.writes.active.file.Close()
}

// Stats describe a store.
type Stats struct {
	Bytes     int64
	Unwritten int  // bytes that wait in memory
	Damaged   int  // frames that could not be read, and are not yet repaired
	Missing   int  // sealed seconds of the station's groups, within the retention, of which it has no frame
	Repaired  int  // frames fetched from other stations since the start
	Full      bool // as Store.Full
}

// Stats takes time in proportion to the number of frames.
func (st *Store) Stats() Stats {
	stats := Stats{Unwritten: st.writes.queuedBytes, Repaired: st.repaired, Full: st.full}
	for _, idx := range st.indexes {
		stats.Missing += st.missing(idx)
		for _, e := range idx.entries {
			stats.Bytes += int64(e.size)
			if e.damaged {
				stats.Damaged++
			}
		}
	}
	return stats
}

// delays returns the Delay of each series that the store keeps for a group.
func (st *Store) delays(group city.StationID) []reading.Second {
	return st.kind.Delays(st.view.City.Schedule, st.oldDelays(group))
}

func (st *Store) keeps(series Series) bool {
	return slices.Contains(st.delays(series.Group), series.Delay)
}

func (st *Store) isMember(group city.StationID) bool {
	return slices.Contains(st.view.Groups[group].Members, st.self)
}

// insert adds a frame to its series' index, or records the new location of a known one.
func (st *Store) insert(r record) {
	st.indexFor(r.series).put(r.entry)
	if r.series.Delay <= 0 { // A later frame may not be due yet.
		st.newest = max(st.newest, r.second)
	}
}

func (st *Store) find(k key) *entry {
	if idx := st.index(k.series); idx != nil {
		return idx.find(k.second, k.sum)
	}
	return nil
}

// index returns nil for a series of which nothing is known.
func (st *Store) index(series Series) *seriesIndex {
	for _, idx := range st.indexes {
		if idx.series == series {
			return idx
		}
	}
	return nil
}

func (st *Store) indexFor(series Series) *seriesIndex {
	idx := st.index(series)
	if idx == nil {
		idx = &seriesIndex{series: series}
		st.indexes = append(st.indexes, idx)
		slices.SortFunc(st.indexes, func(x, y *seriesIndex) int { return compareSeries(x.series, y.series) })
	}
	return idx
}
