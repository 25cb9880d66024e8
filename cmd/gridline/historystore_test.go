package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/control"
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
		v := &view.View{Records: map[string][]byte{control.StoreMarkKey: []byte(control.NewStoreMark)}}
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

// nodeStarter returns a function that starts a node of one cluster with a store, and gives it time to look at that. It needs a synctest bubble.
func nodeStarter(t *testing.T) (start func(location string, swap swapRecord) store.Store, swap swapRecord) {
	root := t.TempDir()
	var mu sync.Mutex
	v := &view.View{Cluster: view.Cluster{ID: "c"}, Records: map[string][]byte{}}
	var roles []node.Role
	swap = func(_ context.Context, key string, old, value []byte) error {
		mu.Lock()
		defer mu.Unlock()
		if string(v.Records[key]) == string(old) {
			v.Records[key] = value
		}
		for _, r := range roles {
			r.ApplyView(node.Now{}, v, v.Snapshot())
		}
		return nil
	}
	start = func(location string, swap swapRecord) store.Store {
		s := must(storeFlag{location}.openStore(must(os.MkdirTemp(root, ""))))
		mu.Lock()
		roles = append(roles, withStore(t.Context(), idleRole{}, s, swap))
		roles[len(roles)-1].ApplyView(node.Now{}, v, v.Snapshot())
		mu.Unlock()
		time.Sleep(3 * time.Second)
		return s
	}
	return start, swap
}

// A cluster of 0.8.0 has no mark unless its store is a folder that may be mounted.
func TestAWrongMachineThatStartsFirstNeitherMarksItsStoreNorWritesThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, swap := nodeStarter(t)
		right, wrong := t.TempDir(), t.TempDir()
		must(0, store.Folder(right).Write(t.Context(), "c/day=2027-01-01/a", nil))
		merger, others := start(right, nil), []store.Store{start(wrong, swap), start(wrong, nil)}
		for _, s := range append(others, merger) {
			if err := s.Write(t.Context(), "c/day=2027-02-01/b", nil); err == nil || !strings.Contains(err.Error(), "c/_begin") {
				t.Errorf("a write before the mark: %v", err)
			}
		}
		for _, s := range []store.Store{start(right, swap), merger} {
			if files, err := s.List(t.Context(), "c/day=2027-01-01"); len(files) != 1 {
				t.Errorf("the right store has %v (%v)", files, err)
			}
		}
		for _, s := range others {
			if _, err := s.List(t.Context(), "c"); err == nil {
				t.Error("the wrong store passes for an empty one")
			}
		}
		if _, err := os.Stat(filepath.Join(wrong, "c")); err == nil {
			t.Error("the wrong store has the cluster's folder")
		}
	})
}

func TestAWrongGatewayDoesNotTakeTheMarkFromAPlainDefaultFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, swap := nodeStarter(t)
		merger := start("", nil)
		must(0, merger.Write(t.Context(), "c/day=2027-01-01/a", nil))
		if _, err := start(t.TempDir(), swap).List(t.Context(), "c"); err == nil {
			t.Error("the wrong store passes for an empty one")
		}
		must(0, merger.Write(t.Context(), "c/day=2027-01-01/b", nil))
	})
}

func TestAnOperatorCanNameAnEmptyStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, swap := nodeStarter(t)
		empty := t.TempDir()
		gateway := start(empty, swap)
		must(0, store.Folder(empty).Write(t.Context(), "c/_begin", nil))
		must(0, gateway.Write(t.Context(), "c/day=2027-01-01/a", nil))
	})
}

func TestAClusterWhoseHistoryIsTakenOverStopsWriting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, swap := nodeStarter(t)
		shared := t.TempDir()
		must(0, store.Folder(shared).Write(t.Context(), "c/day=2027-01-01/a", nil))
		nodes := []store.Store{start(shared, swap), start(shared, nil)}
		must(0, store.Folder(shared).Write(t.Context(), "c/_owner/continued-by-next", nil))
		time.Sleep(3 * time.Second)
		for _, s := range nodes {
			for _, err := range []error{s.Write(t.Context(), "c/day=2027-01-01/b", nil), s.Remove(t.Context(), "c/day=2027-01-01/a")} {
				if err == nil || !strings.Contains(err.Error(), "cluster next has taken over") {
					t.Errorf("a change of the store: %v", err)
				}
			}
		}
	})
}
