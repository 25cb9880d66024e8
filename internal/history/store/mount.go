package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// markFolder has the marks, which are empty files with random names.
const markFolder = ".nodes/"

// A Mount is a Folder that may be a mounted file system. When the file system is absent, the bare mount point looks like an empty
// store, or has an old copy of it, and whatever is written there is hidden when the file system returns.
//
// So a folder is the store only if it has two marks: the node's own, which the node notes on its disk, and the cluster's, which the
// coordinators keep. A node that finds the store in a folder that is new to it makes a new mark there, which no earlier copy has. A
// gateway's new mark then becomes the cluster's, which stops nodes that are new, or were away, from using a stale copy.
//
// A folder that was only emptied is still the store, so a node puts back the marks that it has seen in that very folder. It also makes
// a new mark, since the files that were taken out may come back as a mount, with the old marks, and hide what is written from now on.
// A copy that was taken while the node was stopped may come back in the same way, so each process makes a mark before it first writes.
type Mount struct {
	folder Folder
	note   string // the path of the node's note
	tables mountTables
	calls  calls
	gate

	expected atomic.Value // the cluster's mark, as a string
	writes   atomic.Bool  // this process has begun to write

	mu     sync.Mutex
	lazy   bool // it makes no mark while the folder is a plain one
	marked bool // this process has made a mark
	known  note
	saved  bool // the note on the disk was the same as known, when it was last read or written
}

// Mounted returns a folder as a Mount, for a node that keeps its note at a path. It touches nothing.
func Mounted(folder Folder, note string) *Mount {
	return &Mount{folder: folder, note: note, tables: systemMounts, saved: true}
}

// PerhapsMounted is Mounted for a folder beside the node's own folder. Such a folder can go missing by itself
// only if it is a mount point or a link, so it is not marked until some node finds that it is.
func PerhapsMounted(folder Folder, note string) *Mount {
	m := Mounted(folder, note)
	m.lazy = true
	return m
}

// Expect sets the cluster's mark, which is empty until the cluster has a mark. It never blocks.
func (m *Mount) Expect(mark string) { m.expected.Store(mark) }

// Verify fails unless the folder is the store. The error never matches fs.ErrNotExist.
func (m *Mount) Verify() error {
	_, _, err := m.Propose()
	return err
}

// Propose is Verify that also returns the cluster's current mark, and the mark that the cluster should have: this node's own, if that
// is newer.
func (m *Mount) Propose() (current, wanted string, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	current, _ = m.expected.Load().(string)
	if err := m.verify(current); err != nil {
		return "", "", errors.New(err.Error()) // an absent store must not pass for an absent file
	}
	if !m.saved { // A sound store does not depend on the node's own disk, so a failure only means another try.
		m.saved = m.known.write(m.note, string(m.folder)) == nil
	}
	return current, m.known.newer(current), nil
}

// Peek implements Marked.
func (m *Mount) Peek(ctx context.Context, folder string) ([]Entry, error) {
	return m.folder.List(ctx, folder)
}

func (m *Mount) verify(clusters string) error {
	here := m.folder.identity()
	if m.saved && (m.known.own == "" || m.lacks(m.known.own)) { // An operator may have removed the note.
		known, err := readNote(m.note, string(m.folder))
		if err != nil {
			return err
		}
		m.known = known
	}
	if m.known.own == "" && clusters == "" {
		// There is no mark to go by yet, so ask fstab whether a file system is missing. If the node's own folder lies in the same absent
		// mount and works, the entry in fstab is stale, and is ignored.
		if point := m.tables.absentMountOf(string(m.folder)); point != "" && point != m.tables.absentMountOf(m.note) {
			return fmt.Errorf("%s lies in %s, which %s lists and is not mounted", m.folder, point, m.tables.expected)
		}
		if m.lazy && !m.folder.isElsewhere() {
			return nil
		}
		if err := makeFolder(string(m.folder)); err != nil {
			return err
		}
		here = m.folder.identity()
	}
	m.lazy = false
	missing, err := m.emptiedOf(here, clusters)
	if err != nil {
		return err
	}
	for _, mark := range missing {
		if err := m.leave(here, mark); err != nil {
			return err
		}
	}
	if clusters != "" && !slices.Contains(m.known.seen, clusters) {
		m.known.see(clusters)
		m.saved = false
	}
	if here != m.known.identity || len(missing) > 0 || m.writes.Load() && !m.marked {
		mark := markFolder + rand.Text()
		if err := m.leave(here, mark); err != nil {
			return err
		}
		m.known.see(mark)
		m.known.own, m.known.identity = mark, here
		m.marked, m.saved = true, false
	}
	return nil
}

