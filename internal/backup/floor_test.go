package backup

import (
	"testing"

	"github.com/gridline/gridline/api"
)

func TestAQueryThatWasStoredWithTheFloorAgreesWithItsFileOnceThatHasChanged(t *testing.T) {
	for _, mayBeFloor := range []bool{true, false} {
		old := &api.Registered{ID: "q", Query: api.Query{MinCount: 30}, MayBeFloor: mayBeFloor} // with no word of what was asked for
		p := &Plan{present: newFolder(), wanted: newFolder()}
		p.present.registered["q"], p.wanted.Queries["q"] = old, new(api.Query)
		p.allowFor(api.City{ArchiveDays: 2, ArchiveMinCount: 20})
		if kept := changeable(&old.Query, p.wanted.Queries["q"]); kept != mayBeFloor || kept != (len(p.Notes) == 1) {
			t.Errorf("its min_count may be a floor: %v; it keeps its history: %v; the notes are %q", mayBeFloor, kept, p.Notes)
		}
	}
}
