package main

import (
	"context"
	"fmt"
	"path/filepath"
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
func (f storeFlag) openStore(dir string) (s store.Store, err error) {
	asMount := store.Mounted
	if f.HistoryStore == "" {
		s, asMount = store.Folder(filepath.Join(filepath.Dir(dir), "history")), store.PerhapsMounted
	} else if s, err = store.Open(f.HistoryStore); err != nil {
		return nil, fmt.Errorf("--history-store: %w", err)
	}
	if folder, ok := s.(store.Folder); ok {
		return asMount(folder, filepath.Join(dir, "history-store")), nil
	}
	return s, nil
}

// markRecord is the key under which the coordinators keep the cluster's mark of its store.
const markRecord = "store/mark"

// A swapRecord changes a record at the coordinators, as control.Client.SwapRecord does.
type swapRecord func(ctx context.Context, key string, old, value []byte) error

// withStore returns a role that keeps a store of history in step with the cluster's mark. Only a gateway can change that, so a merger gives no swap.
func withStore(ctx context.Context, role node.Role, s store.Store, swap swapRecord) node.Role {
	marked, ok := s.(store.Marked)
	if !ok {
		return role
	}
	return &markWatcher{Role: role, marked: marked, start: sync.OnceFunc(func() { go keepVerifying(ctx, marked, swap) })}
}

// A markWatcher gives a store the cluster's mark from each view. A role uses the store only once it has a view.
type markWatcher struct {
	node.Role
	marked store.Marked
	start  func()
}

func (w *markWatcher) ApplyView(now node.Now, v *view.View, u *view.Update) {
	w.marked.Expect(string(v.Records[markRecord]))
	w.start()
	w.Role.ApplyView(now, v, u)
}

// keepVerifying looks at the store each second, so that an idle node too notices a move, and has seen the marks before the store is emptied.
func keepVerifying(ctx context.Context, marked store.Marked, swap swapRecord) {
	for ctx.Err() == nil {
		if current, wanted, err := marked.Propose(); err == nil && wanted != current && swap != nil {
			_ = swap(ctx, markRecord, []byte(current), []byte(wanted)) // if it fails, another gateway was first, or the next round tries again
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}
