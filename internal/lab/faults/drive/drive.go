//go:build linux

// Package drive is a disk that fails on demand, under a real process.
//
// It is a FUSE file system in this process's memory, which knows what has been synced and what has not.
// Killing a process loses nothing that it wrote, since the kernel still has it. Here a power loss really
// discards unsynced writes and unsynced directory entries. That works for any program, so it tests
// the etcd inside a coordinator as well as a station.
//
// The caller must be in a mount namespace of its own, and be root in its user namespace.
package drive

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// A Drive is one node's disk.
type Drive struct {
	dir    string
	server *fuse.Server

	mu          sync.Mutex
	root        *file
	malfunction Malfunction
	off         bool
}

// A Malfunction is something wrong with a drive that is in use. The zero value is none.
type Malfunction struct {
	Full      bool          // no file can be created or grow
	FailSyncs bool          // as on Linux, what a failed sync did not save can still be read, and no later sync saves it
	SyncTime  time.Duration // how long each sync takes
}

// Mount makes an empty drive at dir.
func Mount(dir string) (*Drive, error) {
	d := &Drive{dir: dir, root: newFolder()}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return d, d.mount()
}

func (d *Drive) mount() (err error) {
	// While the drive is mounted, files change only through the kernel, so it may cache names and attributes.
	trust := time.Hour
	d.server, err = fs.Mount(d.dir, &inode{drive: d, file: d.root}, &fs.Options{
		EntryTimeout: &trust, AttrTimeout: &trust,
		MountOptions: fuse.MountOptions{Name: "gridline", DirectMountStrict: true, DisableXAttrs: true, DisableReadDirPlus: true},
	})
	if err != nil {
		return fmt.Errorf("mounting a FUSE file system at %s: %w", d.dir, err)
	}
	return nil
}

// Close unmounts the drive, and its contents are gone.
func (d *Drive) Close() error { return d.server.Unmount() }

// SetMalfunction replaces the drive's malfunction.
func (d *Drive) SetMalfunction(a Malfunction) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.malfunction = a
}

// PowerOff makes every write and sync fail from this instant. It returns how many bytes were not yet synced.
func (d *Drive) PowerOff() (unsynced int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.off = true
	return d.root.unsyncedBytes()
}

// PowerOn mounts the drive again after PowerOff. No process may still be using it.
// Half the time, some sectors of the unsynced writes
// turn out to have reached the disk; otherwise none has. If damage is not nil, it is applied before the mount, and its description returned.
func (d *Drive) PowerOn(random *rand.Rand, damage Damage) (description string, err error) {
	if err := d.Close(); err != nil {
		return "", err
	}
	d.mu.Lock()
	d.root = d.root.survivor(random, max(0, 2*random.Float64()-1))
	d.off = false
	d.malfunction = Malfunction{}
	if damage != nil {
		description = damage(d.root, random)
	}
	d.mu.Unlock()
	return description, d.mount()
}

// A Damage changes what is on a drive, and returns a description of the change.
type Damage func(root *file, random *rand.Rand) string

// Empty is a Damage that deletes everything, as if the disk had been replaced.
func Empty(root *file, _ *rand.Rand) string {
	*root = *newFolder()
	return "its disk is empty"
}

// Backup copies the drive, and returns a Damage that restores that copy. Only synced data is copied. The Damage can be applied once.
func (d *Drive) Backup(random *rand.Rand) Damage {
	d.mu.Lock()
	defer d.mu.Unlock()
	copied := d.root.survivor(random, 0)
	at := time.Now()
	return func(root *file, _ *rand.Rand) string {
		*root = *copied
		return fmt.Sprintf("its disk is as it was %.0f s ago", time.Since(at).Seconds())
	}
}

// The kinds of damage to single files.
var (
	FlipBits = toFiles(func(p place, random *rand.Rand) string {
		f := p.file()
		at := random.IntN(f.used())
		f.change(change{at, []byte{f.data[at] ^ 1<<random.IntN(8)}})
		f.sync()
		return fmt.Sprintf("a bit of byte %d of %s is flipped", at, p.path)
	})
	TearTails = toFiles(func(p place, random *rand.Rand) string {
		f := p.file()
		lost := 1 + random.IntN(min(f.used(), 16<<10))
		f.change(change{at: f.used() - lost})
		f.sync()
		return fmt.Sprintf("%s has lost its last %d bytes", p.path, lost)
	})
	LoseFiles = toFiles(func(p place, _ *rand.Rand) string {
		delete(p.folder.entries, path.Base(p.path))
		p.folder.sync()
		return p.path + " is missing"
	})
)

// toFiles damages one file, and each of the others with a chance of one in four.
func toFiles(apply func(place, *rand.Rand) string) Damage {
	return func(root *file, random *rand.Rand) string {
		places := root.places("")
		if len(places) == 0 {
			return "it had no files"
		}
		random.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
		description := apply(places[0], random)
		others := 0
		for _, p := range places[1:] {
			if random.IntN(4) == 0 {
				apply(p, random)
				others++
			}
		}
		if others > 0 {
			description += fmt.Sprintf(", and so for %d more files", others)
		}
		return description
	}
}
