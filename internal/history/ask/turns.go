package ask

import (
	"context"
	"runtime"

	"github.com/gridline/gridline/internal/history/store"
)

// All of a process's scans share these semaphores, and take turns by the hour of one home. So a short question does not wait
// for a long one, their memory does not grow with their number, and some cores are always free for live answers.
var (
	readTurns = make(chan struct{}, 2*readsOfScan)
	coreTurns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*2/3))
)

// readsOfScan is more than the cores, since most of a read from a bucket is waiting. Each may hold 3 MB.
var readsOfScan = min(max(16, 8*runtime.GOMAXPROCS(0)), 64)

// inTurn calls read once there are room and a core for it.
func inTurn(ctx context.Context, read func() error) error {
	for _, turns := range []chan struct{}{readTurns, coreTurns} {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return read()
}

// withoutCore lets others have a read's core while it waits.
func withoutCore(wait func()) {
	<-coreTurns
	defer func() { coreTurns <- struct{}{} }()
	wait()
}

// A yieldingStore gives up the caller's turn at a core while it waits for a read. It may be read only within inTurn.
type yieldingStore struct{ store.Store }

func (s yieldingStore) ReadAt(ctx context.Context, name string, b []byte, offset int64) (err error) {
	withoutCore(func() { err = s.Store.ReadAt(ctx, name, b, offset) })
	return err
}
