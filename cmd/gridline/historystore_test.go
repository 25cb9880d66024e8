package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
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

type idleRole struct{ node.Role }

func (idleRole) ApplyView(node.Now, *view.View, *view.Update) {}

func TestANewMergerWithoutTheMountIsHeldBackByTheMarkThatAGatewayRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		point := filepath.Join(t.TempDir(), "mount")
		v := &view.View{Records: map[string][]byte{}}
		start := func(swap swapRecord) store.Store {
			s := must(storeFlag{point}.openStore(t.TempDir()))
			withStore(t.Context(), idleRole{}, s, swap).ApplyView(node.Now{}, v, v.Snapshot())
			synctest.Wait()
			return s
		}
		start(func(_ context.Context, key string, _, value []byte) error { v.Records[key] = value; return nil })
		must(0, errors.Join(os.Rename(point, point+".away"), os.Mkdir(point, 0o755)))
		merger := start(nil)
		if merger.Write(t.Context(), "c/a", nil) == nil {
			t.Error("a file went to the bare mount point")
		}
		must(0, errors.Join(os.Remove(point), os.Rename(point+".away", point), merger.Write(t.Context(), "c/a", nil)))
	})
}
