package labels

import (
	"runtime"
	"strings"
	"testing"
)

func TestRefusingASelectorTakesLittleMemory(t *testing.T) {
	for _, text := range []string{strings.Repeat(`a=~"\pL{990}",`, 16), `a!~"` + strings.Repeat(`\pL{990}`, 100) + `"`} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ParseSelector(text)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 8<<20 {
			t.Errorf("%.30s took %d bytes: %v", text, took, err)
		}
	}
}
