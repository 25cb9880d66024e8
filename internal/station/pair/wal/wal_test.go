package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

// contents are a log's, in the plainest form: each state under second 0, and each second's entries joined.
type contents map[key]string

type key struct {
	id     epoch.ID
	second reading.Second
}

func (c contents) after(changes []Change) contents {
	c = maps.Clone(c)
	for _, ch := range changes {
		maps.DeleteFunc(c, func(k key, _ string) bool {
			return k.id == ch.ID && (ch.State == nil || k.second <= ch.CutThrough || ch.DropFrom != 0 && k.second >= ch.DropFrom)
		})
		for _, e := range ch.Entries {
			c[key{ch.ID, e.Second}] += string(e.Data) + ";"
		}
		if ch.State != nil {
			c[key{id: ch.ID}] = string(ch.State)
		}
	}
	return c
}

func open(t *testing.T, d disk.Folder, run uint64) (*Log, contents, bool) {
	t.Helper()
	l, found, err := Open(d, 7, run)
	if err != nil {
		t.Fatal(err)
	}
	c := contents{}
	for _, kept := range found.Logs {
		c[key{id: kept.ID}] = string(kept.State)
		for _, s := range kept.Seconds {
			entries, err := l.Read(kept.ID, s, s)
			if err != nil {
				t.Fatal(err)
			}
			c[key{kept.ID, s}] = string(bytes.Join(entries[0], []byte(";"))) + ";"
		}
	}
	return l, c, found.Damaged
}

// step is one round of a busy epoch, beside one that stays in doubt and is never cut.
func step(rng *rand.Rand, n int) []Change {
	s := reading.Second(100 + n/2)
	c := Change{ID: epoch.ID{Group: 1, Number: 2}, CutThrough: s - 10, State: fmt.Append(nil, "state ", n)}
	if rng.IntN(10) == 0 {
		c.DropFrom = s
	}
	for i := range 1 + rng.IntN(3) {
		c.Entries = append(c.Entries, Entry{s + reading.Second(rng.IntN(2)), fmt.Append(nil, "<vehicle ", n, ">", i, strings.Repeat("x", rng.IntN(5000)))})
	}
	if n < 3 {
		return []Change{c, {ID: epoch.ID{Group: 1, Number: 1}, State: []byte("in doubt"), Entries: []Entry{{50, []byte("tail")}}}}
	}
	return []Change{c}
}

func TestAPowerCutLosesAtMostTheBatchThatWasBeingWritten(t *testing.T) {
	for seed := range long.Choose[uint64](20, 500) {
		rng, d := rand.New(rand.NewPCG(seed, 0)), memdisk.New(seed)
		l, want, _ := open(t, d, 1)
		for n := range 150 {
			changes, roll, cut := step(rng, n), rng.IntN(5) == 0, rng.IntN(15) == 0
			if cut {
				d.CutAfter(rng.IntN(5))
			} else if rng.IntN(15) == 0 {
				d.FailSyncs(1)
			}
			err := l.Append(changes, roll)
			if !cut && err != nil {
				if err = l.Append(changes, roll); err != nil {
					t.Fatal(err)
				}
			}
			before := want
			want = want.after(changes)
			if !cut {
				continue
			}
			d.PowerLoss()
			var got contents
			var damaged bool
			l, got, damaged = open(t, d, uint64(n+2))
			if damaged || !maps.Equal(got, want) && (err == nil || !maps.Equal(got, before)) {
				t.Fatalf("seed %d, step %d: damaged is %v, and the log has %d parts for %d", seed, n, damaged, len(got), len(want))
			}
			want = got
		}
	}
}

func TestDamageIsReportedOrLeavesAnEarlierLog(t *testing.T) {
	reported := 0
	for seed := range long.Choose[uint64](100, 2000) {
		rng, d := rand.New(rand.NewPCG(seed, 0)), memdisk.New(seed)
		l, want, _ := open(t, d, 1)
		earlier := []contents{want}
		for n := range 5 + rng.IntN(40) {
			changes := step(rng, n)
			if err := l.Append(changes, n%4 == 0); err != nil {
				t.Fatal(err)
			}
			want = want.after(changes)
			earlier = append(earlier, want)
		}
		[]func() string{d.FlipBit, d.LoseFile}[seed%2]()
		l, got, damaged := open(t, d, 2)
		if !damaged {
			if !slices.ContainsFunc(earlier, func(c contents) bool { return maps.Equal(c, got) }) {
				t.Fatalf("seed %d: the log is one that never was", seed)
			}
			continue
		}
		reported++
		if err := l.Rewrite(nil); err != nil {
			t.Fatal(err)
		}
		if _, again, damaged := open(t, d, 3); damaged || !maps.Equal(again, got) {
			t.Fatalf("seed %d: the rewritten log differs, or is still damaged", seed)
		}
	}
	if reported == 0 {
		t.Error("no damage was reported")
	}
}

func onDisk(d *memdisk.Disk, text string) bool {
	for _, files := range d.Snapshot() {
		for _, data := range files {
			if bytes.Contains(data, []byte(text)) {
				return true
			}
		}
	}
	return false
}

