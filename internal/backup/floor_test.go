package backup

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
)

func TestAQueryThatWasStoredWithTheFloorAgreesWithItsFileOnceThatHasChanged(t *testing.T) {
	known.Bug(t, "an-old-querys-floor-is-taken-for-its-own")
	old := &api.Registered{ID: "q", Query: api.Query{MinCount: 30}} // with no word of what was asked for
	p := &Plan{present: newFolder(), wanted: newFolder()}
	p.present.registered["q"], p.wanted.Queries["q"] = old, new(api.Query)
	if p.allowFor(api.City{ArchiveDays: 2, ArchiveMinCount: 20}); !changeable(&old.Query, p.wanted.Queries["q"]) {
		t.Error("it would be replaced, and its history end")
	}
}
