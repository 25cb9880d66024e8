package wal

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/platform/disk"
)

// A group without a majority keeps its entries for as long as that lasts, and so keeps their segments. But those also hold other
// groups' entries, which name vehicles and must go in time. So such a segment is written again without them. To each of those
// groups that is the same as if the segment had been released.

const (
	// thinAfter is more checkpoints than lie between the compactions of groups that work, so only a fault costs any writes.
	thinAfter = 5
	// unfinished ends the name of a file that disk.WriteFile was writing at a crash.
	unfinished = ".new"
)

// thinOverdue thins one segment at most, since a batch waits for it.
func (l *Log) thinOverdue(checkpoint []Record) error {
	var due *segment
	for _, s := range l.ended {
		if len(s.neededAfter(checkpoint)) == len(s.lastIndex) {
			continue
		}
		if s.overdue++; s.overdue > thinAfter && due == nil {
			due = s
		}
	}
	if due == nil {
		return nil
	}
	err := l.thin(due, due.neededAfter(checkpoint))
	if errors.Is(err, disk.ErrFull) { // The log itself may still fit in the files that it has.
		_ = l.folder.Remove(due.name + unfinished)
		return l.folder.Sync()
	}
	return err
}

// thin keeps only some logs' records in a segment. Every batch stays at its Location, and empty batches fill the pages that it gives up.
func (l *Log) thin(s *segment, keep []copyID) error {
	old, err := disk.ReadFile(l.folder, s.name)
	_, salt, ok := parseHeader(old)
	if err != nil || !ok {
		s.overdue = 0 // so that the others have their turn; damage is found by whoever needs the entries
		return nil
	}
	thinned := bytes.NewBuffer(slices.Clone(old[:headerSize]))
	for {
		start := thinned.Len()
		records, n, ok := parseBatch(old[min(start, len(old)):], salt)
		if !ok {
			break
		}
		records = slices.DeleteFunc(records, func(r Record) bool { return len(r.Runs) == 0 && !slices.Contains(keep, copyID{r.Group, r.Epoch}) })
		for ; thinned.Len() < start+n; records = nil {
			if err := putBatch(thinned, salt, records); err != nil {
				return err
			}
		}
	}
	if err := disk.WriteFile(l.folder, s.name, thinned.Bytes()); err != nil {
		return err
	}
	s.size, s.used, s.staleBytes, s.overdue = int64(thinned.Len()), int64(thinned.Len()), 0, 0
	maps.DeleteFunc(s.lastIndex, func(id copyID, _ uint64) bool { return !slices.Contains(keep, id) })
	return nil
}
