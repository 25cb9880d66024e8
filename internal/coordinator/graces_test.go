package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

func TestGracesAreAddedOnceAndAllOrNone(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.expect(nil, control.Request{AddGracesMS: []int{30_000, 5000, 5500}})
	w.expect(nil, control.Request{AddGracesMS: []int{30_500}})
	w.expect(nil, control.Request{AddGracesMS: []int{5000, 10_000}})
	w.expect(control.ErrInvalid, control.Request{AddGracesMS: []int{60_000, 500}})
	w.expect(control.ErrConflict, control.Request{AddGracesMS: []int{60_000, 70_000, 80_000, 90_000}})
	v := w.view()
	if added := v.Cluster.AddedGraces; len(added) != 2 || added[0].From < v.Cluster.First+view.GraceNotice || !slices.Equal(v.City.Schedule.LaterMS(), []int{5500, 10_500, 30_500}) {
		t.Errorf("the additions are %+v", added)
	}
	w.Run(20 * time.Second)
	if graces := w.expect(nil, control.Request{Status: true}).Status.Graces; len(graces) != 4 || graces[2].FromMS != v.Cluster.AddedGraces[1].From.Millis() {
		t.Errorf("the status lists %+v", graces)
	}
}

func TestStationsWithPartialViewsHearOfAddedGracesAlsoAfterARestart(t *testing.T) {
	w := partialCluster(t)
	w.expect(nil, control.Request{AddGracesMS: []int{5500}})
	w.hosts["station-7"].Kill()
	w.start(view.Node{Name: "station-7", Role: view.Station, Station: 7}, "")
	w.Run(3 * time.Second)
	for _, s := range w.city.Stations {
		if got := w.hosts[s.ID.Name()].role.seen.Cluster.AddedGraces; len(got) != 1 {
			t.Errorf("station %d has the additions %v", s.ID, got)
		}
	}
}
