// Package succession lets a new cluster continue the history of an earlier one in the same store, without copying it.
//
// A bucket cannot refuse a late write, so no two clusters ever write to one folder. Each writes to its own, and its gateways
// read through to the earlier ones (folders.go). An earlier folder counts only up to the second at which it was handed over.
// So whatever its cluster still writes is either true or ignored, be it paused, cut off, or of a release that knows no owners.
//
// Only the newest cluster compacts, expires and removes those files. The others stop once they see its claim (owner.go).
//
// The package uses these words:
//
//   - The owner of a history is the newest cluster that continues it. A cluster's successor is the one that has taken over from it.
//   - A claim is the file by which the successor says so, in the earlier cluster's folder.
//   - The move is the new cluster's first seconds, during which senders may still have been sending to the old one. Answers for those
//     seconds are incomplete.
package succession

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// ownFolders are not read through to earlier clusters, because they record what one cluster has done, or are numbered by it. All other
// folders are.
var ownFolders = []string{ownerFolder, store.AuditFolder, "_masked", "_backfills", "_alerts", "_outbox", "_unmended", "_idle"}

// overlapFolder has 0.9.0's notes on the archive.
const overlapFolder = "_overlap"

// Through returns a store in which a cluster's folder also has the files of the earlier ones. New files go to its own.
func Through(s store.Store, c *view.Cluster) store.Store {
	if len(c.Succession.Earlier) == 0 {
		return s
	}
	return &folders{Store: s, own: c.ID, earlier: c.Succession.Earlier}
}

// folders is a view of the store in which a cluster's own folder also shows the files of the earlier clusters that it continues.
type folders struct {
	store.Store
	own     string
	earlier []view.EarlierFolder
}

// A place is where an earlier folder would have a file or a folder.
type place struct {
	path  string
	until reading.Second
}

// placesOf returns the paths that a file or folder of the cluster's own has in the earlier clusters' folders, oldest first.
func (f *folders) placesOf(name string) (places []place) {
	cluster, within, _ := strings.Cut(name, "/")
	top, _, _ := strings.Cut(within, "/")
	if cluster != f.own || slices.Contains(ownFolders, top) {
		return nil
	}
	for _, e := range f.earlier {
		if !e.OtherCity || top != archive.Folder && top != overlapFolder {
			places = append(places, place{path.Join(e.Cluster, within), e.Until})
		}
	}
	return places
}

// secondsOf returns the seconds that a file of bins or of the archive covers. For any other file it returns two zeros.
func secondsOf(name string) (from, to reading.Second) {
	from, to = history.SecondsOfFile(name)
	if to != 0 {
		return from, to
	}
	return archive.SecondsOfFile(name)
}

// placesOfFile is placesOf without the folders that were handed over before the file's first second. Such a folder may have another
// file of the same name, which does not count.
func (f *folders) placesOfFile(name string) []place {
	from, to := secondsOf(name)
	return slices.DeleteFunc(f.placesOf(name), func(p place) bool { return to != 0 && from >= p.until })
}

// add puts an earlier folder's entries into a listing, replacing entries with the same names. Files
// that begin at or after until are left out, and files that reach beyond it are marked.
func add(listing map[string]store.Entry, folder string, until reading.Second, entries []store.Entry) {
	for _, e := range entries {
		from, to := secondsOf(path.Join(folder, e.Name))
		if to > until {
			e.Until = int64(until)
		}
		if to == 0 || from < until {
			listing[e.Name] = e
		}
	}
}

func sorted(listing map[string]store.Entry) []store.Entry {
	entries := make([]store.Entry, 0, len(listing))
	for _, e := range listing {
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b store.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// List merges the listings of the earlier folders and the cluster's own. It lists its own last: a compaction writes there before it
// removes an earlier folder's files, so in this order no bin is missed.
func (f *folders) List(ctx context.Context, folder string) ([]store.Entry, error) {
	listing := map[string]store.Entry{}
	for _, p := range append(f.placesOf(folder), place{folder, view.NoHold}) {
		entries, err := f.Store.List(ctx, p.path)
		if err != nil {
			return nil, err
		}
		add(listing, folder, p.until, entries)
	}
	return sorted(listing), nil
}

// ListFolders is store.ListFolders.
func (f *folders) ListFolders(ctx context.Context, parent, first, last string) (map[string][]store.Entry, error) {
	listings := map[string]map[string]store.Entry{}
	for _, p := range append(f.placesOf(parent), place{parent, view.NoHold}) {
		found, err := store.ListFolders(ctx, f.Store, p.path, first, last)
		if err != nil {
			return nil, err
		}
		for name, entries := range found {
			if listings[name] == nil {
				listings[name] = map[string]store.Entry{}
			}
			add(listings[name], path.Join(parent, name), p.until, entries)
		}
	}
	all := make(map[string][]store.Entry, len(listings))
	for name, listing := range listings {
		all[name] = sorted(listing)
	}
	return all, nil
}

// ReadAt reads the newest folder's file, which is the one that List shows.
func (f *folders) ReadAt(ctx context.Context, name string, b []byte, offset int64) error {
	err := f.Store.ReadAt(ctx, name, b, offset)
	for _, p := range slices.Backward(f.placesOfFile(name)) {
		if errors.Is(err, fs.ErrNotExist) {
			err = f.Store.ReadAt(ctx, p.path, b, offset)
		}
	}
	return err
}

// Remove removes a file from every folder that has it. It begins with the oldest, so that a failure cannot uncover an older file of
// the same name.
func (f *folders) Remove(ctx context.Context, name string) error {
	for _, p := range f.placesOfFile(name) {
		if err := f.Store.Remove(ctx, p.path); err != nil && !errors.Is(err, fs.ErrExist) { // A folder stays while it has files that do not count.
			return err
		}
	}
	return f.Store.Remove(ctx, name)
}

// IsRemote is store.IsRemote.
func (f *folders) IsRemote() bool { return store.IsRemote(f.Store) }
