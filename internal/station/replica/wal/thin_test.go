package wal

import (
	"bytes"
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Group 1 stalls after three batches, and group 2 goes on and keeps its last four entries. A segment has two batches.
const stalledEntries = 3

func entryOf(group, index int) wire.Entry {
	return wire.Entry{Term: 1, Data: bytes.Repeat([]byte{0xee, byte(group), byte(index)}, 2000*group)}
}

func appendBesideStalled(l *Log, index int) error {
	at := func(index int) wire.Position { return wire.Position{Term: uint64(min(index, 1)), Index: uint64(index)} }
	stalled := Record{Group: 1, After: at(min(index-1, stalledEntries))}
	if index <= stalledEntries {
		stalled.Entries = []wire.Entry{entryOf(1, index)}
	}
	working := Record{Group: 2, After: at(index - 1), Entries: []wire.Entry{entryOf(2, index)}}
	if l.WantsCheckpoint() {
		stalled.Base = &Base{Snapshot: &wire.Snapshot{}}
		working.Base = &Base{Snapshot: &wire.Snapshot{At: at(max(0, index-4))}}
	}
	return l.Append([]Record{working, stalled}, index%2 == 0)
}

func openOrFail(t *testing.T, d disk.Folder, run uint64) (*Log, []Record) {
	l, records, err := Open(d, 7, run)
	if err != nil {
		t.Fatal(err)
	}
	return l, records
}

func TestAGroupThatKeepsItsEntriesKeepsNoneOfAnothers(t *testing.T) {
	d := memdisk.New(1)
	l, _ := openOrFail(t, d, 1)
	var locations []Location
	for index := 1; index <= 30; index++ {
		if err := appendBesideStalled(l, index); err != nil {
			t.Fatal(err)
		}
		locations = append(locations, l.Last())
	}
	names, _ := d.List()
	for index := 1; index <= stalledEntries; index++ {
		for _, name := range names {
			if text, _ := disk.ReadFile(d, name); bytes.Contains(text, entryOf(2, index).Data[:30]) {
				t.Errorf("%s still has entry %d of the group that works", name, index)
			}
		}
		if records, err := l.Read(locations[index-1]); err != nil || !bytes.Equal(records[len(records)-1].Entries[0].Data, entryOf(1, index).Data) {
			t.Errorf("entry %d of the stalled group is no longer at its location: %v", index, err)
		}
	}
}

func TestPowerLossWhileASegmentIsThinnedLosesNothing(t *testing.T) {
	for steps := range 120 {
		d := memdisk.New(uint64(steps))
		l, _ := openOrFail(t, d, 1)
		saved := 0
		for ; appendBesideStalled(l, saved+1) == nil; saved++ {
			if saved == 10 {
				d.CutAfter(steps)
			}
		}
		d.PowerLoss()
		_, records := openOrFail(t, d, 2)
		if len(records) != 2 || len(records[0].Entries) != stalledEntries || int(records[1].lastIndex()) < saved {
			t.Fatalf("after %d steps and %d batches, a log is short", steps, saved)
		}
		for _, r := range records {
			for i, e := range r.Entries {
				if !bytes.Equal(e.Data, entryOf(int(r.Group), int(r.After.Index)+i+1).Data) {
					t.Fatalf("after %d steps, an entry of group %d has changed", steps, r.Group)
				}
			}
		}
	}
}
