package oldlog

import (
	"cmp"
	"os"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

// The stored log has two readings, lends slots of cell 0, adopts some of another cell, and seals two seconds. The snapshot is of its end.
func TestAStoredLogAndItsSnapshotGiveTheSameTransfers(t *testing.T) {
	folder := memdisk.New(1)
	must(0, disk.WriteFile(folder, "1.wal", must(os.ReadFile("testdata/log.2"))))
	if _, err := readWAL(folder, []string{"1.wal"}, 4); err == nil {
		t.Error("another station's log is read")
	}
	c := must(readWAL(folder, []string{"1.wal"}, 0))[0]
	c.Format1 = false // No station wrote it, so it lists no runs.
	readings := 0
	fromLog := must(replay(c, c.last().Index, town, first, ownership.Forever, func(b []byte) {
		for _, share := range must(frame.Decode(b)).Shares {
			readings += len(share.Speeds)
		}
	}))
	c.Entries, c.Base.Snapshot.Ledger = nil, must(os.ReadFile("testdata/snapshot.2"))
	for _, l := range []*ledger{fromLog, must(replay(c, 0, town, first, ownership.Forever, nil))} {
		owned := []reading.Slots{l.owned(0, first+1), l.owned(town.Grid.At(town.Grid.Cols-1, 0), first+1)}
		if readings != 2 || l.sealed != first+1 || !slices.Equal(owned, []reading.Slots{^reading.Slots(0xf0), 3}) || !slices.Equal(l.borrowers(), []city.StationID{1}) {
			t.Errorf("%d readings, sealed through %d, with the slots %x", readings, l.sealed-first, owned)
		}
	}
}

func TestFormat1LentSlotsASecondSooner(t *testing.T) {
	lend := append([]byte{kindRelease}, must(cbor.Marshal(map[string]any{"To": party{Group: 1}, "Parts": [][]any{{0, reading.AllSlots}}}))...)
	for format1, want := range map[bool]reading.Second{true: first, false: first + 1} {
		c := &logCopy{record: record{Base: &base{Snapshot: &snapshot{}}, Entries: []entry{{Data: lend}}}, Format1: format1}
		if got := must(replay(c, 1, town, first, ownership.Forever, nil)).transfers[0][0].From; got != want {
			t.Errorf("format 1 is %v: they are lent from second %d", format1, got-first)
		}
	}
}

func TestVotersAreAllThatMayHaveHelpedToCommit(t *testing.T) {
	const promote, remove, nothing, addLearner = 0, 1, 2, 3
	r := record{Base: &base{Snapshot: &snapshot{}}}
	r.Base.Snapshot.Members.Voters = []city.StationID{0, 1, 2}
	for _, change := range [][2]byte{{addLearner, 7}, {promote, 7}, {remove, 1}, {nothing, 0}} {
		r.Entries = append(r.Entries, entry{Change: true, Data: []byte{2 << 3, change[0], 3 << 3, change[1] + 1}})
	}
	for _, c := range []struct {
		entries, commit int
		want            []city.StationID
	}{{1, 1, []city.StationID{0, 1, 2}}, {2, 1, []city.StationID{0, 1, 2, 7}}, {4, 3, []city.StationID{0, 1, 2, 7}}, {4, 4, []city.StationID{0, 2, 7}}} {
		part := record{Base: r.Base, Entries: r.Entries[:c.entries], Commit: uint64(c.commit)}
		if got := slices.SortedFunc(slices.Values(part.voters()), cmp.Compare); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func FuzzAnySnapshotIsReadOrRefused(f *testing.F) {
	f.Add(must(os.ReadFile("testdata/snapshot.2")))
	f.Fuzz(func(_ *testing.T, stored []byte) {
		c := &logCopy{record: record{Base: &base{Snapshot: &snapshot{Ledger: stored}}}}
		if l, err := replay(c, 0, town, first, ownership.Forever, nil); err == nil {
			l.owned(0, first+1)
			l.borrowers()
		}
	})
}
