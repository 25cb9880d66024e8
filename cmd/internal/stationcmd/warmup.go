package stationcmd

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The first readings make every buffer grow at once. In a small heap that takes several collections and many page faults,
// and the stations that share a machine all pay at the same moment. So a station starts with a larger heap that it has already written to.
const (
	// The heap is a few megabytes of buffers without pointers, so a collection takes about a millisecond.
	steadyGCPercent = 60
	// Go does not collect a heap of less than 4 MB times the percentage.
	warmGCPercent = 200
	warmHeap      = 4 << 20 * warmGCPercent / 100
	warmSpan      = time.Minute
)

// chunk is stored here so that it is allocated on the heap.
var chunk []byte

// warmHeapUp fills the heap with garbage once. Go gives memory back only if the last collection did not need it.
func warmHeapUp() {
	debug.SetGCPercent(warmGCPercent)
	for first := readMetric("/gc/cycles/total:gc-cycles"); readMetric("/gc/cycles/total:gc-cycles") == first; {
		chunk = make([]byte, 64<<10)
		for i := 0; i < len(chunk); i += os.Getpagesize() {
			chunk[i] = 1
		}
	}
	chunk = nil
	holdHeap(time.Now().Add(warmSpan))
}

// holdHeap sets the collector's goal to warmHeap after each collection, until a time or until more is needed.
func holdHeap(until time.Time) {
	if time.Now().After(until) {
		debug.SetGCPercent(steadyGCPercent)
		return
	}
	live := max(int64(readMetric("/gc/heap/live:bytes")), 1)
	debug.SetGCPercent(int(min(max(100*(warmHeap-live)/live, steadyGCPercent), warmGCPercent)))
	runtime.AddCleanup(new(*int), holdHeap, until)
}

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
