package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A writer keeps one group's log, with truncations and compactions, and remembers each state that it has had.
type writer struct {
	t      testing.TB
	folder disk.Folder
	random *rand.Rand
	log    *Log
	term   uint64
	base   wire.Position
	all    []wire.Entry // from index 1
	states [][]wire.Entry
}

func newWriter(t testing.TB, folder disk.Folder, seed uint64) *writer {
	w := &writer{t: t, folder: folder, random: rand.New(rand.NewPCG(seed, 0)), term: 1}
	w.reopen()
	return w
}

func (w *writer) reopen() []Record {
	log, records, err := Open(w.folder, 7, w.random.Uint64())
	if err != nil {
		w.t.Fatal(err)
	}
	w.log = log
	return records
}

func (w *writer) at(index int) wire.Position {
	if index == 0 {
		return wire.Position{}
	}
	return wire.Position{Term: w.all[index-1].Term, Index: uint64(index)}
}

func (w *writer) write() error {
	keep := len(w.all)
	if keep > int(w.base.Index) && w.random.IntN(5) == 0 {
		keep, w.term = keep-1, w.term+1
	}
	entry := wire.Entry{Term: w.term, Data: bytes.Repeat([]byte{byte(1 + w.random.IntN(255))}, 1+w.random.IntN(6000))}
	r := Record{Group: 1, Term: w.term, After: w.at(keep), Entries: []wire.Entry{entry}}
	w.all = append(slices.Clip(w.all[:keep]), entry)
	w.states = append(w.states, w.all)
	if w.log.WantsCheckpoint() {
		w.base = w.at(max(int(w.base.Index), keep-12))
		r.Base = &Base{Snapshot: &wire.Snapshot{At: w.base}}
	}
	return w.log.Append([]Record{r}, len(w.states)%5 == 0)
}

func (w *writer) mustWrite(n int) {
	for range n {
		if err := w.write(); err != nil {
			w.t.Fatal(err)
		}
	}
}

// holds reports whether a record is the log of that state, from some snapshot on.
func holds(r Record, state []wire.Entry) bool {
	return int(r.lastIndex()) == len(state) && slices.EqualFunc(r.Entries, state[r.After.Index:], func(a, b wire.Entry) bool { return reflect.DeepEqual(a, b) })
}

func TestRealFilesKeepTheLog(t *testing.T) {
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	w := newWriter(t, folder, 1)
	w.mustWrite(62)
	if err := w.log.Close(); err != nil {
		t.Fatal(err)
	}
	if !holds(w.reopen()[0], w.all) {
		t.Error("the log changed")
	}
}

func TestPowerLossAtAnyStepKeepsEveryBatchThatWasAppended(t *testing.T) {
	for seed := range uint64(200) {
		d := memdisk.New(seed)
		w := newWriter(t, d, seed)
		w.mustWrite(1 + int(seed%50))
		d.CutAfter(w.random.IntN(8))
		for w.write() == nil {
		}
		d.PowerLoss()
		if r := w.reopen()[0]; !holds(r, w.all) && !holds(r, w.states[len(w.states)-2]) {
			t.Fatalf("seed %d: the log is neither as before the last batch nor as after it", seed)
		}
	}
}

func TestWhatIsReadAfterAFailedSyncIsDurable(t *testing.T) {
	for n := range 12 {
		d := memdisk.New(1)
		w := newWriter(t, d, 1)
		w.mustWrite(30 + n)
		if d.FailSyncs(1); w.write() == nil {
			t.Fatal("the failure was not reported")
		}
		before := w.reopen()
		if d.PowerLoss(); !reflect.DeepEqual(w.reopen(), before) {
			t.Errorf("after %d batches: the log changed", 30+n)
		}
	}
}

func TestADamagedLogIsReadAsOneThatItOnceWas(t *testing.T) {
	for seed := range uint64(200) {
		d := memdisk.New(seed)
		w := newWriter(t, d, seed)
		w.mustWrite(40 + int(seed%5))
		[]func() string{d.FlipBit, d.LoseFile}[seed%2]()
		r := w.reopen()[0]
		if !slices.ContainsFunc(w.states, func(state []wire.Entry) bool { return holds(r, state[:min(len(state), int(r.lastIndex()))]) }) {
			t.Fatalf("seed %d: the log was never like this", seed)
		}
	}
}

func TestFilesAreReused(t *testing.T) {
	d := memdisk.New(1)
	newWriter(t, d, 1).mustWrite(500)
	if names, _ := d.List(); len(names) > 10 {
		t.Errorf("%d files for 100 segments", len(names))
	}
}

func TestAnotherStationsOrVersionsLogIsRefused(t *testing.T) {
	for want, h := range map[string]header{"station 8": {version: version, station: 8}, "version 2": {version: 2, station: 7}} {
		var buf bytes.Buffer
		h.put(&buf)
		d := memdisk.New(1)
		if err := disk.WriteFile(d, "a"+suffix, buf.Bytes()); err != nil {
			t.Fatal(err)
		}
		if _, _, err := Open(d, 7, 1); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want an error about %s", err, want)
		}
	}
}

// FuzzOpen reads its input both as a file and, to get past the checksums, as the records of two batches.
func FuzzOpen(f *testing.F) {
	body, _ := encoding.Marshal([]Record{{Group: 1, Entries: []wire.Entry{{Term: 1}}, Base: &Base{Snapshot: &wire.Snapshot{}}}})
	f.Add(body, body)
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var buf bytes.Buffer
		salt := header{version: version, station: 7}.put(&buf)
		for _, body := range [][]byte{a, b} {
			var records []Record
			if decoding.Unmarshal(body, &records) == nil {
				_ = putBatch(&buf, salt, records)
			}
		}
		d := memdisk.New(1)
		_ = disk.WriteFile(d, "a"+suffix, a)
		_ = disk.WriteFile(d, "b"+suffix, append(buf.Bytes(), b...))
		_, records, _ := Open(d, 7, 1)
		for _, r := range records {
			if r.Base == nil || r.Commit > r.lastIndex() {
				t.Errorf("read %+v", r)
			}
		}
	})
}
