package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// ErrGone means that a batch is no longer where it was written. Either its segment has been released, or the disk has lost it.
var ErrGone = errors.New("the batch is not there, or is damaged")

// A Location says where a batch is.
type Location struct {
	file   *segmentFile
	offset int64
	size   int
}

// A segmentFile is one use of a file. It never changes.
type segmentFile struct {
	name string
	salt uint32
}

// Last returns the location of the batch that was appended last.
func (l *Log) Last() Location { return l.last }

// Read returns the records of a batch. Unlike the other methods, it may be called from any goroutine at any time.
func (l *Log) Read(at Location) ([]Record, error) {
	f, err := l.folder.Open(at.file.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrGone, err)
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	b := make([]byte, at.size)
	if n, err := f.ReadAt(b, at.offset); n < len(b) {
		return nil, fmt.Errorf("%w: %w", ErrGone, cmp.Or(err, io.ErrUnexpectedEOF))
	}
	records, _, ok := parseBatch(b, at.file.salt)
	if !ok {
		return nil, fmt.Errorf("%s at %d: %w", at.file.name, at.offset, ErrGone)
	}
	return records, nil
}
