package node

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	viewFileName = "view"

	// The least time between two writes. Hundreds of stations may share a disk, and their views hold no queries.
	saveGap        = 200 * time.Millisecond
	stationSaveGap = 2 * time.Second
	// saveRetry is the wait after a write has failed. The node goes on, since it needs the file only at its next start.
	saveRetry = 10 * time.Second
	// The file is written afresh when its updates take this much more room than its snapshot.
	updateAllowance = 256 << 10
)

// A viewFile keeps a node's view on its disk: a snapshot, and then the updates since. So a write costs what has changed,
// however large the view is. A damaged file yields an earlier view, or none.
type viewFile struct {
	env    Env
	folder disk.Folder
	log    *slog.Logger
	gap    time.Duration

	unsaved      []*view.Update
	skipped      int64 // the revision after which updates were left out because they had no rows, or 0
	size         int64 // 0 unless the file is known to be whole
	snapshotSize int64
	written      int64 // the revision of the last write that succeeded
	busy         bool
	nextWrite    time.Duration
}

// load reads the file in the background, and yields it as one snapshot, or nil.
func (f *viewFile) load(then func(*view.Update)) {
	var snapshot *view.Update
	f.busy = true
	f.env.Background(func() { snapshot = readView(f.folder) }, func(Now) {
		f.busy = false
		then(snapshot)
	})
}

func readView(folder disk.Folder) *view.Update {
	text, _ := disk.ReadFile(folder, viewFileName)
	var v view.View
	var cluster *view.Cluster
	for m := range records(text) {
		saved, ok := m.(*wire.ViewUpdate)
		if !ok || saved.Update == nil || saved.Update.Since > v.Revision {
			break
		}
		if saved.Update.Cluster != nil {
			cluster = saved.Update.Cluster
			saved.Update.Cluster = nil // building the city is slow, and usually not needed
		}
		v.Apply(saved.Update)
	}
	if cluster == nil {
		return nil
	}
	snapshot := v.Snapshot()
	snapshot.Cluster = cluster
	return snapshot
}

// add notes an update that the view has been changed by.
func (f *viewFile) add(u *view.Update) {
	if u.Empty() && f.size > 0 {
		f.skipped = cmp.Or(f.skipped, u.Since)
		return
	}
	if f.skipped != 0 {
		joined := *u
		joined.Since = min(u.Since, f.skipped)
		u = &joined
		f.skipped = 0
	}
	if u.Since == 0 {
		f.size = 0
	}
	if f.size == 0 && !f.busy {
		f.unsaved = f.unsaved[:0] // a snapshot is due, which will cover them
	}
	f.unsaved = append(f.unsaved, u)
}

// advance starts a write if one is due, and returns when it should be called again.
func (f *viewFile) advance(now Now, v *view.View) (wake time.Duration) {
	if f.busy || len(f.unsaved) == 0 {
		return never
	}
	if now.Mono < f.nextWrite {
		return f.nextWrite
	}
	updates, offset, revision := f.unsaved, f.size, v.Revision
	f.unsaved = nil
	if offset == 0 || offset > 2*f.snapshotSize+updateAllowance {
		updates = []*view.Update{v.Snapshot().Clone()}
		offset = 0
	}
	var written int64
	var err error
	f.busy = true
	f.env.Background(func() { written, err = writeUpdates(f.folder, offset, updates) }, func(now Now) {
		f.busy = false
		f.nextWrite = now.Mono + f.gap
		f.size = offset + written
		if offset == 0 {
			f.snapshotSize = written
		}
		if err != nil {
			f.log.Warn("cannot save the view", "error", err)
			f.nextWrite = now.Mono + saveRetry
			f.add(&view.Update{})
		} else {
			f.written = revision
		}
	})
	return never
}

// synced returns the newest revision of a view whose rows would outlast a power cut. A node without a file cannot start from an older one.
func (f *viewFile) synced(v *view.View) int64 {
	if f != nil && (f.busy || len(f.unsaved) > 0 || f.size == 0) {
		return f.written
	}
	return v.Revision
}

// writeUpdates appends to the file, or with offset 0 replaces it.
func writeUpdates(folder disk.Folder, offset int64, updates []*view.Update) (written int64, _ error) {
	var text []byte
	for _, u := range updates {
		text = appendRecord(text, &wire.ViewUpdate{Update: u})
	}
	if offset == 0 {
		return int64(len(text)), disk.WriteFile(folder, viewFileName, text)
	}
	file, err := folder.Open(viewFileName)
	if err != nil {
		return 0, err
	}
	if _, err = file.WriteAt(text, offset); err == nil {
		err = file.Sync()
	}
	return int64(len(text)), errors.Join(err, file.Close())
}
