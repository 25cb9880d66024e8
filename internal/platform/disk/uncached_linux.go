package disk

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// Uncached is for a file that is written in whole pages, from a buffer of whole pages, and not read back.
// It returns one whose writes bypass the page cache, where that is possible.
func Uncached(f File) File {
	if plain, ok := f.(osFile); ok && plain.setFlags(unix.O_DIRECT) == nil {
		return uncachedFile{plain}
	}
	return f
}

type uncachedFile struct{ osFile }

// WriteAt returns to the page cache permanently if the device rejects a write's alignment.
func (f uncachedFile) WriteAt(b []byte, at int64) (int, error) {
	n, err := f.osFile.WriteAt(b, at)
	if errors.Is(err, syscall.EINVAL) && f.setFlags(0) == nil {
		return f.osFile.WriteAt(b, at)
	}
	return n, err
}

func (f osFile) setFlags(flags int) error {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	return err
}
