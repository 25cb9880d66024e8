package ledger

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestBatchesPassTheCheckOnlyAfterTheEntriesOfTheirDictionary(t *testing.T) {
	w := newHarness(t)
	g := w.groups[0]
	var entries [3][]byte
	for i := range entries {
		entries[i], _ = BatchesEntry(g.encoder, nil, batchOf(&w.city.Grid, w.reading(uint64(1+i), 0, firstSecond, 10)))
	}
	passes := func(stored [][]byte, more ...[]byte) bool { return g.Check(slices.Values(stored), more) == nil }
	if !passes(nil, entries[:]...) || !passes([][]byte{SealEntry(firstSecond), entries[1], entries[0]}, entries[2]) {
		t.Error("they are refused in their order")
	}
	if passes(nil, entries[1]) || passes(nil, entries[0], entries[2]) || passes(entries[:1], entries[2]) {
		t.Error("they pass with one left out")
	}
	if g.Apply(1, entries[0], g); !passes(nil, entries[1]) || passes(nil, entries[2]) {
		t.Error("the entry that was applied does not count")
	}
}

// copiesEntry returns an entry of so many bytes of one reading, which compress to almost nothing.
func copiesEntry(w *harness, second reading.Second, bytes int) []byte {
	b := batchOf(&w.city.Grid, w.reading(1, 0, second, 10))
	for r := b.At(0); len(b) < bytes; {
		b = b.Append(r)
	}
	entry, _ := BatchesEntry(packed.NewEncoder(&w.city.Grid, 0), nil, b)
	return entry
}

func TestAnEntryOfMoreBatchesThanALeaderGathersIsRefused(t *testing.T) {
	w := newHarness(t)
	if err := w.groups[0].Check(nil, [][]byte{copiesEntry(w, firstSecond, MaxBatchBytes)}); err != nil {
		t.Error(err)
	}
	if w.groups[0].Check(nil, [][]byte{copiesEntry(w, firstSecond, MaxBatchBytes+1)}) == nil {
		t.Error("a larger one passes too")
	}
}

// Their seal comes behind them in the log, so a member that refused one would wait for good.
func TestAMemberTakesAWholeCitysReadingsOfOneSecond(t *testing.T) {
	const vehicles, entryBytes = 2_000_000, 256 << 10
	w := newHarness(t)
	g, entry := w.groups[0], copiesEntry(w, firstSecond, entryBytes)
	for index := range uint64(vehicles * packed.RecordSize / entryBytes) {
		if err := g.Check(nil, [][]byte{entry}); err != nil {
			t.Fatalf("entry %d: %v", index, err)
		}
		g.Apply(index, entry, g)
	}
}

// Their second is a year ahead, so no seal will free the memory, and the log that holds them is not compacted.
func TestAStolenLeaderCannotFillAMembersMemoryWithReadings(t *testing.T) {
	known.Bug(t, "a-malformed-entry-stops-a-station")
	const year = 365 * 24 * 3600
	w := newHarness(t)
	g, entry := w.groups[0], copiesEntry(w, firstSecond+year, 1<<20)
	for index := range uint64(32) {
		if g.Check(nil, [][]byte{entry}) == nil {
			g.Apply(index, entry, g)
		}
	}
	if s := g.saved[firstSecond+year]; s != nil && s.count*packed.RecordSize > MaxBatchBytes {
		t.Errorf("entries of %d kB hold %d MB", 32*len(entry)>>10, s.count*packed.RecordSize>>20)
	}
}

func TestAnEntrySaysHowFarItSeals(t *testing.T) {
	if got := [3]reading.Second{SealIn(SealEntry(7)), SealIn(Close{Until: 9}.Entry()), SealIn(LossEntry(7))}; got != [3]reading.Second{7, 8, 0} {
		t.Error(got)
	}
}