// emptiedOf returns the marks that the folder with an identity has lost by being emptied. It fails if one is missing for any other reason.
func (m *Mount) emptiedOf(here, clusters string) (missing []string, _ error) {
	for _, mark := range []string{m.known.own, clusters} {
		if mark == "" {
			continue
		}
		if _, err := os.Stat(m.folder.path(mark)); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if here != m.known.identity || !slices.Contains(m.known.seen, mark) || m.folder.hasStrangeFiles() {
			remedy := "make the empty file " + m.folder.path(mark)
			if mark == m.known.own {
				remedy = "remove " + m.note
			} else if strings.HasPrefix(mark, bucketMark) {
				return nil, errNotTheStore(string(m.folder), remedy)
			}
			return nil, fmt.Errorf("%s is not the store that it was: mount it, or if it was replaced on purpose, %s", m.folder, remedy)
		}
		missing = append(missing, mark)
	}
	if m.folder.identity() != here {
		return nil, m.errChanged()
	}
	return missing, nil
}

func (m *Mount) lacks(mark string) bool {
	_, err := os.Stat(m.folder.path(mark))
	return errors.Is(err, fs.ErrNotExist)
}

// leave writes a mark to the folder with an identity.
func (m *Mount) leave(here, mark string) error {
	err := m.folder.Write(context.Background(), mark, nil)
	if m.folder.identity() != here { // the mount came or went just now, and the other folder must not keep the mark
		return errors.Join(m.errChanged(), m.folder.Remove(context.Background(), mark))
	}
	return err
}

func (m *Mount) errChanged() error {
	return fmt.Errorf("another folder has just come to be at %s", m.folder)
}

// isClusters is Verify, and also reports whether the folder has the cluster's mark, or is a plain folder that needs no mark.
func (m *Mount) isClusters() (bool, error) {
	current, wanted, err := m.Propose()
	return current != "" || wanted == "", err
}

// do makes a call about a name between two verifications, since the mount may go at any time.
func (m *Mount) do(ctx context.Context, name string, call func() error) error {
	return m.calls.do(ctx, name, func() error {
		if err := m.pass(ctx, m.isClusters); err != nil {
			return err
		}
		err := call()
		return cmp.Or(m.Verify(), err)
	})
}

// List implements Store.
func (m *Mount) List(ctx context.Context, folder string) ([]Entry, error) {
	var entries []Entry
	if err := m.do(ctx, folder, func() (err error) { entries, err = m.folder.List(ctx, folder); return err }); err != nil {
		return nil, err
	}
	return entries, nil
}

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt implements Store. It reports a file as missing only after verifying that the mount is still there.
func (m *Mount) ReadAt(ctx context.Context, name string, b []byte, offset int64) error {
	own := readBuffers.Get().(*[]byte)
	*own = slices.Grow((*own)[:0], len(b))[:len(b)]
	err := m.calls.do(ctx, name, func() error {
		err := m.folder.ReadAt(ctx, name, *own, offset)
		if errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(m.Verify(), err)
		}
		return err
	})
	if err == nil {
		copy(b, *own)
		readBuffers.Put(own)
	}
	return err
}

// Write implements Store.
func (m *Mount) Write(ctx context.Context, name string, data []byte) error {
	m.writes.Store(true)
	own := slices.Clone(data)
	return m.do(ctx, name, func() error { return m.folder.Write(ctx, name, own) })
}

func (m *Mount) copy(ctx context.Context, from, to string) error {
	m.writes.Store(true)
	return m.do(ctx, to, func() error { return m.folder.copy(ctx, from, to) })
}

// Remove implements Store.
func (m *Mount) Remove(ctx context.Context, name string) error {
	return m.do(ctx, name, func() error { return m.folder.Remove(ctx, name) })
}

// NearlyFull reports whether the folder's disk is nearly full.
func (m *Mount) NearlyFull() bool { return m.folder.NearlyFull() }
