package main

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/control"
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

// A swapRecord changes a record at the coordinators, as control.Client.SwapRecord does.
type swapRecord func(ctx context.Context, key string, old, value []byte) error

// withStore returns a role that keeps a store of history in step with the cluster's mark. Only a gateway can change that, so a merger gives no swap.
func withStore(ctx context.Context, role node.Role, s store.Store, swap swapRecord) node.Role {
	marked, ok := s.(store.Marked)
	if !ok {
		return role
	}
	w := &storeWatcher{Role: role, store: s, marked: marked}
	w.start = sync.OnceFunc(func() {
		marked.Demand(fmt.Errorf("the cluster has not marked its store yet. A gateway does that once its store has the cluster's folder: "+
			"check --history-store, or to begin a new history there, make the empty file %s/_begin in it", w.seen().ID))
		go w.keepVerifying(ctx, swap)
		go w.keepOwning(ctx, swap != nil)
	})
	return w
}

// A storeWatcher gives a store the cluster's mark from each view, and shuts it once another cluster owns the history. A role uses the store only once it has a view.
type storeWatcher struct {
	node.Role
	store  store.Store
	marked store.Marked
	start  func()
	state  atomic.Pointer[storeState]
}

// A storeState is what a view says of the store.
type storeState struct {
	view.Cluster
	record string // of the mark
}

func (w *storeWatcher) seen() *storeState { return w.state.Load() }

func (w *storeWatcher) ApplyView(now node.Now, v *view.View, u *view.Update) {
	record := string(v.Records[control.StoreMarkKey])
	if was := w.seen(); was == nil || was.record != record || u.Cluster != nil {
		w.state.Store(&storeState{v.Cluster, record})
		if record == control.NewStoreMark {
			record = ""
		}
		w.marked.Expect(storeMarkIn(record))
	}
	w.start()
	w.Role.ApplyView(now, v, u)
}

// keepVerifying looks at the store each second, so that an idle node too notices a move, and has seen the marks before the store is emptied.
func (w *storeWatcher) keepVerifying(ctx context.Context, swap swapRecord) {
	for {
		if swap == nil {
			_ = w.marked.Verify() // The store's users report it.
		} else {
			w.propose(ctx, swap)
		}
		if !load.SleepUntil(ctx, time.Now().Add(time.Second)) {
			return
		}
	}
}

// propose makes this node's mark the cluster's, if that is due. A cluster that has run without one has its files somewhere, so a store without them is not its own.
func (w *storeWatcher) propose(ctx context.Context, swap swapRecord) {
	seen := w.seen()
	_, wanted, err := w.marked.Propose()
	if err != nil || wanted == seen.record {
		return
	}
	if seen.record == "" {
		if entries, _ := w.marked.Peek(ctx, seen.ID); len(entries) == 0 { // If that has failed, a later round finds them.
			return
		}
	}
	_ = swap(ctx, control.StoreMarkKey, []byte(seen.record), []byte(wanted)) // if it fails, another gateway was first, or the next round tries again
}

// keepOwning looks for a cluster that has taken over the history. A gateway also tells such clusters that this one runs. Whatever fails is tried again.
func (w *storeWatcher) keepOwning(ctx context.Context, isGateway bool) {
	const describeEvery = 5 * time.Minute
	var describedAt time.Time
	for {
		cluster := &w.seen().Cluster
		switch successor, err := succession.Successor(ctx, w.marked.Peek, cluster.ID); {
		case err != nil:
		case successor != "":
			w.marked.Shut(succession.ErrHandedOver(successor))
		default:
			w.marked.Shut(nil)
			if isGateway && time.Since(describedAt) > describeEvery && succession.Describe(ctx, w.store, cluster) == nil {
				describedAt = time.Now()
			}
			if !describedAt.IsZero() { // The next cluster takes a renewal to mean that the description is there.
				_ = succession.Renew(ctx, w.store, cluster.ID)
			}
		}
		if !load.SleepUntil(ctx, time.Now().Add(succession.RenewEvery(w.store))) {
			return
		}
	}
}
