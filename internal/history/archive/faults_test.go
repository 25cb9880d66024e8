package archive

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

func (f *fixture) wantAllOnce(when any) {
	f.t.Helper()
	if got, _, _ := f.readAll(firstHour); !same(got, f.given) || !same(f.inDays(), f.given) {
		f.t.Fatalf("%v: of %d readings it has %d, and other programs find %d", when, len(f.given), len(got), len(f.inDays()))
	}
}

func TestAPieceThatLacksFramesYieldsToAWholeOneWheneverEitherLands(t *testing.T) {
	for _, order := range []string{"wl", "lw", "wcl", "lcw"} {
		f := newFixture(t)
		whole := f.block(midnight, midnight+900, 10)
		for _, step := range order + "c" {
			switch step {
			case 'w':
				f.must(f.Write(t.Context(), whole))
			case 'l':
				for _, from := range []reading.Second{midnight, midnight + 900} {
					f.must(f.Write(t.Context(), past.OutOfReach(past.Extent{From: from, To: from + 900}, f.City.Schedule)))
				}
			case 'c':
				f.must(f.Compact(t.Context(), midnight+past.Hour))
			}
		}
		f.wantAllOnce(order)
	}
}

func TestAnImportThatStopsAnywhereLosesAndRepeatsNothing(t *testing.T) {
	for changes := range 5 {
		f := newFixture(t)
		longer := f.block(midnight, midnight+past.Hour, 100)
		shorter := *longer
		shorter.To = midnight + 1800
		f.must(f.importBlock(t.Context(), &shorter, 1))
		stopping := *f.Archive
		stopping.Store = &failing{f.Store, changes}
		_ = stopping.importBlock(t.Context(), longer, 2)
		if got, _, _ := f.readAll(Want{Extent: shorter.Extent}); !same(got, f.records(nil, &shorter)) || len(f.inDays()) > len(f.given) {
			t.Fatalf("after %d changes the earlier import has %d readings, in %v", changes, len(got), f.files("day=*/*/*"))
		}
		f.must(f.importBlock(t.Context(), longer, 2))
		f.wantAllOnce(changes)
	}
}

// importBin gives the Imports some readings of home 0, with their rows in a note of their own, and returns that.
func (f *fixture) importBin(start reading.Second, count int) string {
	readings := slices.Repeat([]reading.Reading{{Time: start.Millis(), Position: f.City.Grid.Bounds(f.City.CellsOf(0)[0]).Min}}, count)
	for i := range readings[:len(f.tags)] {
		readings[i].Tag = f.tags[i]
	}
	rows := AppendRows(AppendRows(nil, readings[:count/2], start), readings[count/2:], start)
	note, err := f.Imports().WriteNote(f.t.Context(), api.Note{DayMS: start.Millis(), Data: rows})
	f.must(err)
	b := api.BatchBin{StartMS: start.Millis()}
	b.Rows, b.RowsChecksum, b.Counts = []api.Extent{{Note: note, Size: len(rows)}}, xxhash.Sum64(rows), (&history.Bin{Count: uint64(count), Observed: 1}).Pack(nil)
	to := &history.Destination{Bin: reading.Second(f.City.HistoryBinS), ImportedMS: (midnight + day).Millis()}
	to.Queries = append(to.Queries, ImportsQuery)
	_, _, err = f.ImportBatch(f.t.Context(), api.Batch{Bins: []api.BatchBin{b}, Replace: true}, to, midnight+day)
	f.must(err)
	return note
}

func (f *fixture) wantCount(want int) {
	f.t.Helper()
	if got, _, _ := f.readAll(firstHour); len(got) != want || len(f.inDays()) != want {
		f.t.Fatalf("of %d readings it has %d, and other programs find %d", want, len(got), len(f.inDays()))
	}
}

func TestTheRowsOfImportsOutlastTheirCompaction(t *testing.T) {
	f := newFixture(t)
	f.importBin(midnight, 3)
	f.importBin(midnight+300, 4)
	f.must(f.Imports().Compact(t.Context(), time.Now().AddDate(100, 0, 0), time.Time{}))
	f.must(f.WriteImported(t.Context(), midnight))
	f.wantCount(7)
}

