package packed

import "unsafe"

const cacheLine = 64

// Warm loads values into the processor's cache. A loop that does nothing else has many loads under way at once, where one that
// works on each value waits for every other line.
func Warm[T any](values []T) {
	var one T
	touch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(one))))
}

// touch is not inlined, so that its loads are not left out as useless.
//
//go:noinline
func touch(b []byte) (sum byte) {
	for ; len(b) > 4*cacheLine; b = b[4*cacheLine:] {
		sum += b[0] + b[cacheLine] + b[2*cacheLine] + b[3*cacheLine]
	}
	return sum
}
