package coordinator

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

func TestTheStatusListsTheMasksForABackup(t *testing.T) {
	w, _ := runWithoutArchive(t)
	first := w.view().Cluster.First
	w.expect(nil, control.Request{Mask: &control.Mask{Group: 1, Seconds: view.SecondRange{From: first, Through: first + 3}}})
	if got := w.expect(nil, control.Request{Status: true}).Status.Masks; !slices.Equal(got, []api.Mask{{Group: 1, Span: api.Span{FromMS: first.Millis(), ToMS: (first + 4).Millis()}}}) {
		t.Errorf("%+v", got)
	}
}

func TestAClusterContinuesOneHistoryAndThenGivesOutKeysOfItsOwn(t *testing.T) {
	w, _ := runWithoutArchive(t)
	w.expect(nil, control.Request{SkipKeys: true})
	s := view.Succession{Earlier: []view.EarlierFolder{{Cluster: "old", Until: 5}}, Move: view.SecondRange{From: 7, Through: 9}}
	w.expect(nil, control.Request{Succession: &s})
	s.Move.Through--
	w.expect(nil, control.Request{Succession: &s})
	w.expect(control.ErrConflict, control.Request{Succession: &view.Succession{Earlier: []view.EarlierFolder{{Cluster: "other"}}}})
	key := w.expect(nil, control.Request{PutQueries: []view.Query{{ID: "q", Spec: view.Spec{Window: 1, Refresh: 1}}}}).Puts[0].Key
	if v := w.view(); v.Cluster.MovedBy() != 9 || key < uint64(v.Cluster.First.Millis())*1000 {
		t.Errorf("it continues %+v, and gives out the key %d", v.Cluster.Succession, key)
	}
}
