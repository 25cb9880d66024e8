package coordinator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
)

func TestQueriesThatAnOrderHasLostAreTakenBackFromAGateway(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.put(testQuery("old"))
	backup := maps.Clone(w.store.Rows)
	lost := w.put(testQuery("lost"), testQuery("made again"), testQuery("deleted"))[0]
	w.Run(time.Second)

	heal := w.cut(sim.Around("gateway-0"))
	w.store.Rows, w.store.Forced = backup, true
	w.elect("coordinator-1")
	again := w.put(testQuery("made again"), testQuery("deleted"))[0]
	w.remove("deleted")
	w.remove("old")
	heal()
	w.Run(10 * time.Second)

	got := w.view().Queries
	if ids := slices.Sorted(maps.Keys(got)); !slices.Equal(ids, []string{"lost", "made again"}) || got["lost"].Key != lost.Key || got["made again"].Key != again.Key {
		t.Errorf("the queries are %v", got)
	}
	w.expectViewsInSync()
}
