// Package wal is the write-ahead log that all of a station's epochs share, so that one write and one sync serve them all.
// For each epoch it keeps a state, and for each second a list of entries. It looks into neither.
//
// The log is a row of segments of a few seconds each. Each begins by repeating every state, so an older segment is needed
// only for its entries. Its file is then written over by a new segment. Order comes from the headers and not from the names,
// so in a steady state no file is made, grown or removed, and a sync never waits for the file system's journal. What a new
// segment leaves of the old one is zeroed, since entries name vehicles.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/highwater"
)

const (
	// RollsToErase is how many segments have to be begun until entries that are no longer kept have left the disk.
	RollsToErase = 4

	maxTail   = 1 << 20  // bytes of a file beyond its segment that are kept for a later, larger segment
	minBuffer = 64 << 10 // Go puts a buffer of this size on a page boundary, as an uncached write needs
	maxMoved  = 2        // segments whose entries one batch moves
)

// ErrDamaged means that the disk no longer has an entry that it had synced.
var ErrDamaged = errors.New("the log is damaged")

// ErrUnreadable means that the disk has failed to read an entry, and so may still have it.
var ErrUnreadable = errors.New("the disk has failed")

// An Entry is some bytes that belong to a second.
type Entry struct {
	Second reading.Second
	Data   []byte
}

// A Change is to one epoch's log. Its parts take effect in this order.
type Change struct {
	ID         epoch.ID
	CutThrough reading.Second // the entries up to this second go; the value is kept, as the state is
	DropFrom   reading.Second // unless 0, the entries from this second on go too
	Entries    []Entry        // are added to their seconds
	State      []byte         // replaces the state. If it is empty, the whole log goes.
}

// A Log is written by one goroutine at a time, and may be read by any.
type Log struct {
	folder   disk.Folder
	header   header     // of the newest segment
	segments []*segment // oldest first
	free     []*segment
	file     disk.File // of the newest segment, while it is written
	buf      []byte
	bufUse   highwater.Mark

	mutex sync.Mutex // the writer holds it to change logs, and others to read it
	logs  map[epoch.ID]*index
}

// An index is what the segments hold of one epoch's log: its state, and where each entry lies.
type index struct {
	state      []byte
	cutThrough reading.Second
	seconds    map[reading.Second][]location
}

// A location is where one entry lies on the disk, with its checksum.
type location struct {
	segment   *segment
	offset    int64
	size, sum uint32
}

// A segment is one file of the log. Files are reused, so a file may end with bytes of an earlier segment.
type segment struct {
	name     string
	sequence uint64
	salt     uint32
	used     int64 // by its batches
	size     int64 // of the file
	stale    int64 // up to here, the file may hold bytes of an earlier segment
	entries  int   // that were ever written to it
}

// Append makes changes durable, all or nothing, and with roll in a new segment. Each epoch may have one change.
// After an error it must be called with the same arguments until it succeeds.
func (l *Log) Append(changes []Change, roll bool) error { return l.append(changes, roll, false) }

// Rewrite is like Append, but moves everything to a new segment, so that no damaged one remains.
func (l *Log) Rewrite(changes []Change) error { return l.append(changes, true, true) }

// append writes one batch. The first batch of a segment also has the header and a checkpoint, after which older segments can be
// released. With all, the checkpoint takes over every entry.
func (l *Log) append(changes []Change, roll, all bool) (err error) {
	if l.file == nil || roll && l.newest().used > 0 {
		if err := l.roll(); err != nil {
			return err
		}
	}
	if l.bufUse.Oversized(max(len(l.buf), minBuffer), cap(l.buf), 64) || l.buf == nil {
		l.buf = make([]byte, 0, minBuffer)
	}
	s, b, needless := l.newest(), l.buf[:0], 0
	var checkpoint []Change
	if s.used == 0 {
		if checkpoint, needless, err = l.checkpoint(all); err != nil {
			return err
		}
		l.header.oldest = l.segments[needless].sequence
		b, s.salt = l.header.appendTo(b)
	}
	start := len(b)
	b = append(b, make([]byte, prefixSize)...)
	for i := range checkpoint {
		b = appendRecord(b, &checkpoint[i], places(nil, 0))
	}
	for i, c := range changes {
		b = appendRecord(b, &changes[i], places(l.logs[c.ID], c.DropFrom))
	}
	end := len(b)
	l.buf = sealBatch(b, start, s.salt)
	// A retry writes the bytes again. After a failed sync the kernel may have dropped them, so a second sync alone would prove
	// nothing.
	if _, err = l.file.WriteAt(l.buf, s.used); err == nil {
		err = l.file.Sync()
	}
	if err != nil {
		return err
	}
	l.apply(l.buf[start+prefixSize:end], s, s.used+int64(end))
	s.used += int64(len(l.buf))
	s.size = max(s.size, s.used)
	l.release(needless)
	return nil
}

// places returns a function that numbers new entries within their seconds, after the entries that the log keeps.
func places(k *index, dropFrom reading.Second) func(reading.Second) uint32 {
	added := map[reading.Second]int{}
	return func(s reading.Second) uint32 {
		place := added[s]
		added[s]++
		if k != nil && (dropFrom == 0 || s < dropFrom) {
			place += len(k.seconds[s])
		}
		return uint32(place)
	}
}

func (l *Log) newest() *segment { return l.segments[len(l.segments)-1] }

