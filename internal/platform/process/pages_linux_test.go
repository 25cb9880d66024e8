package process

import (
	"runtime"
	"testing"
)

func TestHugePagesTakeLittleAddressSpace(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	PreferHugePages(6 << 30)
	runtime.ReadMemStats(&after)
	if grown := int64(after.HeapSys - before.HeapSys); grown > 4<<30 {
		t.Errorf("%d MB more are mapped", grown>>20)
	}
}
