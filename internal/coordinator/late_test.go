package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestLateSIsRaisedOnceAndNeverLowered(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for _, late := range []reading.Second{1, 2, 3, 4, 5, 6, 7, 30, 30, 10} {
		w.expect(nil, control.Request{RaiseLate: late})
	}
	w.expect(control.ErrInvalid, control.Request{RaiseLate: 21_601})
	v := w.view()
	if added := v.Cluster.AddedGraces; len(added) != 8 || added[0].From < v.Cluster.First+view.GraceNotice || v.City.Schedule.Late() != 30 {
		t.Errorf("the raises are %+v", added)
	}
	w.Run(20 * time.Second)
	if s := w.expect(nil, control.Request{Status: true}).Status; s.LateS != 30 || len(s.Graces) != 2 || s.Graces[1].FromMS != v.Cluster.AddedGraces[7].From.Millis() {
		t.Errorf("the status has %d and %+v", s.LateS, s.Graces)
	}
}

func TestStationsWithPartialViewsHearOfARaiseAlsoAfterARestart(t *testing.T) {
	w := partialCluster(t)
	w.expect(nil, control.Request{RaiseLate: 5})
	w.hosts["station-7"].Kill()
	w.start(view.Node{Name: "station-7", Role: view.Station, Station: 7}, "")
	w.Run(3 * time.Second)
	for _, s := range w.city.Stations {
		if got := w.hosts[s.ID.Name()].role.seen.Cluster.AddedGraces; len(got) != 1 {
			t.Errorf("station %d has the additions %v", s.ID, got)
		}
	}
}
