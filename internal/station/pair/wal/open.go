package wal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

// Found is what was on the disk. All of it is durable.
type Found struct {
	Logs []Kept
	// Damaged says that something is missing from the middle of the log. Otherwise the logs are as they were after some whole
	// batch. That is the last batch that was synced, or a later one, unless the disk is an old copy or has lost its end.
	Damaged bool
}

// Kept is one epoch's log.
type Kept struct {
	ID         epoch.ID
	State      []byte
	CutThrough reading.Second
	Seconds    []reading.Second // that have entries, in order
}

type file struct {
	header
	*segment
}

// Open reads a station's log, and removes the segments that are no longer needed. run must differ from that of every earlier
// process.
func Open(folder disk.Folder, station city.StationID, run uint64) (*Log, Found, error) {
	l := &Log{folder: folder, header: header{station: station, run: run}, logs: map[epoch.ID]*index{}}
	var found Found
	names, err := folder.List()
	if err != nil {
		return nil, found, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isSegment(name) })
	var files []file
	for _, name := range names {
		b, err := disk.ReadFile(folder, name)
		if err != nil {
			return nil, found, err
		}
		h, salt, ok := parseHeader(b)
		if ok && h.station != station {
			return nil, found, fmt.Errorf("%s belongs to station %d, not to station %d", name, h.station, station)
		}
		// A segment whose first batch is torn was never begun.
		if _, begun := parseBatch(b[min(headerSize, len(b)):], salt); ok && (begun || anyBatch(b, page, salt)) {
			files = append(files, file{h, &segment{name: name, sequence: h.sequence, salt: salt, size: int64(len(b)), stale: int64(len(b))}})
		}
	}
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(a.header.sequence, b.header.sequence) })
	if len(files) > 0 {
		newest := files[len(files)-1].header
		l.header.sequence = newest.sequence
		files = slices.DeleteFunc(files, func(f file) bool { return f.header.sequence < newest.oldest })
		found.Damaged = uint64(len(files)) != newest.sequence-newest.oldest+1
	}
	for i, f := range files {
		holed, err := l.replay(f.segment, i == len(files)-1)
		if err != nil {
			return nil, found, err
		}
		found.Damaged = found.Damaged || holed || i > 0 && files[i-1].used != f.previous
		names = slices.DeleteFunc(names, func(name string) bool { return name == f.name })
	}
	for _, name := range names {
		if err := folder.Remove(name); err != nil {
			return nil, found, err
		}
	}
	for _, id := range l.ids() {
		k := l.logs[id]
		found.Logs = append(found.Logs, Kept{id, slices.Clone(k.state), k.cutThrough, slices.Sorted(maps.Keys(k.seconds))})
	}
	return l, found, folder.Sync()
}

// replay indexes a segment's batches up to the first that is not whole. It reports whether whole batches follow that one, which
// means damage and not a torn last write.
func (l *Log) replay(s *segment, newest bool) (holed bool, err error) {
	b, err := disk.ReadFile(l.folder, s.name)
	if err != nil {
		return false, err
	}
	l.segments = append(l.segments, s)
	start, end := 0, 0
	for at := headerSize; at < len(b); at = wholePages(end) {
		records, ok := parseBatch(b[at:], s.salt)
		if !ok {
			break
		}
		start, end = wholePages(end), at+prefixSize+len(records)
		l.apply(records, s, int64(end))
	}
	s.used = int64(wholePages(end))
	if newest {
		err = l.resync(s, b[start:end], int64(start))
	}
	return anyBatch(b, wholePages(end)+page, s.salt), err
}

func anyBatch(b []byte, from int, salt uint32) bool {
	for at := from; at < len(b); at += page {
		if _, ok := parseBatch(b[at:], salt); ok {
			return true
		}
	}
	return false
}

// resync writes and syncs the newest batch again, since it is about to count as durable. The batch may be in the page cache
// alone, if the last process was killed before its sync or the sync failed. And after a failed sync, another sync without a write
// would skip it.
func (l *Log) resync(s *segment, batch []byte, at int64) error {
	f, err := l.folder.Open(s.name)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(batch, at); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
