package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/gridline/gridline/internal/history/store"
)

// openedStore returns the store of a node whose folder is in root, once the node has looked at it.
func openedStore(t *testing.T, root, location string) (s store.Store) {
	dir := filepath.Join(root, "node")
	must(0, os.Mkdir(dir, 0o755))
	synctest.Test(t, func(*testing.T) { s = must(storeFlag{location}.openStore(dir)) }) // which waits for its goroutines
	must(0, s.Write(t.Context(), "c/a", nil))
	return s
}

func TestTheDiskOfAnyFolderOfHistoryCanBeWatched(t *testing.T) {
	for _, location := range []string{"", t.TempDir()} {
		if _, ok := openedStore(t, t.TempDir(), location).(interface{ NearlyFull() bool }); !ok {
			t.Errorf("tokens can fill the disk of --history-store %q", location)
		}
	}
}

func TestTheDefaultFolderOfHistoryFailsWithoutTheMountThatItLinksTo(t *testing.T) {
	root, point := t.TempDir(), filepath.Join(t.TempDir(), "mount")
	must(0, errors.Join(os.Mkdir(point, 0o755), os.Symlink(point, filepath.Join(root, "history"))))
	s := openedStore(t, root, "")
	must(0, errors.Join(os.Rename(point, point+".away"), os.Mkdir(point, 0o755)))
	if s.Write(t.Context(), "c/b", nil) == nil {
		t.Error("a file went to the bare mount point")
	}
}

func TestAPlainDefaultFolderOfHistoryMayBeRemoved(t *testing.T) {
	root := t.TempDir()
	s := openedStore(t, root, "")
	must(0, os.RemoveAll(filepath.Join(root, "history")))
	must(0, s.Write(t.Context(), "c/b", nil))
}
