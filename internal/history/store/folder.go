package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/platform/disk"
)

// A Folder is a Store in the folder with this path, which is made when it is first written to.
type Folder string

// Unfinished is the prefix of the name of a file that is being written, or that a crash left behind. pandas ignores such names.
const Unfinished = ".unfinished-"

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// List implements Store.
func (f Folder) List(_ context.Context, folder string) (entries []Entry, err error) {
	// A file that goes during a listing may have been replaced by one that the listing lacks.
	const mostTries = 4
	for try, again := 0, true; again && try < mostTries; try++ {
		entries, again, err = f.list(folder)
	}
	return entries, err
}

func (f Folder) list(folder string) (entries []Entry, anyGone bool, _ error) {
	found, err := os.ReadDir(f.path(folder))
	if errors.Is(err, syscall.ENOTDIR) { // A stray file has nothing in it, as in a bucket.
		_, err = os.Stat(f.path(folder))
	}
	entries = make([]Entry, 0, len(found))
	for _, e := range found {
		info, err := e.Info()
		if err == nil {
			entries = append(entries, Entry{Name: e.Name(), Size: info.Size(), Modified: info.ModTime()})
		} else if unlessAbsent(err) != nil {
			return nil, false, err
		}
	}
	return entries, len(entries) < len(found), unlessAbsent(err)
}

// ReadAt implements Store.
func (f Folder) ReadAt(_ context.Context, name string, b []byte, offset int64) error {
	file, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(b, offset)
	return err
}

// Write implements Store.
func (f Folder) Write(_ context.Context, name string, data []byte) error {
	folder := filepath.Dir(f.path(name))
	file, err := createIn(folder, modeOf(name))
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), f.path(name))
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	return disk.SyncFolder(folder)
}

// modeOf is a new file's mode, before the umask. Folders stay open to all, since programs that read history list them all.
func modeOf(name string) fs.FileMode {
	if parts := strings.Split(name, "/"); slices.Contains(parts, ArchiveFolder) || slices.Contains(parts, AuditFolder) {
		return 0o660
	}
	return 0o666
}

// createIn makes an unfinished file. Until it has, a Remove may take the empty folder away.
func createIn(folder string, mode fs.FileMode) (file *os.File, err error) {
	const mostTries = 10
	for range mostTries {
		if err = makeFolder(folder); err == nil {
			file, err = os.OpenFile(filepath.Join(folder, Unfinished+rand.Text()), os.O_WRONLY|os.O_CREATE, mode)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return file, err
}

// copy makes a link. Its file counts as new, as a copy would.
func (f Folder) copy(_ context.Context, from, to string) error {
	folder := filepath.Dir(f.path(to))
	if err := makeFolder(folder); err != nil {
		return err
	}
	if err := os.Link(f.path(from), f.path(to)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(os.Chtimes(f.path(to), time.Time{}, time.Now()), disk.SyncFolder(folder))
}

// Remove implements Store.
func (f Folder) Remove(_ context.Context, name string) error {
	err := os.Remove(f.path(name))
	_ = os.Remove(filepath.Dir(f.path(name))) // if it is empty now
	return unlessAbsent(err)
}

// NearlyFull reports whether the folder's disk is nearly full.
func (f Folder) NearlyFull() bool { return disk.NearlyFullAt(string(f)) }

// isElsewhere reports whether the folder is a link, or on another file system than its parent.
func (f Folder) isElsewhere() bool {
	var own, parent syscall.Stat_t
	return syscall.Lstat(string(f), &own) == nil && syscall.Stat(filepath.Dir(string(f)), &parent) == nil &&
		(own.Mode&syscall.S_IFMT == syscall.S_IFLNK || own.Dev != parent.Dev)
}

// identity tells the folder from any other folder that may later be at its path, by
// device, inode and time of birth. It is empty if the folder is missing.
func (f Folder) identity() string {
	var s syscall.Stat_t
	if syscall.Stat(string(f), &s) != nil {
		return ""
	}
	return fmt.Sprint(s.Dev, ":", s.Ino, ":", birthOf(string(f)))
}

// hasStrangeFiles reports whether the folder is in use for something else. A store has only folders at its top.
func (f Folder) hasStrangeFiles() bool {
	entries, err := os.ReadDir(string(f))
	return err != nil || slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !e.IsDir() })
}

// makeFolder durably makes a folder and its missing parents.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return disk.SyncFolder(filepath.Dir(path))
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
