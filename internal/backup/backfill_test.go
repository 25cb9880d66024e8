package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
)

func TestAPlanRefusesABackfillOfAQueryWithoutHistory(t *testing.T) {
	c, err := city.New(city.File{BBox: []float64{0, 50, 0.2, 50.1}, Stations: []city.Station{{ID: 0, Lon: 0.1, Lat: 50.05}, {ID: 1, Lon: 0.12, Lat: 50.05}, {ID: 2, Lon: 0.14, Lat: 50.05}}})
	if err != nil {
		t.Fatal(err)
	}
	wanted, err := readFiles(t, map[string]string{"q.json": `{"queries": {"q": {"history": false, "backfill_from_ms": 1700000000000, "quantiles": [0.5], "window_s": 5,
		"refresh_s": 5, "epsilon": 0, "area": {"type": "Polygon", "coordinates": [[[0.1, 50.01], [0.11, 50.01], [0.11, 50.02], [0.1, 50.01]]]}}}}`})
	if err != nil {
		t.Fatal(err)
	}
	(&Plan{present: newFolder(), wanted: wanted}).normalize(c)
	if mistake := fmt.Sprint(wanted.firstMistake()); !strings.Contains(mistake, "keeps no history") {
		t.Errorf("the mistake is %s", mistake)
	}
}

func TestARestoreCanBeRepeatedOnceTheArchiveIsOn(t *testing.T) {
	for _, replace := range []bool{false, true} {
		old := &api.Registered{ID: "q"} // as it was restored without an archive
		p := &Plan{present: newFolder(), wanted: newFolder()}
		p.present.registered["q"], p.wanted.Queries["q"], p.wanted.sparesQueries = old, &api.Query{BackfillFromMS: 1000}, !replace
		p.allowFor(api.City{ArchiveDays: 2})
		if kept := changeable(&old.Query, p.wanted.Queries["q"]); kept == replace || kept != (len(p.Notes) == 1) {
			t.Errorf("with --replace: %v; the query is kept: %v; the notes are %q", replace, kept, p.Notes)
		}
	}
}
