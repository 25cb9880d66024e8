package area

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestSelectingReadsNothingInThePageAfterAList(t *testing.T) {
	size := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Mprotect(pages[size:], unix.PROT_NONE) != nil {
		t.Skip("cannot fence off a page")
	}
	defer unix.Munmap(pages)
	for n := 1; n < 3*batch; n++ {
		for fenced := range 3 {
			columns := [3][]uint16{make([]uint16, n), make([]uint16, n), make([]uint16, n)}
			columns[fenced] = unsafe.Slice((*uint16)(unsafe.Pointer(&pages[size-2*n])), n)
			for implementation, run := range implementations {
				var s Selection
				s.Add(everywhere, unsafe.Slice((*reading.Speed)(&columns[0][0]), n), columns[1], columns[2])
				s.prepare()
				if run(&s); s.taken != n {
					t.Fatalf("implementation %d took %d of %d", implementation, s.taken, n)
				}
			}
		}
	}
}
