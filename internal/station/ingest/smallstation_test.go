package ingest

import (
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/platform/process"
)

func TestASmallStationHoldsFewerBodies(t *testing.T) {
	s := newStation()
	s.FitMemory(fullMemory / 2)
	s.bodies.TryAcquire(maxBodiesBytes / 2)
	if w := s.request(strings.NewReader(body(goodJSON))); w.Code != http.StatusServiceUnavailable {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}

func TestOneBodyFitsBesideTheSmallestStationsConnections(t *testing.T) {
	const memory = process.LeastStationMB << 20 / 8 * 7
	s, empties := newStation(), `{"readings": [{}`+strings.Repeat(",{}", 1<<18-1)+"]}"
	s.FitMemory(memory)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.request(strings.NewReader(empties))
	runtime.ReadMemStats(&after)
	if grown, left := int(after.TotalAlloc-before.TotalAlloc), memory/2-s.bodyShares.limit; grown > left {
		t.Errorf("decoding allocated %d MiB, and connections and bodies leave %d", grown>>20, left>>20)
	}
}
