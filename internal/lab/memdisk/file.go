package memdisk

import (
	"io"
	"io/fs"
	"slices"

	"github.com/gridline/gridline/internal/platform/disk"
)

type inode struct {
	data    []byte // as it is read
	durable []byte
	pending []write // since the last sync
}

// A write puts data at an offset, or makes that offset the end of the file.
type write struct {
	at       int
	data     []byte
	truncate bool
}

func (w write) apply(b []byte) []byte {
	if end := w.at + len(w.data); end > len(b) {
		b = append(b, make([]byte, end-len(b))...)
	}
	if w.truncate {
		return b[:w.at]
	}
	copy(b[w.at:], w.data)
	return b
}

func (n *inode) change(w write) {
	n.data = w.apply(n.data)
	n.pending = append(n.pending, w)
}

type file struct {
	folder string
	disk   *Disk
	inode  *inode
	boot   int
	closed bool
}

// with runs do under the lock, if the file is still usable.
func (f *file) with(do func(*inode) error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	switch {
	case f.closed:
		return fs.ErrClosed
	case f.boot != f.disk.boot:
		return ErrIO
	}
	return do(f.inode)
}

func (f *file) ReadAt(b []byte, at int64) (read int, err error) {
	err = f.with(func(n *inode) error {
		if at < 0 {
			return fs.ErrInvalid
		}
		if slices.Contains(f.disk.failingReads, f.folder) {
			return ErrIO
		}
		f.disk.stats.Read += int64(len(b))
		read = copy(b, n.data[min(at, int64(len(n.data))):])
		if read < len(b) {
			return io.EOF
		}
		return nil
	})
	return read, err
}

// WriteAt on a full disk writes as much as fits within the file's present size.
func (f *file) WriteAt(b []byte, at int64) (written int, err error) {
	err = f.with(func(n *inode) error {
		if at < 0 {
			return fs.ErrInvalid
		}
		if err := f.disk.countChange(); err != nil {
			return err
		}
		written = len(b)
		if f.disk.full || at+int64(len(b)-len(n.data)) > f.disk.free() {
			written = min(written, max(0, len(n.data)-int(at)))
		}
		if written > 0 {
			n.change(write{at: int(at), data: slices.Clone(b[:written])})
			f.disk.stats.Written += int64(written)
		}
		if written < len(b) {
			return disk.ErrFull
		}
		return nil
	})
	return written, err
}

func (f *file) Size() (size int64, err error) {
	err = f.with(func(n *inode) error {
		size = int64(len(n.data))
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.with(func(n *inode) error {
		if size < 0 {
			return fs.ErrInvalid
		}
		if err := f.disk.countChange(); err != nil {
			return err
		}
		n.change(write{at: int(size), truncate: true})
		return nil
	})
}

func (f *file) Sync() error {
	return f.with(func(n *inode) error {
		if err := f.disk.countChange(); err != nil {
			return err
		}
		f.disk.stats.Syncs++
		pending := n.pending
		n.pending = nil
		if f.disk.failingSyncs > 0 {
			f.disk.failingSyncs--
			return ErrIO
		}
		for _, w := range pending {
			n.durable = w.apply(n.durable)
		}
		return nil
	})
}

func (f *file) Close() error {
	return f.with(func(*inode) error {
		f.closed = true
		return nil
	})
}
