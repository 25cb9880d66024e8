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
	removed, record := *western, history.Deleted{}
	removed.Key++
	record.FirstGeneration = removed.Key
	at := w.Archive.City.Schedule.SealTime(monday + 2*shortBin)
	w.must(w.kept().DefineDeleted(t.Context(), []view.Deleted{{Query: western, AtMS: at}, {Query: &removed, AtMS: at}}))
	w.must(w.kept().Remove(t.Context(), &record))
	for range 2 {
		w.must(w.Mend(t.Context(), w.kept(), nil, past.Hour))
	}
	w.wantCounts(int(w.savedIn(monday, monday+shortBin)), int(w.savedIn(monday+shortBin, monday+2*shortBin)), incomplete)
	w.must(w.kept().Recorded(t.Context(), monday, w.Open, func(b *history.Bin) {
		if b.Generation == removed.Key {
			t.Error("a removed history is back")
		}
	}))
}

func TestDeletedQueriesAreMendedAsManyAtATimeAsThereIsRoomFor(t *testing.T) {
	const files = 5
	w := newEmptyWorld(t, &memfiles.Store{}, "c", monday, monday+2*past.Hour)
	w.saveSome(rand.New(rand.NewPCG(1, 0)), monday, monday+past.Hour)
	w.archiveUpTo(w.Open)
	for i := range uint64(files) {
		q := *western
		q.Key += i
		w.must(w.kept().DefineDeleted(t.Context(), []view.Deleted{{Query: &q, AtMS: w.Archive.City.Schedule.SealTime(monday + shortBin)}}))
	}
	w.must(w.kept().EachDeleted(t.Context(), 0, 1, func(some []view.Deleted) error {
		if len(some) != 1 {
			t.Errorf("%d queries are in memory at once", len(some))
		}
		return nil
	}))
	writes := 0
	w.files.Before = func(call, name string) error {
		if call == "write" && strings.HasSuffix(name, ".parquet") {
			writes++
		}
		return nil
	}
	w.Memory = 2
	w.must(w.Mend(t.Context(), w.kept(), nil, past.Hour))
	bins := 0
	w.must(w.kept().Recorded(t.Context(), monday, w.Open, func(*history.Bin) { bins++ }))
	if bins != files || writes != files {
		t.Errorf("%d bins were made, in %d lots", bins, writes)
	}
}

// The store may be backed up after any write. Backfills write their bins in the same way.
func TestBinsFromTheArchiveComeAfterTheirQuerysDefinition(t *testing.T) {
	w := newEmptyWorld(t, &memfiles.Store{}, "c", monday, monday+2*past.Hour)
	w.saveSome(rand.New(rand.NewPCG(1, 0)), monday, monday+past.Hour)
	w.archiveUpTo(w.Open)
	files := 0
	w.files.Before = func(call, name string) error {
		if call == "write" && strings.HasSuffix(name, ".parquet") {
			files++
			if defined, err := w.kept().Defined(t.Context()); !defined[western.Key] {
				t.Errorf("%s comes before the definition (%v)", name, err)
			}
		}
		return nil
	}
	w.must(w.Mend(t.Context(), w.kept(), []*view.Query{western}, past.Hour))
	if files == 0 {
		t.Error("no bins were made")
	}
}
