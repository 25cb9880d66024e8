package ask

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/view"
)

func TestADeletedQuerysHolesAreMendedUpToItsEndUnlessItsHistoryWasRemoved(t *testing.T) {
	w := newEmptyWorld(t, &memfiles.Store{}, "c", monday, monday+2*past.Hour)
	w.saveSome(rand.New(rand.NewPCG(1, 0)), monday, monday+past.Hour)
	w.archiveUpTo(w.Open)
	var record history.Deleted
	record.FirstGeneration, record.Generation = western.Key, western.Key
	removed := *western
	removed.Key++
	w.must(w.kept().KeepDeleted(t.Context(), &record))
	w.must(w.kept().KeepUnmended(t.Context(), monday+2*shortBin, []*view.Query{western, &removed}))
	for range 2 {
		w.must(w.Mend(t.Context(), w.kept(), nil))
	}
	w.wantCounts(int(w.savedIn(monday, monday+shortBin)), int(w.savedIn(monday+shortBin, monday+2*shortBin)), incomplete)
	w.must(w.kept().RecordedOf(t.Context(), removed.Key, removed.Key, monday, w.Open, func(*history.Bin) { t.Error("a removed history is back") }))
	for name := range w.files.Files() {
		if strings.Contains(name, "_unmended") {
			t.Errorf("%s is left", name)
		}
	}
}
