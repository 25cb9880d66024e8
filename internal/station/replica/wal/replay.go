package wal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

const suffix = ".wal"

// Open reads a station's log. It returns one record for each epoch of each group, in order, which has a Base and all
// the entries after the snapshot. What it returns is durable. Run must differ from every earlier one.
func Open(folder disk.Folder, station city.StationID, run uint64) (*Log, []Record, error) {
	l := &Log{folder: folder, header: header{version: version, station: station, run: run}}
	names, err := folder.List()
	if err != nil {
		return nil, nil, err
	}
	var found []contents
	for _, name := range names {
		if strings.HasSuffix(name, suffix+unfinished) {
			if err := folder.Remove(name); err != nil {
				return nil, nil, err
			}
		}
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		c, err := l.read(name)
		if err != nil {
			return nil, nil, fmt.Errorf("log segment %s: %w", name, err)
		}
		found = append(found, c)
	}
	slices.SortStableFunc(found, func(a, b contents) int { return cmp.Compare(a.sequence, b.sequence) })

	copies := replay{}
	for _, c := range found {
		l.ended = append(l.ended, c.segment)
		l.header.sequence = c.sequence
		for _, r := range c.records {
			if len(r.Runs) > 0 {
				l.runs, l.signed = r.Runs, r.Signed
			} else {
				copies.add(r)
			}
		}
	}
	if len(found) > 0 {
		// The last run may have been killed just after it had replaced a file, which this one may write over.
		err = errors.Join(l.resync(found[len(found)-1]), folder.Sync())
	}
	return l, copies.result(), err
}

// Runs returns the newest list of runs that Open read.
func (l *Log) Runs() []wire.StationRun { return l.runs }

// Signed returns the signatures that were saved with those runs.
func (l *Log) Signed() []wire.SignedRun { return l.signed }

// contents are what could be read from one file.
type contents struct {
	*segment
	sequence uint64
	records  []Record
	tail     []byte // the last good batch, with the header if that came with it
	tailAt   int64
}

func (l *Log) read(name string) (contents, error) {
	b, err := disk.ReadFile(l.folder, name)
	size := int64(len(b))
	c := contents{segment: &segment{name: name, size: size, staleBytes: size, lastIndex: map[copyID]uint64{}}}
	h, salt, ok := parseHeader(b)
	switch {
	case err != nil || !ok:
		return c, err
	case h.version != version:
		return c, fmt.Errorf("its format is version %d, and this program reads version %d", h.version, version)
	case h.station != l.header.station:
		return c, fmt.Errorf("it belongs to station %d, not to station %d", h.station, l.header.station)
	}
	c.sequence = h.sequence
	file := &segmentFile{name, salt}
	start, end := 0, 0
	for at := headerSize; at < len(b); at = wholePages(end) {
		records, n, ok := parseBatch(b[at:], salt)
		if !ok {
			break
		}
		for _, r := range records {
			r.Locations = slices.Repeat([]Location{{file, int64(at), n}}, len(r.Entries))
			c.records = append(c.records, r)
		}
		start, end = wholePages(end), at+n
	}
	c.tail, c.tailAt = slices.Clone(b[start:end]), int64(start)
	c.note(c.records)
	return c, nil
}

// resync writes the newest batch again. It may be in the page cache alone, if the last run was killed
// before its sync or the sync failed; and after a failed sync, another would skip it.
func (l *Log) resync(newest contents) error {
	f, err := l.folder.Open(newest.name)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(newest.tail, newest.tailAt); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// A replay folds each log's records into one. Until the end, that record's entries are the newest
// unbroken chain, wherever it starts: the snapshot that they follow is written long after them.
type replay map[copyID]*Record

func (p replay) add(r Record) {
	id := copyID{r.Group, r.Epoch}
	if old := p[id]; old != nil {
		r.Base = cmp.Or(r.Base, old.Base)
		// Equal positions mean equal logs, so a chain that is joined here is right even if records were lost.
		if n, ok := old.find(r.After); ok {
			r.After, r.Entries = old.After, append(old.Entries[:n], r.Entries...)
			r.Locations = append(old.Locations[:n], r.Locations...)
		}
	}
	p[id] = &r
}

// find returns how many of the record's entries come up to and include a position.
func (r *Record) find(p wire.Position) (int, bool) {
	if p.Index <= r.After.Index || p.Index > r.lastIndex() {
		return 0, p == r.After
	}
	n := int(p.Index - r.After.Index)
	return n, r.Entries[n-1].Term == p.Term
}

func (p replay) result() []Record {
	var records []Record
	for _, id := range slices.SortedFunc(maps.Keys(p), copyID.compare) {
		r := *p[id]
		r.Base = cmp.Or(r.Base, &Base{})
		var start wire.Position
		if r.Base.Snapshot != nil {
			start = r.Base.Snapshot.At
		}
		if n, ok := r.find(start); ok && r.Base.Snapshot != nil {
			r.Entries = slices.Clone(r.Entries[n:])
			r.Locations = r.Locations[n:]
		} else {
			r.Entries, r.Locations = nil, nil
		}
		r.After = start
		r.Commit = min(max(r.Commit, start.Index), r.lastIndex())
		records = append(records, r)
	}
	return records
}
