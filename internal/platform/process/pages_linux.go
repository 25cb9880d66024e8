package process

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the kernel to back about so many bytes of the heap with huge pages, where
// it gives those only on request. It takes no memory, and is best called before much is allocated.
//
// A merger reads all over hundreds of megabytes each second, and with small pages much of that is
// waiting for page tables. Go has no such setting. But it fills its heap from the lowest address,
// and keeps the mapping of what it has freed, and with it the advice.
func PreferHugePages(bytes int) {
	const piece = 128 << 20 // the kernel would refuse one mapping that is larger than the machine's memory
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // failure costs only CPU
	}
	clear(pieces)
	runtime.GC()
}
