// Package memdisk is a disk in memory that fails, on request, in the ways that real ones do.
//
// It keeps apart what a program would read and what would survive a power loss, and is as harsh
// as POSIX allows: unsynced writes survive sector by sector, in any order; a name survives only
// once its folder is synced; and a failed sync drops its writes while they can still be read.
// All randomness comes from the seed.
package memdisk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/platform/disk"
)

// ErrIO is the error of a failed sync, and of everything after the power has gone.
var ErrIO = errors.New("input/output error")

// A Disk is its own top folder. It is safe for concurrent use.
type Disk struct {
	folder

	mu           sync.Mutex
	random       *rand.Rand
	dirs         map[string]*directory // by path
	boot         int                   // files that were opened in an earlier boot are unusable
	full         bool
	nearlyFull   bool
	capacity     int64 // 0 for no limit
	failingSyncs int
	failingReads []string // folders
	changesLeft  int      // until the power is cut; negative for no limit
	stats        Stats
}

// Stats count what has been asked of a disk.
type Stats struct {
	Syncs   int // of files and of folders
	Written int64
	Read    int64
}

type directory struct {
	names   map[string]*inode
	durable map[string]*inode
	pending []rename // since the last sync
}

// A rename is any change of names: a creation has no from, and a removal no to.
type rename struct {
	from, to string
	file     *inode
}

func (r rename) apply(names map[string]*inode) {
	delete(names, r.from)
	if r.to != "" {
		names[r.to] = r.file
	}
}

func (dir *directory) change(r rename) {
	r.apply(dir.names)
	dir.pending = append(dir.pending, r)
}

// New returns an empty disk that works.
func New(seed uint64) *Disk {
	d := &Disk{random: rand.New(rand.NewPCG(seed, 0)), dirs: map[string]*directory{}, changesLeft: -1}
	d.folder = folder{d, ""}
	return d
}

// Stats returns the counts so far.
func (d *Disk) Stats() Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stats
}

// countChange counts one change, and fails if the power has gone.
func (d *Disk) countChange() error {
	if d.changesLeft == 0 {
		return ErrIO
	}
	if d.changesLeft > 0 {
		d.changesLeft--
	}
	return nil
}

type folder struct {
	disk *Disk
	path string
}

// with runs do on the folder's directory, under the lock.
func (f folder) with(do func(*directory) error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	dir := f.disk.dirs[f.path]
	if dir == nil {
		dir = &directory{names: map[string]*inode{}, durable: map[string]*inode{}}
		f.disk.dirs[f.path] = dir
	}
	return do(dir)
}

func (f folder) missing(op, name string) error {
	return &fs.PathError{Op: op, Path: f.path + name, Err: fs.ErrNotExist}
}

func (f folder) Sub(name string) (disk.Folder, error) {
	return folder{f.disk, f.path + name + "/"}, nil
}

func (f folder) Create(name string) (opened disk.File, err error) {
	err = f.with(func(dir *directory) error {
		if err := f.disk.countChange(); err != nil {
			return err
		}
		switch n := dir.names[name]; {
		case n != nil:
			n.change(write{truncate: true})
		case f.disk.full:
			return disk.ErrFull
		default:
			dir.change(rename{to: name, file: &inode{}})
		}
		opened = &file{disk: f.disk, folder: f.path, inode: dir.names[name], boot: f.disk.boot}
		return nil
	})
	return opened, err
}

func (f folder) Open(name string) (opened disk.File, err error) {
	err = f.with(func(dir *directory) error {
		if dir.names[name] == nil {
			return f.missing("open", name)
		}
		opened = &file{disk: f.disk, folder: f.path, inode: dir.names[name], boot: f.disk.boot}
		return nil
	})
	return opened, err
}

func (f folder) Rename(from, to string) error { return f.move("rename", from, to) }
func (f folder) Remove(name string) error     { return f.move("remove", name, "") }

func (f folder) move(op, from, to string) error {
	return f.with(func(dir *directory) error {
		if dir.names[from] == nil {
			return f.missing(op, from)
		}
		if err := f.disk.countChange(); err != nil {
			return err
		}
		dir.change(rename{from, to, dir.names[from]})
		return nil
	})
}

func (f folder) List() (names []string, err error) {
	err = f.with(func(dir *directory) error {
		names = slices.Sorted(maps.Keys(dir.names))
		return nil
	})
	return names, err
}

func (f folder) Sync() error {
	return f.with(func(dir *directory) error {
		if err := f.disk.countChange(); err != nil {
			return err
		}
		f.disk.stats.Syncs++
		for _, r := range dir.pending {
			r.apply(dir.durable)
		}
		dir.pending = nil
		return nil
	})
}
