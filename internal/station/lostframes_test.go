package station

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
)

func TestFramesThatNoMemberHasAreCountedAsMissing(t *testing.T) {
	for _, harmed := range []int{city.GroupSize - 1, city.GroupSize} {
		w := newTestCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 8 })
		w.Run(40 * time.Second)
		for _, s := range w.nodes[:harmed] {
			s.kill()
			image := s.disk.Snapshot()
			maps.DeleteFunc(image, func(path string, _ map[string][]byte) bool { return strings.HasPrefix(path, "frames") })
			s.disk.Rollback(image)
			s.start()
		}
		w.Run(30 * time.Second)
		if missing := w.nodes[0].station.metrics.Archive.Missing; (missing > 0) != (harmed == city.GroupSize) {
			t.Errorf("%d members have lost their frames, and %d seconds are said to be missing", harmed, missing)
		}
	}
}
