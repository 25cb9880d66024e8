package httpapi

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/node"
)

func (r *harness) setMemory(bytes int) {
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = bytes })
}

func (r *harness) wantRefusal(path string, status int, naming string) {
	r.t.Helper()
	response := r.request("GET", path, "")
	if text := r.text(response); response.StatusCode != status || !strings.Contains(text, naming) {
		r.t.Errorf("got %d %.200s, want %d naming %s", response.StatusCode, text, status, naming)
	}
}

func TestPastBottlenecksAreReadInPartsThatFitTheMemory(t *testing.T) {
	r := newHarness(t, 1)
	var metres []float64
	for i := range 101 {
		metres = append(metres, 10*float64(i))
	}
	n := r.addNetworkOf(motorwayOf(25, metres...))
	for nth := range 9 {
		r.storeTraffic(n, nth, 500)
	}
	from := hourAgo / 300_000 * 300_000
	path := fmt.Sprintf("/v1/queries/roads/bottlenecks?from_ms=%d&to_ms=%d", from, from+9*300_000)
	var whole, inParts api.Bottlenecks
	r.getJSON(path, &whole)
	r.setMemory(maxStoreUsers * 2 * 500 * slowBytes) // A quarter hour has 400 slow answers.
	r.getJSON(path, &inParts)
	if whole.Total != 1 || !reflect.DeepEqual(whole, inParts) {
		t.Errorf("in parts the ranking is %+v, and at once %+v", inParts, whole)
	}
	r.setMemory(maxStoreUsers * 2 * 300 * slowBytes)
	r.wantRefusal(path, http.StatusUnprocessableEntity, "bbox")
}

func TestTheLinesOfPastBottlenecksAreReserved(t *testing.T) {
	r, m := newHarness(t, 1), motorwayOf(25, 0, 500)
	line := &m.Streets.Features[0].Geometry.Coordinates
	for range 40_000 {
		*line = append(*line, (*line)[1])
	}
	period := r.storeTraffic(r.addNetworkOf(m), 0, 500)
	r.setMemory(2 << 20)
	r.wantRefusal("/v1/queries/roads/bottlenecks?"+period, http.StatusUnprocessableEntity, "lines")
}
