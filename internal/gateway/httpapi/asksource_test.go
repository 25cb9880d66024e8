package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// newArchivingHarness has one gateway, of a cluster that began ten seconds ago.
func newArchivingHarness(t *testing.T) *harness {
	r := newHarness(t, 0)
	r.view.Cluster.First, r.view.Cluster.Archive = testStart-10, view.Archive{Days: 2, Before: testStart - 10}
	r.start()
	return r
}

// archiveOneReading gives a cluster's archive some seconds, with a reading in the last.
func (r *harness) archiveOneReading(cluster string, from, to reading.Second) {
	a := archive.Archive{Store: &r.files, Cluster: cluster, City: r.view.City}
	for _, b := range past.Blocks(a.City, from, to, []reading.Reading{{Time: (to - 1).Millis(), Position: grid.Point{X: 1000, Y: 1000}, Speed: 900}}) {
		r.must(a.Write(r.t.Context(), b))
	}
}

func TestAShortWindowFromBeforeTheClusterIsAnsweredByTheArchiveAlone(t *testing.T) {
	r, end := newArchivingHarness(t), testStart-60
	r.archiveOneReading("test", end-60, end)
	q := api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 5, EndMS: end.Millis(), PatienceS: new(1.0)}
	a, err := r.client(0).Ask(t.Context(), q)
	r.must(err)
	if a.Count != 1 {
		t.Errorf("%+v", a)
	}
	r.files.SetBefore(func(string, string) error { return errors.New("no such disk") })
	body, _ := json.Marshal(q)
	if response := r.request("POST", "/v1/ask", string(body), "Content-Type", "application/json"); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(r.text(response), "no such disk") {
		t.Errorf("a failing store gives %s", response.Status)
	}
}

// answerFromStations has the merger answer the next question that it is given.
func (r *harness) answerFromStations(end int, speed reading.Speed) {
	go func() {
		var q view.Query // The leader may have a standing query too.
		await(func() bool { q = r.asked(); return q.Once })
		r.send(r.ok(q.ID, end, speed))
	}()
}

func TestAWindowUpToNowDoesNotWaitForAStoreThatHangs(t *testing.T) {
	t.Parallel()
	r := newArchivingHarness(t)
	r.files.Hung.Store(true)
	r.answerFromStations(0, 1234)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	a, err := r.client(0).Ask(ctx, api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 60})
	r.must(err)
	if a.Status != api.OK {
		t.Errorf("%+v", a)
	}
}
