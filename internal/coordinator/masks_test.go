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
	w.expect(nil, control.Request{Mask: &control.Mask{Group: 1, Seconds: view.Span{From: first, Through: first + 3}}})
	if got := w.expect(nil, control.Request{Status: true}).Status.Masks; !slices.Equal(got, []api.Mask{{Group: 1, Span: api.Span{FromMS: first.Millis(), ToMS: (first + 4).Millis()}}}) {
		t.Errorf("%+v", got)
	}
}
