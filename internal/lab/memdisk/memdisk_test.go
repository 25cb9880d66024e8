package memdisk

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/platform/disk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestItBehavesLikeARealFolder(t *testing.T) {
	for name, top := range map[string]disk.Folder{"real": must(disk.OS(t.TempDir())), "memory": New(1)} {
		d := must(top.Sub("sub"))
		f := must(d.Create("a"))
		must(f.WriteAt([]byte("hello"), 2))
		check(t, f.Truncate(6), f.Sync(), d.Rename("a", "b"), f.Close(), disk.WriteFile(d, "c", nil), disk.WriteFile(d, "d", nil), d.Remove("c"))
		if got := must(disk.ReadFile(d, "b")); string(got) != "\x00\x00hell" {
			t.Errorf("%s: read %q", name, got)
		}
		if got := must(d.List()); !slices.Equal(got, []string{"b", "d"}) || len(must(top.List())) > 0 {
			t.Errorf("%s: listed %v", name, got)
		}
		if _, err := d.Open("a"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestPowerLossDropsTearsOrKeepsWhatWasNotSynced(t *testing.T) {
	outcomes, named := map[int]bool{}, map[bool]bool{}
	for seed := range uint64(50) {
		d := New(seed)
		check(t, disk.WriteFile(d, "a", bytes.Repeat([]byte("o"), 3*sector)), must(d.Create("b")).Sync())
		must(must(d.Open("a")).WriteAt(bytes.Repeat([]byte("n"), 2*sector), sector))
		d.PowerLoss()
		got := must(disk.ReadFile(d, "a"))
		if bytes.Count(got[:sector], []byte("o")) != sector {
			t.Fatal("a synced sector changed")
		}
		outcomes[bytes.Count(got, []byte("n"))], named[len(must(d.List())) == 2] = true, true
	}
	if len(outcomes) != 3 || len(named) != 2 {
		t.Errorf("bytes kept: %v; the unsynced name kept: %v", outcomes, named)
	}
}

func TestAFailedSyncLosesItsWritesForGood(t *testing.T) {
	d := New(1)
	check(t, disk.WriteFile(d, "a", []byte("old")))
	f := must(d.Open("a"))
	must(f.WriteAt([]byte("new"), 0))
	d.FailSyncs(1)
	if f.Sync() == nil || f.Sync() != nil || string(must(disk.ReadFile(d, "a"))) != "new" {
		t.Fatal("want one failure, and the write still readable")
	}
	d.PowerLoss()
	if string(must(disk.ReadFile(d, "a"))) != "old" {
		t.Error("the write survived")
	}
}

func TestWriteFileIsAllOrNothing(t *testing.T) {
	for seed := range uint64(60) {
		d := New(seed)
		check(t, disk.WriteFile(d, "a", []byte("old")))
		d.CutAfter(int(seed % 6))
		err := disk.WriteFile(d, "a", []byte("new"))
		d.PowerLoss()
		if got := string(must(disk.ReadFile(d, "a"))); got != "new" && (got != "old" || err == nil) {
			t.Errorf("seed %d: read %q after %v", seed, got, err)
		}
	}
}

func TestAFullDiskAllowsOnlyOverwriting(t *testing.T) {
	d := New(1)
	check(t, disk.WriteFile(d, "a", []byte("old")))
	d.SetFull(true)
	if n, err := must(d.Open("a")).WriteAt([]byte("longer"), 0); n != 3 || !errors.Is(err, disk.ErrFull) {
		t.Errorf("wrote %d: %v", n, err)
	}
}
