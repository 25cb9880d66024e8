// Package store keeps files that never change, in a folder or in an S3-compatible bucket.
//
// Nodes must not mistake another folder or bucket for the cluster's store, such as a bare mount point or an old copy. What they wrote
// there would be lost. So a store has marks: empty files with random names. The coordinators keep the name of the cluster's mark, each
// node keeps a note on its own disk of the marks that it has seen, and calls fail while a mark is missing (mount.go and
// bucketmark.go).
package store

import (
	"context"
	"strings"
	"time"
)

// callTimeout ends a call that a server or a mount never answers, so that the caller can try again.
const callTimeout = time.Minute

// ArchiveFolder is the name of the folder whose files hold vehicles' positions. A Folder lets only their owner and group read them.
const ArchiveFolder = "_archive"

// AuditFolder holds the audit log, whose files are just as private.
const AuditFolder = "_audit"

// A Store holds files under names whose parts are separated by slashes. It is safe for concurrent use, also by several processes.
// A change that has failed may still take effect, even later.
type Store interface {
	// List returns the files and folders in a folder, in order of name. A folder that does not exist is empty.
	List(ctx context.Context, folder string) ([]Entry, error)
	// ReadAt fills b from an offset. The error matches fs.ErrNotExist if the file does not exist.
	ReadAt(ctx context.Context, name string, b []byte, offset int64) error
	// Write durably makes a file, all or nothing.
	Write(ctx context.Context, name string, data []byte) error
	// Remove removes a file, if it exists.
	Remove(ctx context.Context, name string) error
}

// An Entry is a file or a folder.
type Entry struct {
	Name     string // within its folder
	Size     int64
	Modified time.Time
	Until    int64 // unless 0, what the file has from this Unix second on does not count
}

// Open returns the store at a path or at s3://bucket/prefix. It touches nothing, so a node starts even if its store is absent.
func Open(location string) (Store, error) {
	if strings.Contains(location, "://") {
		return openBucket(location)
	}
	return Folder(location), nil
}