func TestEntriesLeaveTheDiskAlthoughAnotherEpochIsInDoubt(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(1, 0)), memdisk.New(1)
	l, _, _ := open(t, d, 1)
	const perRoll, kept = 10, 22
	for n := range 300 {
		if err := l.Append(step(rng, n), n%perRoll == 0); err != nil {
			t.Fatal(err)
		}
		if old := n - kept - (RollsToErase+2)*perRoll; old >= 0 && onDisk(d, fmt.Sprint("<vehicle ", old, ">")) {
			t.Fatalf("step %d is still on disk at step %d", old, n)
		}
	}
	got, err := l.Read(epoch.ID{Group: 1, Number: 1}, 49, 50)
	if want := [][][]byte{nil, slices.Repeat([][]byte{[]byte("tail")}, 3)}; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the epoch in doubt has %q, %v", got, err)
	}
	if err := l.Append([]Change{{ID: epoch.ID{Group: 1, Number: 2}}}, false); err != nil {
		t.Fatal(err)
	}
	for range RollsToErase {
		if err := l.Append(nil, true); err != nil {
			t.Fatal(err)
		}
	}
	if onDisk(d, "vehicle") {
		t.Error("a dropped log is still on disk")
	}
}

func TestADamagedEntryIsNotReadBack(t *testing.T) {
	d, id := memdisk.New(1), epoch.ID{Group: 1, Number: 1}
	l, _, _ := open(t, d, 1)
	if err := l.Append([]Change{{ID: id, State: []byte("s"), Entries: []Entry{{5, bytes.Repeat([]byte("x"), 1<<20)}}}}, false); err != nil {
		t.Fatal(err)
	}
	d.FlipBit()
	if _, err := l.Read(id, 5, 5); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestOtherFilesAreLeftAlone(t *testing.T) {
	d := memdisk.New(1)
	if err := disk.WriteFile(d, "station.log", []byte("an operator's")); err != nil {
		t.Fatal(err)
	}
	open(t, d, 1)
	if !onDisk(d, "an operator's") {
		t.Error("the file is gone")
	}
}

func TestAnotherStationsLogIsRefused(t *testing.T) {
	d := memdisk.New(1)
	l, _, _ := open(t, d, 1)
	if err := l.Append(nil, false); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(d, 8, 2); err == nil || !strings.Contains(err.Error(), "belongs to station 7") {
		t.Errorf("got %v", err)
	}
}

// appendSteps returns what a new log holds after some steps.
func appendSteps(t *testing.T, d disk.Folder, steps int) (*Log, contents) {
	rng := rand.New(rand.NewPCG(1, 0))
	l, want, _ := open(t, d, 1)
	for n := range steps {
		changes := step(rng, n)
		if err := l.Append(changes, n%5 == 0); err != nil {
			t.Fatal(err)
		}
		want = want.after(changes)
	}
	return l, want
}

func TestRealFilesKeepTheLog(t *testing.T) {
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	l, want := appendSteps(t, folder, 62)
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	if _, got, damaged := open(t, folder, 2); damaged || !maps.Equal(got, want) {
		t.Error("the log changed")
	}
}

func TestWhatIsReadAfterAFailedSyncIsDurable(t *testing.T) {
	for n := 30; n < 42; n++ {
		d := memdisk.New(1)
		l, _ := appendSteps(t, d, n)
		d.FailSyncs(1)
		if l.Append(step(rand.New(rand.NewPCG(2, 0)), n), false) == nil {
			t.Fatal("the failure was not reported")
		}
		_, before, _ := open(t, d, 2)
		d.PowerLoss()
		if _, after, _ := open(t, d, 3); !maps.Equal(before, after) {
			t.Errorf("after %d batches, the log changed", n)
		}
	}
}

func TestFilesDoNotPileUp(t *testing.T) {
	d := memdisk.New(1)
	appendSteps(t, d, 500)
	if names, _ := d.List(); len(names) > 10 {
		t.Errorf("%d files for 100 segments", len(names))
	}
}

func FuzzAnyFileIsReadOrRefused(f *testing.F) {
	d := memdisk.New(1)
	l, _, _ := Open(d, 7, 1)
	_ = l.Append([]Change{{State: []byte("s"), Entries: []Entry{{5, []byte("x")}}}}, false)
	names, _ := d.List()
	text, _ := disk.ReadFile(d, names[0])
	f.Add(append(bytes.TrimRight(text, "\x00"), make([]byte, 16)...))
	f.Fuzz(func(_ *testing.T, text []byte) {
		d := memdisk.New(1)
		_ = disk.WriteFile(d, names[0], text)
		_, _, _ = Open(d, 7, 2)
	})
}

func FuzzAnyRecordsWithAValidChecksumAreReadOrRefused(f *testing.F) {
	d := memdisk.New(1)
	l, _, _ := Open(d, 7, 1)
	change := Change{State: []byte("s"), Entries: []Entry{{5, []byte("x")}}}
	_ = l.Append([]Change{change}, false)
	names, _ := d.List()
	text, _ := disk.ReadFile(d, names[0])
	_, salt, _ := parseHeader(text)
	sample := appendRecord(nil, &change, func(reading.Second) uint32 { return 0 })
	start := bytes.Index(text, sample)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, records []byte) {
		file := sealBatch(slices.Concat(text[:start], records), start-prefixSize, salt)
		if bytes.Equal(records, sample) && !bytes.HasPrefix(text, file) {
			t.Fatal("the file is not as a log writes it")
		}
		d := memdisk.New(1)
		_ = disk.WriteFile(d, names[0], file)
		if l, _, err := Open(d, 7, 2); err == nil {
			_ = l.Append([]Change{change}, false)
		}
	})
}
