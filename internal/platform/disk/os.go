package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// OS returns a folder of the operating system, and durably makes it if need be.
func OS(path string) (Folder, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return osFolder(path), SyncFolder(filepath.Dir(filepath.Clean(path)))
}

type osFolder string

func (d osFolder) path(name string) string { return filepath.Join(string(d), name) }

func (d osFolder) Sub(name string) (Folder, error)  { return OS(d.path(name)) }
func (d osFolder) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_TRUNC) }
func (d osFolder) Open(name string) (File, error)   { return d.open(name, 0) }
func (d osFolder) Rename(from, to string) error     { return os.Rename(d.path(from), d.path(to)) }
func (d osFolder) Remove(name string) error         { return os.Remove(d.path(name)) }

func (d osFolder) open(name string, flags int) (File, error) {
	f, err := os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (d osFolder) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, e := range entries {
		if !e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func (d osFolder) Sync() error { return SyncFolder(string(d)) }

// NearlyFull reports whether a folder knows that its disk is nearly full.
func NearlyFull(d Folder) bool {
	measured, ok := d.(interface{ NearlyFull() bool })
	return ok && measured.NearlyFull()
}

func (d osFolder) NearlyFull() bool { return NearlyFullAt(string(d)) }

// LacksRoomAt reports whether the disk of a path is known to have less than some bytes left.
func LacksRoomAt(path string, bytes int64) bool {
	var s syscall.Statfs_t
	return syscall.Statfs(path, &s) == nil && s.Blocks > 0 && s.Bavail*uint64(s.Bsize) < uint64(bytes)
}

// NearlyFullAt reports whether the disk of a path has less than a tenth of its space left, and less than a gigabyte.
func NearlyFullAt(path string) bool {
	var s syscall.Statfs_t
	return syscall.Statfs(path, &s) == nil && s.Bavail < s.Blocks/10 && s.Bavail*uint64(s.Bsize) < 1<<30
}

// Space returns how many bytes a folder's disk has left, and in all. Both are 0 if the folder does not know.
func Space(d Folder) (free, total int64) {
	if measured, ok := d.(interface{ Space() (int64, int64) }); ok {
		return measured.Space()
	}
	return 0, 0
}

func (d osFolder) Space() (free, total int64) {
	var s syscall.Statfs_t
	if syscall.Statfs(string(d), &s) != nil {
		return 0, 0
	}
	return int64(s.Bavail) * int64(s.Bsize), int64(s.Blocks) * int64(s.Bsize)
}

// SyncFolder makes the list of names in a folder of the operating system durable.
func SyncFolder(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// ReplacePrivate replaces a file of the operating system in one step, so that nobody reads half of it and a
// failure leaves the old contents. Once it has returned, a power cut leaves the new ones. Only its owner can read the new file.
func ReplacePrivate(path string, data []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
