package httpapi

import (
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/oddmaps"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func oddMap(shape string, n int) api.NetworkMap {
	return api.NetworkMap{Streets: api.Streets{Type: "FeatureCollection", Features: oddmaps.Shapes[shape](rand.New(rand.NewPCG(1, 0)), n)}}
}

func TestAMapIsRefusedByWhatItsIndexTakesAndNotByItsText(t *testing.T) {
	r := newHarnessWithTokens(t)
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 16 << 20 })
	planner := r.tenant("planner", api.Limits{})
	r.refused(errorOf(planner.PutNetwork(t.Context(), "far", oddMap("long edges", 1500))), http.StatusRequestEntityTooLarge, "too large")
	r.must(errorOf(planner.PutNetwork(t.Context(), "town", gridTown(3000))))
}

func TestAQuestionReservesTheIndexOfItsSegments(t *testing.T) {
	r, end := newHarnessWithTokens(t), testStart-60
	r.setArchive(view.Archive{Days: 2, Before: end})
	r.archiveOneReading("test", end-60, end)
	planner := r.tenant("planner", api.Limits{})
	r.must(errorOf(r.as("root").PutNetwork(t.Context(), "far", oddMap("long edges", 1500))))
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 16 << 20 })
	q := api.Question{Network: "far", Quantiles: []float64{0.5}, WindowS: 5, EndMS: end.Millis()}
	r.refused(errorOf(planner.AskPeriod(t.Context(), q, nil)), http.StatusUnprocessableEntity, "more than this gateway has")
}

func (r *harness) setArchive(state view.Archive) {
	r.mu.Lock()
	cluster := r.view.Cluster
	cluster.Archive = state
	r.commit(&view.Update{Cluster: &cluster})
	r.mu.Unlock()
	r.must(r.gateways[0].catchUp(r.t.Context()))
}
