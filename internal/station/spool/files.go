package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// A file is appended to until it has this size, or its newest second has moved on so far. It is removed as a whole.
const fileBytes, fileSeconds = 32 << 20, 30

var le = binary.LittleEndian

// A Folder holds the files of all a station's spools.
type Folder struct {
	memory   int
	disk     disk.Folder
	env      node.Env
	lastFile uint64
}

// Open empties a folder, which is to have nothing but spools. Each keeps about so many bytes in memory.
func Open(d disk.Folder, env node.Env, memory int) (*Folder, error) {
	names, err := d.List()
	for _, name := range names {
		_ = d.Remove(name) // or it is overwritten, or removed at the next start
	}
	return &Folder{memory: memory, disk: d, env: env}, err
}

// New returns an empty spool.
func (f *Folder) New() *Spool { return &Spool{folder: f, seconds: map[reading.Second]*second{}} }

type file struct {
	number       uint64
	size         int64
	from, newest reading.Second // the newest second of the files before it, and its own
}

func fileName(number uint64) string { return fmt.Sprintf("%010d.spool", number) }

func (f *file) note(at reading.Second) {
	if f.newest = max(f.newest, at); f.from == 0 {
		f.from = at
	}
}

func (s *Spool) activeFile() *file {
	next := &file{number: s.folder.lastFile + 1}
	if len(s.files) > 0 {
		f := s.files[len(s.files)-1]
		if f.size < fileBytes && f.newest < f.from+fileSeconds {
			return f
		}
		next.from = max(f.from, f.newest)
	}
	s.folder.lastFile++
	s.files = append(s.files, next)
	return next
}

func (s *Spool) remove(unused func(*file) bool) {
	s.files = slices.DeleteFunc(s.files, func(f *file) bool {
		if !unused(f) || s.writing != nil && s.writing.file == f.number {
			return false
		}
		s.folder.env.Background(func() { _ = s.folder.disk.Remove(fileName(f.number)) }, func(node.Now) {})
		return true
	})
}

// A pointer finds a chunk, which is some bytes of one second and then the pointer to its chunk before. The zero pointer ends that list.
type pointer struct {
	file, offset uint64
	size, total  uint64 // of the chunk's bytes; and with those of the chunks before it
	sum          uint64 // of the whole chunk
}

const pointerSize = 5 * 8

func (p pointer) append(b []byte) []byte {
	for _, field := range [...]uint64{p.file, p.offset, p.size, p.total, p.sum} {
		b = le.AppendUint64(b, field)
	}
	return b
}

func readPointer(b []byte) pointer {
	return pointer{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:]), le.Uint64(b[32:])}
}

// A write is chunks on their way to a file.
type write struct {
	file   uint64
	offset int64
	bytes  []byte
}

func (w *write) add(before pointer, parts [][]byte) pointer {
	start := len(w.bytes)
	for _, part := range parts {
		w.bytes = append(w.bytes, part...)
	}
	size := uint64(len(w.bytes) - start)
	w.bytes = before.append(w.bytes)
	return pointer{w.file, uint64(w.offset) + uint64(start), size, before.total + size, xxhash.Sum64(w.bytes[start:])}
}

func (w *write) run(d disk.Folder) error {
	open := d.Open
	if w.offset == 0 {
		open = d.Create
	}
	f, err := open(fileName(w.file))
	if err != nil {
		return err
	}
	_, err = f.WriteAt(w.bytes, w.offset)
	return errors.Join(err, f.Close())
}

// readChunks returns the bytes of a list of chunks, in a buffer that has room for those and a pointer. Unwritten may be nil.
func readChunks(buf []byte, d disk.Folder, unwritten *write, p pointer) ([]byte, error) {
	open := map[uint64]disk.File{}
	defer func() {
		for _, f := range open {
			f.Close()
		}
	}()
	for buf = buf[:p.total]; p.total > 0; {
		// The list runs backwards, so each chunk's pointer is read over the start of the chunk that follows it.
		chunk := buf[p.total-p.size : p.total+pointerSize]
		covered := [pointerSize]byte(chunk[p.size:])
		if w := unwritten; w != nil && w.file == p.file && p.offset >= uint64(w.offset) {
			copy(chunk, w.bytes[p.offset-uint64(w.offset):])
		} else {
			if open[p.file] == nil {
				f, err := d.Open(fileName(p.file))
				if err != nil {
					return nil, err
				}
				open[p.file] = f
			}
			_, _ = open[p.file].ReadAt(chunk, int64(p.offset)) // the checksum shows any failure
		}
		if xxhash.Sum64(chunk) != p.sum {
			return nil, fmt.Errorf("%s is damaged at offset %d", fileName(p.file), p.offset)
		}
		next := readPointer(chunk[p.size:])
		copy(chunk[p.size:], covered[:])
		p = next
	}
	return buf, nil
}