// roll ends the segment that is being written, and opens another.
func (l *Log) roll() (err error) {
	if l.file != nil {
		if err := l.eraseStale(l.newest()); err != nil {
			return err
		}
		l.Close() // its batches are synced
	}
	s := &segment{sequence: l.header.sequence + 1}
	var f disk.File
	if len(l.free) > 0 {
		old := l.free[0]
		s.name, s.size, s.stale, l.free = old.name, old.size, max(old.used, old.stale), l.free[1:]
		f, err = l.folder.Open(s.name)
	} else {
		s.name = fmt.Sprintf(nameFormat, l.header.run, s.sequence)
		if f, err = l.folder.Create(s.name); err == nil {
			if err = l.folder.Sync(); err != nil {
				f.Close()
			}
		}
	}
	if err != nil {
		return err
	}
	l.header.sequence, l.header.previous = s.sequence, 0
	if len(l.segments) > 0 {
		l.header.previous = l.newest().used
	}
	l.file, l.segments = disk.Uncached(f), append(l.segments, s)
	return nil
}

// eraseStale gets rid of what a segment has not overwritten: it cuts off a long tail, and zeroes the rest.
func (l *Log) eraseStale(s *segment) error {
	if s.size > s.used+2*maxTail {
		if err := l.file.Truncate(s.used + maxTail); err != nil {
			return err
		}
		s.size = s.used + maxTail
	}
	if n := int(min(s.stale, s.size) - s.used); n > 0 {
		l.buf = append(l.buf[:0], make([]byte, n)...)
		if _, err := l.file.WriteAt(l.buf, s.used); err != nil {
			return err
		}
	}
	s.stale = 0
	return nil
}

// checkpoint returns the changes with which a new segment begins, and how many of the oldest segments are needless once those are
// synced. The changes have every log's state. They also have the live entries of up to maxMoved old segments, or with all of
// every segment. Otherwise an epoch in doubt would hold on to its segments and all later ones, with other epochs' vehicle ids in
// them.
func (l *Log) checkpoint(all bool) (changes []Change, needless int, err error) {
	live := map[*segment]bool{}
	for _, k := range l.logs {
		for _, locations := range k.seconds {
			for _, at := range locations {
				live[at.segment] = true
			}
		}
	}
	ended, moved := l.segments[:len(l.segments)-1], 0
	for ; needless < len(ended); needless++ {
		holdsUp := slices.ContainsFunc(ended[needless:], func(s *segment) bool { return !live[s] && s.entries > 0 })
		if !all && live[ended[needless]] {
			moved++
			if !holdsUp || moved > maxMoved {
				break
			}
		}
	}
	goes := func(at location) bool { return at.segment.sequence < l.segments[needless].sequence }
	for _, id := range l.ids() {
		k := l.logs[id]
		c := Change{ID: id, CutThrough: k.cutThrough, State: k.state}
		for _, s := range slices.Sorted(maps.Keys(k.seconds)) {
			if !slices.ContainsFunc(k.seconds[s], goes) {
				continue
			}
			entries, err := l.Read(id, s, s)
			if err != nil {
				return nil, 0, err
			}
			for _, data := range entries[0] {
				c.Entries = append(c.Entries, Entry{s, data})
			}
		}
		changes = append(changes, c)
	}
	return changes, needless, nil
}

func (l *Log) ids() []epoch.ID {
	return slices.SortedFunc(maps.Keys(l.logs), func(a, b epoch.ID) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Number, b.Number))
	})
}

// release gives up the n oldest segments, and keeps one file to be used again. A file that cannot be removed goes at the next
// start.
func (l *Log) release(n int) {
	l.free, l.segments = append(l.free, l.segments[:n]...), l.segments[n:]
	for ; len(l.free) > 1; l.free = l.free[1:] {
		l.folder.Remove(l.free[0].name)
	}
}

// Read returns the entries of the seconds from first through last. It may fail for one that is cut or moved meanwhile.
func (l *Log) Read(id epoch.ID, first, last reading.Second) ([][][]byte, error) {
	wanted := make([][]location, max(0, last-first+1))
	l.mutex.Lock()
	if k := l.logs[id]; k != nil {
		for i := range wanted {
			wanted[i] = k.seconds[first+reading.Second(i)]
		}
	}
	l.mutex.Unlock()

	files := map[*segment]disk.File{}
	seconds := make([][][]byte, len(wanted))
	for i, locations := range wanted {
		for _, at := range locations {
			if files[at.segment] == nil {
				f, err := l.folder.Open(at.segment.name)
				if errors.Is(err, fs.ErrNotExist) {
					return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
				} else if err != nil {
					return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
				}
				defer f.Close()
				files[at.segment] = f
			}
			data := make([]byte, at.size)
			n, err := files[at.segment].ReadAt(data, at.offset)
			if disk.Failed(err) {
				return nil, fmt.Errorf("%w: %w: %w", ErrDamaged, ErrUnreadable, err)
			}
			if n < len(data) || crc32.Checksum(data, castagnoli) != at.sum {
				return nil, fmt.Errorf("%w: %s at %d", ErrDamaged, at.segment.name, at.offset)
			}
			seconds[i] = append(seconds[i], data)
		}
	}
	return seconds, nil
}

// Close closes the segment that is being written.
func (l *Log) Close() error {
	f := l.file
	l.file = nil
	if f == nil {
		return nil
	}
	return f.Close()
}
