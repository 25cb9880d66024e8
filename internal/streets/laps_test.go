package streets

import (
	"runtime"
	"slices"
	"testing"
)

func TestALineOfManyLapsIsNotCopiedOnceForEachVertex(t *testing.T) {
	laps := slices.Repeat(Line{{-3.06, 53.33}, {-3.05994, 53.33}, {-3.05997, 53.32998}}, 3000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	simple := laps.Simplified()
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; !slices.Equal(simple, laps) || took > 50<<20 {
		t.Errorf("it has %d of %d vertices, and took %d bytes", len(simple), len(laps), took)
	}
}
