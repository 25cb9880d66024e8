package ruler

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/platform/node"
)

// A shelf is a gateway's own disk, which takes pages while the store is away. Its gateway moves them to the store as soon as it can, whether
// or not it still owns the alerts. So any owner finds a page on its own shelf or in the store, unless that gateway is down.

// shelfWait is how long an owner waits for pages that are on another gateway's shelf, once the store could take them.
// Later notifications wait behind them.
const shelfWait = 2 * time.Minute

// A shelver is the state of emptying the shelf.
type shelver struct {
	shelfIsEmpty bool
	unshelving   bool
	unshelveAt   time.Duration
}

// unshelve moves the shelf's pages to the store in the background.
func (r *Ruler) unshelve(now node.Now) {
	if r.Shelf == nil || r.Store == nil || r.seen.cluster == "" || r.shelfIsEmpty || r.unshelving || now.Mono < r.unshelveAt {
		return
	}
	var err error
	folder := path.Join(r.seen.cluster, pageFolder)
	r.unshelving, r.shelfIsEmpty = true, true
	r.env.Background(func() { err = movePages(r.Shelf, r.Store, folder) }, func(now node.Now) {
		r.unshelving, r.shelfIsEmpty, r.unshelveAt = false, r.shelfIsEmpty && err == nil, now.Mono+afterStoreFailure
	})
}

func movePages(from, to store.Store, folder string) error {
	files, err := from.List(context.Background(), folder)
	for _, file := range files {
		if err != nil || strings.HasPrefix(file.Name, store.Unfinished) {
			continue
		}
		err = withStore(func(ctx context.Context) error {
			name, page := path.Join(folder, file.Name), make([]byte, file.Size)
			if err := from.ReadAt(ctx, name, page, 0); errors.Is(err, fs.ErrNotExist) { // It has been delivered meanwhile.
				return nil
			} else if err != nil {
				return err
			}
			if err := to.Write(ctx, name, page); err != nil {
				return err
			}
			return from.Remove(ctx, name)
		})
	}
	return err
}

// looksAgain reports whether a shard's first page, which is not in one place, may yet be found. refusal is why the store takes no pages, if so.
func (r *Ruler) looksAgain(now node.Now, s *shard, from *pageStore, refusal error) bool {
	if from == &r.own {
		s.offShelf = true
		return true
	}
	if !s.pages[0].Shelved {
		return false
	}
	if s.shelvedUntil == 0 || refusal != nil {
		s.shelvedUntil = now.Mono + shelfWait
	}
	if now.Mono >= s.shelvedUntil {
		return false
	}
	s.readAt, s.storeFailure = now.Mono+afterStoreFailure, "alerts wait on the disk of another gateway, which has yet to move them to the store of history"
	if refusal != nil {
		s.storeFailure += ": " + refusal.Error()
	}
	return true
}

// tryWriting returns an error unless a store has room for a large page.
func tryWriting(ctx context.Context, to store.Store, name string) error {
	const largePage = 256 << 10
	if err := to.Write(ctx, name, make([]byte, largePage)); err != nil {
		return err
	}
	return to.Remove(ctx, name)
}
