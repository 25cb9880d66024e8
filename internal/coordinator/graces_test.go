package coordinator

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/control"
)

func TestGracesAreAddedOnceAndAllOrNone(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.expect(nil, control.Request{AddGracesMS: []int{30_000, 5000, 5500}})
	w.expect(nil, control.Request{AddGracesMS: []int{30_500}})
	w.expect(nil, control.Request{AddGracesMS: []int{5000, 10_000}})
	w.expect(control.ErrInvalid, control.Request{AddGracesMS: []int{60_000, 500}})
	w.expect(control.ErrConflict, control.Request{AddGracesMS: []int{60_000, 70_000, 80_000, 90_000}})
	v := w.view()
	if added := v.Cluster.AddedGraces; len(added) != 2 || added[0].From < v.Cluster.First+graceNotice || !slices.Equal(v.City.Schedule.LaterMS(), []int{5500, 10_500, 30_500}) {
		t.Errorf("the additions are %+v", added)
	}
	if graces := w.expect(nil, control.Request{Status: true}).Status.Graces; len(graces) != 4 || graces[2].FromMS != v.Cluster.AddedGraces[1].From.Millis() {
		t.Errorf("the status lists %+v", graces)
	}
}
