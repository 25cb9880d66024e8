// Package spool sorts bytes by second, on disk, in a bounded amount of memory.
//
// Delayed readings are saved in the order of their arrival, and needed by their own second, up to hours later. A Spool gathers each
// second's in a buffer. When the buffers are too large together, it appends the largest to a file, each as a chunk that points to
// that second's chunk before. So memory holds one pointer for each second, and a second whose readings trickle in has few chunks.
//
// A spool holds only copies. Nothing is synced, and its files are removed when the station starts.
package spool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A Spool is part of a station's node.Logic. Once it has returned an error it is of no further use, and must be closed.
type Spool struct {
	folder *Folder

	seconds  map[reading.Second]*second
	buffered int

	files   []*file // oldest first
	writing *write  // one runs at a time
	stuck   bool    // That has failed, and waits to be tried again.
	closed  bool
	err     error
}

const (
	smallPart = 256
	// While the disk fails, as a full one does, the buffers may grow by this much. That is minutes of a usual group's readings.
	stuckMemory = 16 << 20
)

type second struct {
	at     reading.Second
	parts  [][]byte // of its buffer, which would leave twice its size in garbage if it grew as one
	size   int      // of those
	newest pointer  // to the chunk before the buffer
}

// Append adds to the bytes of a second.
func (s *Spool) Append(at reading.Second, b []byte) {
	sec := s.seconds[at]
	if sec == nil {
		sec = &second{at: at}
		s.seconds[at] = sec
	}
	if last := len(sec.parts) - 1; last >= 0 && len(sec.parts[last])+len(b) <= smallPart {
		sec.parts[last] = append(sec.parts[last], b...)
	} else {
		sec.parts = append(sec.parts, slices.Clone(b))
	}
	sec.size += len(b)
	s.buffered += len(b)
}

// Full reports whether the buffers wait for the disk.
func (s *Spool) Full() bool {
	return s.buffered > s.folder.memory && !s.stuck || s.buffered > s.folder.memory+stuckMemory
}

// Err returns the failure of a write, once there is no more room to wait for the disk.
func (s *Spool) Err() error { return s.err }

// Spill starts to write the largest buffers, if the spool is full, and calls done after that.
func (s *Spool) Spill(done func()) {
	if s.stuck {
		s.write(done)
	}
	if !s.Full() || s.writing != nil || s.err != nil {
		return
	}
	largest := slices.SortedFunc(maps.Values(s.seconds), func(a, b *second) int {
		return cmp.Or(cmp.Compare(b.size, a.size), cmp.Compare(a.at, b.at))
	})
	f := s.activeFile()
	w := &write{file: f.number, offset: f.size, bytes: make([]byte, 0, s.buffered-s.folder.memory/3)}
	for _, sec := range largest {
		if s.buffered <= s.folder.memory/2 {
			break
		}
		s.buffered -= sec.size
		sec.newest, sec.parts, sec.size = w.add(sec.newest, sec.parts), nil, 0
		f.note(sec.at)
	}
	f.size += int64(len(w.bytes))
	s.writing = w
	s.write(done)
}

// write does not call done if it has only failed again, since the caller might retry at once.
func (s *Spool) write(done func()) {
	var err error
	w, again := s.writing, s.stuck
	s.stuck = false
	s.folder.env.Background(func() { err = w.run(s.folder.disk) }, func(node.Now) {
		if s.stuck = err != nil && !s.closed && s.buffered <= s.folder.memory+stuckMemory; !s.stuck {
			s.writing, s.err = nil, err
		}
		if s.closed {
			s.Close()
		}
		if !s.stuck || !again {
			done()
		}
	})
}

// Reader returns a function that reads what a second has now, in the order in which it was appended, and in buf if that has room.
// It can run in the background.
func (s *Spool) Reader(at reading.Second) func(buf []byte) ([]byte, error) {
	sec, unwritten := *cmp.Or(s.seconds[at], &second{}), s.writing
	sec.parts = slices.Clone(sec.parts)
	return func(buf []byte) ([]byte, error) {
		size := int(sec.newest.total) + sec.size
		b, err := readChunks(slices.Grow(buf[:0], size+pointerSize), s.folder.disk, unwritten, sec.newest)
		for _, part := range sec.parts {
			b = append(b, part...)
		}
		return b, err
	}
}

// Forget drops the seconds before one.
func (s *Spool) Forget(before reading.Second) {
	maps.DeleteFunc(s.seconds, func(at reading.Second, sec *second) bool {
		if at < before {
			s.buffered -= sec.size
		}
		return at < before
	})
	s.remove(func(f *file) bool { return f.newest < before })
}

// Close removes the spool's files.
func (s *Spool) Close() {
	s.seconds, s.buffered, s.closed = nil, 0, true
	if s.stuck {
		s.writing, s.stuck = nil, false
	}
	s.remove(func(*file) bool { return true })
}
