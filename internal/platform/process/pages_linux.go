package process

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the kernel to back about the given number of heap bytes, up to 3 GB, with huge pages, on systems
// where transparent huge pages need madvise. It uses no physical memory, and is best called before much is allocated.
//
// A merger or a gateway makes scattered reads over hundreds of megabytes each second, and with small pages much of that time goes to
// TLB misses. Go has no setting for huge pages, so this allocates memory, calls madvise on it and frees it.
// Go keeps freed memory mapped, with the advice, and reuses the lowest addresses first.
func PreferHugePages(bytes int) {
	const piece = 128 << 20 // the kernel would refuse one mapping that is larger than the machine's memory
	const most = 3 << 30    // since what is mapped counts against a limit on the address space, and under strict overcommit
	pieces := make([][]byte, min(bytes, most)/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // failure costs only CPU
	}
	clear(pieces)
	runtime.GC()
}