func TestABinWhoseRowsAreLostKeepsItsReadingsAndHoldsUpNoOther(t *testing.T) {
	f := newFixture(t)
	f.importBin(midnight, 3)
	note := f.importBin(midnight+300, 4)
	f.must(f.WriteImported(t.Context(), midnight))
	f.must(os.Remove(f.files("_imports/_imports/*/" + note)[0]))
	f.importBin(midnight+600, 5)
	if err := f.WriteImported(t.Context(), midnight); !errors.Is(err, history.ErrRowsLost) || !strings.Contains(err.Error(), "T00:05:00Z") {
		t.Errorf("it says %v", err)
	}
	f.wantCount(12)
}

func TestAnImportCountsThoughEarlierOnesHaveLostTheirBins(t *testing.T) {
	f := newFixture(t)
	f.importBin(midnight, 3)
	f.importBin(midnight+300, 4)
	f.must(f.WriteImported(t.Context(), midnight))
	f.must(os.Remove(f.files("_imports/day=*/s00300*")[0]))
	f.importBin(midnight, 5)
	f.must(f.WriteImported(t.Context(), midnight))
	f.wantCount(9)
}

func TestAFileWithoutAVersionIsMadeAgainFromItsImports(t *testing.T) {
	f := newFixture(t)
	f.importBin(midnight, 3)
	f.importBin(midnight+300, 4) // It has no file, and gets none.
	stale := f.block(midnight, midnight+300, 100)
	f.must(f.write(t.Context(), f.fileOf(stale.Extent, recorded, published), stale))
	f.wantAllOnce("as it was stored")
	f.must(f.TidyImported(t.Context(), time.Time{}))
	f.wantCount(3)
	f.Store = &failing{f.Store, 0}
	f.must(f.TidyImported(t.Context(), time.Time{}))
}

func TestCompactionGoesAroundPiecesThatAreUnreadableOrDamaged(t *testing.T) {
	f, files := newFixture(t), &memfiles.Store{}
	f.Store = files
	f.writePieces(midnight, midnight+2*past.Hour, 10)
	pathAt := func(from reading.Second) string {
		return f.fileOf(past.Extent{From: from, To: from + 900}, recorded, piece).path
	}
	unreadable, damaged := pathAt(midnight), pathAt(midnight+past.Hour+900)
	f.must(files.Write(t.Context(), damaged, []byte("damaged")))
	files.Before = func(_, name string) error { return map[string]error{unreadable: errors.New("a bad sector")}[name] }
	err := f.Compact(t.Context(), midnight+2*past.Hour)
	if left, _ := f.list(t.Context(), f.recentFolder()); err == nil || len(left) != 4+1 || left[4].path != damaged {
		t.Errorf("it says %v, and leaves %d pieces", err, len(left))
	}
}

func TestAPieceThatIsWrittenAgainDuringAReadIsNotTakenForDamaged(t *testing.T) {
	f := newFixture(t)
	f.writePieces(midnight, midnight+900, 10)
	l, err := f.List(t.Context())
	f.must(err)
	f.writePieces(midnight, midnight+900, 1000)
	if _, err := l.Read(t.Context(), firstHour, func(*past.Block) {}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}

func TestDaysThatAClockHasSkippedExpireNothing(t *testing.T) {
	f := newFixture(t)
	expireAfter := func(days reading.Second, blockOf func(past.Extent) *past.Block) {
		for i := range reading.Second(5) {
			from := midnight + (days+i)*day
			f.must(f.Write(t.Context(), blockOf(past.Extent{From: from, To: from + 900})))
		}
		f.must(errors.Join(f.Compact(t.Context(), midnight+99*day), f.Expire(t.Context(), midnight+99*day, 2)))
	}
	f.writePieces(midnight, midnight+900, 10)
	expireAfter(1, past.Unwatched)
	f.wantAllOnce("after the leap")
	f.must(os.WriteFile(filepath.Join(f.files("day=*")[0], ".DS_Store"), nil, 0o644))
	expireAfter(6, func(e past.Extent) *past.Block { return &past.Block{Extent: e} })
	if len(f.files("day=*")) != 3 {
		t.Errorf("after days of empty roads it has %v", f.files("day=*"))
	}
}

func TestImportedReadingsKeepTheirTags(t *testing.T) {
	f := newFixture(t)
	f.tags = []reading.Tag{1, reading.NoTag, 2, reading.NoTag, 2}
	f.importBin(midnight, 6)
	f.must(f.WriteImported(t.Context(), midnight))
	counts := map[string]int{}
	for _, r := range f.inDays() {
		counts[r.Tag]++
	}
	if !maps.Equal(counts, map[string]int{"": 3, "0": 1, "1": 2}) {
		t.Error(counts)
	}
}
