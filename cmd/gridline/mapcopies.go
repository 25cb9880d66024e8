package main

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A node looks for lost maps seldom, since a bucket charges for each listing. Meanwhile all nodes have their own copies.
// After a change it looks again soon, and then ever less often, since the store may go before the others have made theirs.
const lookForMapsEvery, retryMapsAfter = 5 * time.Minute, 5 * time.Second

// withMaps returns a role that keeps the maps of the view's networks both in its folder and in the store of history.
func withMaps(ctx context.Context, role node.Role, dir string, shared store.Store, log *slog.Logger) node.Role {
	k := &mapKeeper{Role: role, changed: make(chan []string, 1)}
	go k.run(ctx, networkfiles.Copies{Own: store.Folder(dir), Shared: shared}, log)
	return k
}

type mapKeeper struct {
	node.Role
	started  bool
	versions []string
	changed  chan []string // holds only the newest
}

func (k *mapKeeper) ApplyView(now node.Now, v *view.View, u *view.Update) {
	var versions []string
	for _, n := range v.Networks {
		for _, version := range n.Versions {
			versions = append(versions, version.Version)
		}
	}
	slices.Sort(versions)
	if !k.started || !slices.Equal(versions, k.versions) {
		k.started, k.versions = true, versions
		select {
		case <-k.changed:
		default:
		}
		k.changed <- versions
	}
	k.Role.ApplyView(now, v, u)
}

func (k *mapKeeper) run(ctx context.Context, copies networkfiles.Copies, log *slog.Logger) {
	var versions []string
	var due <-chan time.Time
	var pause time.Duration
	for failed := false; ; {
		select {
		case <-ctx.Done():
			return
		case versions = <-k.changed:
			pause = retryMapsAfter
		case <-due:
			pause = min(2*pause, lookForMapsEvery)
		}
		err := copies.Keep(ctx, versions)
		if err != nil && !failed {
			log.Warn("cannot copy the networks' maps between this node's folder and the store of history", "error", err)
		}
		failed, due = err != nil, time.After(pause)
		if failed {
			due = time.After(retryMapsAfter)
		}
	}
}
