// Package wal is the write-ahead log that all of a station's groups share, so that a round
// costs one write and one sync however many groups take part in it.
//
// The log is a set of segments of a few seconds each. Each begins with a checkpoint, which repeats
// everything but the entries, so an older segment is needed only while it holds an entry that no
// snapshot covers. Its file is then written over by a new segment. Order comes from the headers
// and not from the names, so in a steady state no file is made, renamed, grown or removed, and a
// sync never waits for the file system's journal. What a new segment leaves of the old one is
// zeroed when it ends, since entries name vehicles.
//
// Damage is not an error here. Reading yields, for each group, a log that the station really had
// at some time, and package replica treats every log that it reads as one that may be old.
package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxFreeFiles = 2        // files kept for reuse
	maxTail      = 1 << 20  // bytes of a file beyond its segment that are kept for a later, larger segment
	minBuffer    = 64 << 10 // Go puts a buffer of this size on a page boundary, as an uncached write needs
	maxBuffer    = 8 << 20  // kept between batches
)

// A Log is used by one goroutine at a time. After an error it must not be written again.
type Log struct {
	folder disk.Folder
	header header // of the newest segment
	runs   []wire.StationRun
	signed []wire.SignedRun

	ended  []*segment // oldest first
	free   []*segment
	open   *segment // nil between segments
	file   disk.File
	last   Location
	buf    bytes.Buffer
	bufUse highwater.Mark
}

type segment struct {
	name       string
	size       int64
	used       int64             // by the batches of this segment
	staleBytes int64             // up to here, the file may hold bytes of an earlier segment
	lastIndex  map[copyID]uint64 // for each log, the highest index among this segment's entries
	overdue    int               // for how many checkpoints it has been kept, with entries of a log that no longer needs it
}

type copyID struct {
	group city.StationID
	epoch uint32
}

func (a copyID) compare(b copyID) int {
	return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.epoch, b.epoch))
}

func (s *segment) note(records []Record) {
	for i := range records {
		if r := &records[i]; len(r.Entries) > 0 {
			id := copyID{r.Group, r.Epoch}
			s.lastIndex[id] = max(s.lastIndex[id], r.lastIndex())
		}
	}
}

// neededAfter returns the logs that have an entry in the segment which their snapshot does not cover.
func (s *segment) neededAfter(checkpoint []Record) (logs []copyID) {
	for _, r := range checkpoint {
		if id := (copyID{r.Group, r.Epoch}); r.Base != nil && r.Base.Snapshot != nil && s.lastIndex[id] > r.Base.Snapshot.At.Index {
			logs = append(logs, id)
		}
	}
	return logs
}

// WantsCheckpoint reports whether the next batch begins a segment. That batch
// must have a record, with a Base, for every log that is to be remembered, and one with the runs.
func (l *Log) WantsCheckpoint() bool { return l.open == nil }

// Append makes a batch durable, all or nothing. If end is set, the batch is its segment's last.
func (l *Log) Append(records []Record, end bool) error {
	checkpoint := l.open == nil
	l.buf.Reset()
	l.buf.Grow(minBuffer)
	if checkpoint {
		if err := l.begin(); err != nil {
			return err
		}
	}
	if err := l.write(records, end); err != nil {
		return err
	}
	if checkpoint {
		if err := l.release(records); err != nil {
			return err
		}
		if err := l.thinOverdue(records); err != nil {
			return err
		}
	}
	if l.buf.Cap() > maxBuffer || l.bufUse.Oversized(max(l.buf.Len(), minBuffer), l.buf.Cap(), 64) {
		l.buf = bytes.Buffer{}
	}
	if end {
		l.ended = append(l.ended, l.open)
		return l.Close()
	}
	return nil
}

// begin opens a segment, and leaves its header in the buffer.
func (l *Log) begin() (err error) {
	l.header.sequence++
	salt := l.header.put(&l.buf)
	s := &segment{lastIndex: map[copyID]uint64{}}
	if len(l.free) > 0 {
		old := l.free[0]
		l.free = l.free[1:]
		s.name, s.size = old.name, old.size
		s.staleBytes = max(old.used, old.staleBytes)
		l.file, err = l.folder.Open(s.name)
	} else {
		s.name = fmt.Sprintf("%016x-%x%s", l.header.run, l.header.sequence, suffix)
		if l.file, err = l.folder.Create(s.name); err == nil {
			err = l.folder.Sync()
		}
	}
	if err != nil {
		return err
	}
	l.open = s
	l.last = Location{file: &segmentFile{s.name, salt}}
	l.file = disk.Uncached(l.file)
	return nil
}

func (l *Log) write(records []Record, end bool) error {
	s := l.open
	start := l.buf.Len()
	if err := putBatch(&l.buf, l.last.file.salt, records); err != nil {
		return err
	}
	at := s.used
	l.last.offset = at + int64(start)
	l.last.size = l.buf.Len() - start
	s.used += int64(l.buf.Len())
	if end {
		if err := l.eraseStale(); err != nil {
			return err
		}
	}
	if _, err := l.file.WriteAt(l.buf.Bytes(), at); err != nil {
		return err
	}
	s.size = max(s.size, at+int64(l.buf.Len()))
	s.note(records)
	return l.file.Sync()
}

// eraseStale gets rid of what the open segment has not overwritten: it cuts off a long tail, and adds
// zeros for the rest to the buffer.
func (l *Log) eraseStale() error {
	s := l.open
	if s.size > s.used+2*maxTail {
		s.size = s.used + maxTail
		if err := l.file.Truncate(s.size); err != nil {
			return err
		}
	}
	pad(&l.buf, int(max(0, min(s.staleBytes, s.size)-s.used)))
	s.staleBytes = 0
	return nil
}

// release gives up the segments that a durable checkpoint has made unnecessary.
func (l *Log) release(checkpoint []Record) error {
	l.ended = slices.DeleteFunc(l.ended, func(s *segment) bool {
		if len(s.neededAfter(checkpoint)) > 0 {
			return false
		}
		l.free = append(l.free, s)
		return true
	})
	if len(l.free) <= maxFreeFiles {
		return nil
	}
	for ; len(l.free) > maxFreeFiles; l.free = l.free[1:] {
		if err := l.folder.Remove(l.free[0].name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return l.folder.Sync()
}

// Close closes the open segment.
func (l *Log) Close() error {
	f := l.file
	if l.open, l.file = nil, nil; f == nil {
		return nil
	}
	return f.Close()
}
