// Package disk is the interface between a node's logic and its files.
//
// It is as small as the logs and archives above it allow, and it makes durability explicit:
// what is written to a file survives a power loss only after the file's Sync, and a file's
// creation, renaming or removal only after the folder's. Package memdisk guarantees
// no more than that, and adds the other ways in which disks fail.
//
// Folders and files may be used from several goroutines at once. Errors match fs.ErrNotExist
// and ErrFull where those apply.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
)

// ErrFull matches the error of a write for which there is no room.
var ErrFull error = syscall.ENOSPC

// A Folder holds files under plain names, without separators.
type Folder interface {
	// Sub returns the folder of that name within this one, and durably makes it if need be.
	Sub(name string) (Folder, error)
	// Create makes an empty file, or empties the one that is there.
	Create(name string) (File, error)
	// Open opens a file that exists, for reading and writing.
	Open(name string) (File, error)
	// Rename replaces any file that already has the new name.
	Rename(from, to string) error
	Remove(name string) error
	// List returns the names of the files, but not of the folders, in order.
	List() ([]string, error)
	// Sync makes the list of names durable.
	Sync() error
}

// A File stays usable until it is closed, even if it is renamed or removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the contents and the size durable. If it fails, the unsynced writes may be
	// gone, and a later Sync that succeeds says nothing about them.
	Sync() error
}

// Failed reports whether the error of an open or a read says nothing about the file's contents, since it may pass. A file that is
// missing, or shorter than expected, is no such error.
func Failed(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, fs.ErrNotExist)
}

// ReadFile returns all of a file.
func ReadFile(d Folder, name string) ([]byte, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	if n, err := f.ReadAt(b, 0); n < len(b) {
		return nil, err
	}
	return b, nil
}

// WriteFile durably replaces a file, all or nothing. A crash may leave name+".new" behind.
func WriteFile(d Folder, name string, data []byte) error {
	f, err := d.Create(name + ".new")
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := d.Rename(name+".new", name); err != nil {
		return err
	}
	return d.Sync()
}
