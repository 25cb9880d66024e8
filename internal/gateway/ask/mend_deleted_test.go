package ask

import (
	"math/rand/v2"
	"strings"
	"sync"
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

func TestDeletedQueriesAreMendedAsManyAtATimeAsThereIsRoomFor(t *testing.T) {
	const files = 5
	w := newEmptyWorld(t, &memfiles.Store{}, "c", monday, monday+2*past.Hour)
	w.saveSome(rand.New(rand.NewPCG(1, 0)), monday, monday+past.Hour)
	w.archiveUpTo(w.Open)
	for i := range uint64(files) {
		q, record := *western, history.Deleted{}
		q.Key += i
		record.FirstGeneration, record.Generation = q.Key, q.Key
		w.must(w.kept().KeepDeleted(t.Context(), &record))
		w.must(w.kept().KeepUnmended(t.Context(), monday+shortBin, []*view.Query{&q}))
	}
	var mu sync.Mutex
	held, most := 0, 0 // files that were read since bins were last written
	w.files.Before = func(call, name string) error {
		mu.Lock()
		defer mu.Unlock()
		if call == "read" && strings.Contains(name, "_unmended") {
			held++
		} else if call == "write" {
			held = 0
		}
		most = max(most, held)
		return nil
	}
	w.Memory = 2
	w.must(w.Mend(t.Context(), w.kept(), nil))
	bins := 0
	w.must(w.kept().Recorded(t.Context(), monday, w.Open, func(*history.Bin) { bins++ }))
	if bins != files || most != 1 {
		t.Errorf("%d bins were made, with %d files in memory at once", bins, most)
	}
}
