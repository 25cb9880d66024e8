package disk

import (
	"os"
	"syscall"
)

// Sync leaves out the file's times, so that overwriting a file in place costs no journal commit.
// It takes the place of the embedded file's own Sync, which other systems use.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync "+f.Name(), err)
		}
	}
}
