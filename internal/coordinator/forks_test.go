package coordinator

import (
	"maps"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Until it has admitted them again, such a store lists the stations' earlier processes in place of the present ones.
func TestAStoreThatHasLostSomeRestartsTakesThemForNoFork(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	backup := maps.Clone(w.store.Rows)
	for _, s := range w.city.Stations {
		h := w.startStation(s.ID)
		h.Skew = 100 * time.Millisecond
		h.role.editLoad = func(l *wire.GroupLoad) { l.Recorded, l.Last = l.Sealed-5, &view.SavedTerm{Through: l.Committed} }
		w.Run(5 * time.Second)
	}
	w.store.Rows = backup
	w.elect("coordinator-1")
	w.Run(10 * time.Second)
	for id, g := range w.view().Groups {
		if len(g.Void)+len(g.ForkReports) > 0 {
			t.Errorf("group %d has given up %v, and has the reports %v", id, g.Void, g.ForkReports)
		}
	}
}
