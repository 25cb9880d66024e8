package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/internal/platform/disk"
)

// markFolder has an empty file for each node that has used a Mount.
const markFolder = ".nodes/"

// A Mount is a Folder that may be a mounted file system. When that is absent, the bare mount point looks like an empty store,
// and what is written there is hidden when it returns. So a node leaves a mark in the folder when it first uses it, notes
// that on its own disk, and from then on takes a folder without the mark for a failure, unless it is the very same folder and was only emptied.
type Mount struct {
	folder Folder
	note   string // the path of the node's note
	lazy   bool   // it makes no mark while the folder is a plain one
	tables mountTables

	mu    sync.Mutex             // held while the note is read or written
	fresh string                 // the mark that is not yet noted, so that each try writes the same one
	found atomic.Pointer[string] // the mark that was last seen, so that a sound store does not depend on the node's own disk
}

// Mounted returns a folder as a Mount, for a node that keeps its note at a path. It touches nothing.
func Mounted(folder Folder, note string) *Mount {
	return &Mount{folder: folder, note: note, tables: systemMounts}
}

// PerhapsMounted is Mounted for a folder beside the node's own. That can go missing alone only if it is a mount point or a link,
// so it is not marked until it is found to be one.
func PerhapsMounted(folder Folder, note string) *Mount {
	return &Mount{folder: folder, note: note, lazy: true, tables: systemMounts}
}

// Verify fails unless the folder is the one that the node first found at its path. The error never matches fs.ErrNotExist.
func (m *Mount) Verify() error {
	if mark := m.found.Load(); mark != nil && m.lookFor(*mark) == nil {
		return nil
	}
	mark, identity, err := m.ownMark()
	if err == nil && mark != "" {
		present := m.folder.identity()
		if err = m.lookFor(mark); errors.Is(err, fs.ErrNotExist) {
			err = m.markAgain(mark, identity)
		} else if err == nil && present != identity && present == m.folder.identity() {
			m.noteMove(mark, present)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not the store that it was: mount it, or if it was emptied on purpose, remove %s", m.folder, m.note)
	}
	return err
}

func (m *Mount) lookFor(mark string) error {
	_, err := os.Stat(m.folder.path(mark))
	if err == nil {
		m.found.Store(&mark)
	}
	return err
}

// markAgain puts back the mark of a folder that was emptied. It returns fs.ErrNotExist if another folder is at the path.
func (m *Mount) markAgain(mark, identity string) error {
	isSame := func() bool { return identity != "" && m.folder.identity() == identity }
	if !isSame() {
		return fs.ErrNotExist
	}
	err := m.folder.Write(context.Background(), mark, nil)
	if !isSame() { // the mount went just now, and the bare mount point must not keep the mark
		return errors.Join(fs.ErrNotExist, m.folder.Remove(context.Background(), mark))
	}
	return err
}

// noteMove records that the mark is now in another folder. The one that it left may be a bare mount point, and must not pass for the store emptied.
func (m *Mount) noteMove(mark, identity string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	disk.ReplacePrivate(m.note, []byte(m.noteOf(mark, identity))) // A sound store does not depend on the node's own disk.
}

// noteOf returns the text of the note of a mark. Its checksum makes one that is damaged, or of another folder, count as none.
func (m *Mount) noteOf(mark, identity string) string {
	return fmt.Sprintf("%s %s %08x\n", mark, identity, crc32.ChecksumIEEE([]byte(mark+identity+string(m.folder))))
}

// ownMark returns the name of the node's mark, which it makes if the node has no note of this folder. It is empty if none is needed.
// It also returns the identity that the folder had then.
func (m *Mount) ownMark() (mark, identity string, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	note, err := os.ReadFile(m.note)
	mark, rest, _ := strings.Cut(string(note), " ")
	if identity, _, _ = strings.Cut(rest, " "); string(note) == m.noteOf(mark, identity) || unlessAbsent(err) != nil {
		return mark, identity, err
	}
	// A mount that the node's own folder does without is one that the table should not list.
	if point := m.tables.absentMountOf(string(m.folder)); point != "" && point != m.tables.absentMountOf(m.note) {
		return "", "", fmt.Errorf("%s lies in %s, which %s lists and is not mounted", m.folder, point, m.tables.expected)
	}
	if m.lazy && !m.folder.isElsewhere() {
		return "", "", nil
	}
	if m.fresh == "" {
		m.fresh = markFolder + rand.Text()
	}
	if err := m.folder.Write(context.Background(), m.fresh, nil); err != nil {
		return "", "", err
	}
	identity = m.folder.identity()
	if err := disk.ReplacePrivate(m.note, []byte(m.noteOf(m.fresh, identity))); err != nil {
		return "", "", err
	}
	mark, m.fresh = m.fresh, "" // a later store needs another mark, or this one would pass for it
	return mark, identity, nil
}

// do makes a call between two verifications, since the mount may go at any time.
func (m *Mount) do(call func() error) error {
	if err := m.Verify(); err != nil {
		return err
	}
	err := call()
	if absent := m.Verify(); absent != nil {
		return absent
	}
	return err
}

// List implements Store.
func (m *Mount) List(ctx context.Context, folder string) (entries []Entry, err error) {
	err = m.do(func() error { entries, err = m.folder.List(ctx, folder); return err })
	return entries, err
}

// ReadAt implements Store. A file that is absent makes its reader list the folder again, which fails if the mount is absent too.
func (m *Mount) ReadAt(ctx context.Context, name string, b []byte, offset int64) error {
	return m.folder.ReadAt(ctx, name, b, offset)
}

// Write implements Store.
func (m *Mount) Write(ctx context.Context, name string, data []byte) error {
	return m.do(func() error { return m.folder.Write(ctx, name, data) })
}

// Remove implements Store.
func (m *Mount) Remove(ctx context.Context, name string) error {
	return m.do(func() error { return m.folder.Remove(ctx, name) })
}

// NearlyFull is that of the folder.
func (m *Mount) NearlyFull() bool { return m.folder.NearlyFull() }
