package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// storeFlag says where the mergers and gateways of a cluster keep its history.
type storeFlag struct {
	HistoryStore string `env:"GRIDLINE_HISTORY_STORE" placeholder:"FOLDER|s3://BUCKET/PREFIX" help:"Where history is kept. All mergers and gateways must share it. By default the folder history beside the nodes' own."`
}

// openStore opens the store of a node with a given folder, which must have been opened.
func (f storeFlag) openStore(dir string) (store.Store, error) {
	note := filepath.Join(dir, "history-store")
	if f.HistoryStore == "" {
		return store.PerhapsMounted(store.Folder(filepath.Join(filepath.Dir(dir), "history")), note), nil
	}
	s, err := store.Open(f.HistoryStore)
	if err != nil {
		return nil, fmt.Errorf("--history-store: %w", err)
	}
	return store.WithNote(s, note), nil
}

// markRecord is the key under which the coordinators keep the cluster's mark of its store.
const markRecord = "store/mark"

// unusedPrefix comes before a mark while its store has nothing of the cluster. The first gateway may have been given the wrong one,
// so the mark then yields to a gateway whose store has.
const unusedPrefix = "unused "

// A swapRecord changes a record at the coordinators, as control.Client.SwapRecord does.
type swapRecord func(ctx context.Context, key string, old, value []byte) error

// withStore returns a role that keeps a store of history in step with the cluster's mark. Only a gateway can change that, so a merger gives no swap.
func withStore(ctx context.Context, role node.Role, s store.Store, swap swapRecord) node.Role {
	marked, ok := s.(store.Marked)
	if !ok {
		return role
	}
	w := &markWatcher{Role: role, marked: marked}
	w.start = sync.OnceFunc(func() { go w.keepVerifying(ctx, swap) })
	return w
}

// A markWatcher gives a store the cluster's mark from each view. A role uses the store only once it has a view.
type markWatcher struct {
	node.Role
	marked store.Marked
	start  func()

	mu              sync.Mutex
	cluster, record string
	used            bool // this node's store has been found to have the cluster's files
}

func (w *markWatcher) ApplyView(now node.Now, v *view.View, u *view.Update) {
	w.update(func() { w.cluster, w.record = v.Cluster.ID, string(v.Records[markRecord]) })
	w.start()
	w.Role.ApplyView(now, v, u)
}

// update makes a change, and tells the store which mark it must have then. It returns the record.
func (w *markWatcher) update(change func()) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	if mark, unused := strings.CutPrefix(w.record, unusedPrefix); unused && w.used {
		w.marked.Claim()
	} else {
		w.marked.Expect(mark)
	}
	return w.record
}

// keepVerifying looks at the store each second, so that an idle node too notices a move, and has seen the marks before the store is emptied.
func (w *markWatcher) keepVerifying(ctx context.Context, swap swapRecord) {
	const longestPause = 60 // rounds between two searches for the cluster's files; a bucket charges for each
	for round := 0; ctx.Err() == nil; round++ {
		if swap == nil {
			_ = w.marked.Verify() // The store's users report it.
		} else {
			w.propose(ctx, swap, round < longestPause || round%longestPause == 0)
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

// propose makes this node's mark the cluster's, if that is due.
func (w *markWatcher) propose(ctx context.Context, swap swapRecord, search bool) {
	var cluster string
	var used bool
	record := w.update(func() { cluster, used = w.cluster, w.used })
	settled := record != "" && !strings.HasPrefix(record, unusedPrefix)
	if !settled && !used && search && cluster != "" {
		entries, _ := w.marked.Peek(ctx, cluster) // If it fails, a later round finds them.
		used = slices.ContainsFunc(entries, func(e store.Entry) bool { return e.Name == store.ArchiveFolder || !strings.HasPrefix(e.Name, "_") })
		w.update(func() { w.used = used })
	}
	_, wanted, err := w.marked.Propose()
	if wanted != "" && !settled && !used {
		wanted = unusedPrefix + wanted
	}
	if err == nil && wanted != record {
		_ = swap(ctx, markRecord, []byte(record), []byte(wanted)) // if it fails, another gateway was first, or the next round tries again
	}
}
