package archive

import (
	"errors"
	"os"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAnotherClusterAdoptsEachReadingOnceThatIsNeitherMaskedNorOfItsOwnTime(t *testing.T) {
	old := newFixture(t)
	old.Cluster = "old"
	old.writePieces(midnight, midnight+past.Hour+1800, 500)
	old.must(old.Compact(t.Context(), midnight+past.Hour))
	f := newFixture(t)
	f.dir, f.Store = old.dir, old.Store
	adoption := Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + past.Hour + 1000, Masked: []view.Span{{From: midnight + 10, Through: midnight + 19}}}
	for range 2 {
		if done, err := f.Adopt(t.Context(), adoption); done.ArchiveFiles != 3 || err != nil {
			t.Errorf("%d files, %v", done.ArchiveFiles, err)
		}
	}
	want := slices.DeleteFunc(old.given, func(r record) bool {
		due := reading.Second(r.Second) + reading.Second(r.Delay)
		return due >= adoption.Before || (due-midnight)/10 == 1
	})
	if _, _, gaps := f.readAll(firstHour); !same(f.inDays(), want) || !slices.Equal(gaps, []past.Extent{{From: midnight + 10, To: midnight + 20}}) {
		t.Errorf("it has %d of %d readings, and the gaps %v", len(f.inDays()), len(want), gaps)
	}

	file := f.City.File
	file.CellM = 400
	other, err := city.New(file)
	f.must(err)
	f.City = other
	if _, err := f.Adopt(t.Context(), adoption); !errors.Is(err, ErrOtherCity) {
		t.Errorf("a city with other cells gets %v", err)
	}
}

func TestAnAdoptionCountsEachReadingThatItLeavesOut(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	old.Cluster, f.dir, f.Store = "old", old.dir, old.Store
	old.writePieces(midnight, midnight+past.Hour, 500)
	adoption := Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + 1000, Masked: []view.Span{{From: midnight + 100, Through: midnight + 199}}}
	want := api.Omissions{
		{Reason: api.OmittedMasked, Span: api.Span{FromMS: (midnight + 100).Millis(), ToMS: (midnight + 200).Millis()}},
		{Reason: api.OmittedOverlap, Span: api.Span{FromMS: adoption.Before.Millis(), ToMS: (midnight + past.Hour).Millis()}},
	}
	for _, r := range old.given {
		if due := reading.Second(r.Second) + reading.Second(r.Delay); (due-midnight)/100 == 1 {
			want[0].Readings++
		} else if due >= adoption.Before {
			want[1].Readings++
		}
	}
	if done, err := f.Adopt(t.Context(), adoption); err != nil || !slices.Equal(done.LeftOut, want) {
		t.Errorf("got %+v for %+v (%v)", done.LeftOut, want, err)
	}
}

func TestAnArchiveOfOnlyOtherStationsIsRefused(t *testing.T) {
	for _, files := range []string{"pieces", "days"} {
		old, f := newFixture(t), newFixture(t)
		old.Cluster, f.Store = "old", old.Store
		b := &past.Block{Extent: past.Extent{Home: 77, From: midnight, To: midnight + past.Hour}}
		old.must(old.write(t.Context(), old.fileOf(b.Extent, recorded, map[string]stage{"pieces": piece, "days": published}[files]), b))
		if _, err := f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + day}); !errors.Is(err, ErrOtherCity) {
			t.Errorf("with %s: %v", files, err)
		}
	}
}

func TestAFileThatWasCopiedInPartIsReportedAndAdoptedOnceItIsWhole(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	old.Cluster, f.dir, f.Store = "old", old.dir, old.Store
	old.writePieces(midnight, midnight+past.Hour, 500)
	pieces, err := old.list(t.Context(), old.recentFolder())
	old.must(err)
	data := make([]byte, pieces[1].size)
	old.must(old.Store.ReadAt(t.Context(), pieces[1].path, data, 0))
	adoptWith := func(data []byte) api.Omissions {
		old.must(old.Store.Remove(t.Context(), pieces[1].path))
		old.must(old.Store.Write(t.Context(), pieces[1].path, data))
		done, err := f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + day})
		f.must(err)
		return done.LeftOut
	}
	if got := adoptWith(data[:len(data)/2]); len(got) != 1 || got[0].Reason != api.OmittedDamaged || got[0].Files != 1 {
		t.Errorf("%+v", got)
	}
	if got := adoptWith(data); len(got) > 0 || !same(f.inDays(), old.given) {
		t.Errorf("it then has %d of %d readings, and leaves out %+v", len(f.inDays()), len(old.given), got)
	}
}

func TestTheTimeBetweenTwoClustersIsMissingAlsoWithinOneBin(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	old.Cluster, f.dir, f.Store = "old", old.dir, old.Store
	old.writePieces(midnight, midnight+1800, 500)
	between := past.Extent{From: midnight + 1800, To: midnight + 1900}
	for range 2 {
		_, err := f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: midnight, Before: between.To})
		f.must(err)
	}
	if _, notes, gaps := f.readAll(Want{Extent: between}); len(gaps) > 0 || (&past.Block{Notes: notes}).Complete() { // Questions take a gap there as empty.
		t.Errorf("it has the notes %v and the gaps %v", notes, gaps)
	}
}

func TestReadingsWithLaterGracesAreAdoptedWhereTheNewClusterWasIdle(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	old.Cluster, f.dir, f.Store = "old", old.dir, old.Store
	b := old.block(midnight, midnight+past.Hour, 500)
	b.Later = []schedule.Grace{{Delay: schedule.MaxDelay}}
	old.must(old.Write(t.Context(), b))
	idle := func(_, to reading.Second) reading.Second { return to }
	f.must(f.Write(t.Context(), &past.Block{Extent: past.Extent{From: midnight + 2700, To: midnight + past.Hour}}))
	_, err := f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + 2700, Idle: idleUntil(idle)})
	f.must(err)
	if got, _, _ := f.readAll(firstHour); len(got) != len(old.given) {
		t.Errorf("it has %d of %d readings", len(got), len(old.given))
	}
}

func TestReadingsThatAnImportKeepsOutAreCounted(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	old.Cluster, f.dir, f.Store = "old", old.dir, old.Store
	old.writePieces(midnight, midnight+900, 500)
	want := api.Omissions{{Reason: api.OmittedImported, Span: spanOf(past.Extent{From: midnight, To: midnight + 900}), Readings: len(old.given)}}
	old.writePieces(midnight+900, midnight+1800, 500)
	old.must(old.importBlock(t.Context(), old.block(midnight+1800, midnight+2700, 10), overIdle+1))
	f.must(f.importBlock(t.Context(), f.block(midnight, midnight+900, 10), overIdle+1))
	for range 2 {
		if done, err := f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + day}); err != nil || !slices.Equal(done.LeftOut, want) {
			t.Errorf("got %+v for %+v (%v)", done.LeftOut, want, err)
		}
	}
}

func TestDamageInTheMiddleOfAFileIsReportedByItsAdoption(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	f.Cluster, f.Store = "new", old.Store
	old.writePieces(midnight, midnight+900, 5000)
	name := old.files("recent/*")[0]
	data, err := os.ReadFile(name)
	old.must(err)
	data[len(data)/2] ^= 0xff
	old.must(os.WriteFile(name, data, 0o600))
	if _, notes, _ := old.readAll(firstHour); (&past.Block{Notes: notes}).Complete() {
		panic("the file is not damaged")
	}
	done, err := f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + day})
	if f.must(err); len(done.LeftOut) != 1 || done.LeftOut[0].Reason != api.OmittedDamaged {
		t.Errorf("%+v", done)
	}
}

func TestAnOverlapDoesNotReplaceWhatTheDayBeforeHadDueInIt(t *testing.T) {
	for _, idleBefore := range []bool{false, true} {
		old, f := newFixture(t), newFixture(t)
		old.Cluster, f.dir, f.Store = "old", old.dir, old.Store
		var err error
		f.City.Schedule, err = f.City.Schedule.With([]int{10_500}, midnight-900)
		f.must(err)
		old.writePieces(midnight-900, midnight, 10)
		old.given = nil
		old.writePieces(midnight, midnight+900, 10)
		want := old.given
		if !idleBefore {
			f.writePieces(midnight, midnight+900, 50)
			want = f.given
		}
		idle := func(from, to reading.Second) reading.Second {
			if from < midnight && !idleBefore {
				return from
			}
			return to
		}
		for _, start := range []reading.Second{midnight - day, midnight} {
			_, err = f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: start, Before: midnight - 900, Idle: idleUntil(idle)})
			f.must(err)
		}
		if got, _, _ := f.readAll(firstHour); !same(got, want) {
			t.Errorf("it has %d readings for %d; idle before midnight: %v", len(got), len(want), idleBefore)
		}
	}
}

// idleUntil returns an Adoption.Idle that knows of one stretch at most, at the start of each span.
func idleUntil(end func(from, to reading.Second) reading.Second) func(from, to reading.Second) ([]past.Extent, error) {
	return func(from, to reading.Second) ([]past.Extent, error) {
		return past.Common([]past.Extent{{From: from, To: to}}, []past.Extent{{To: end(from, to)}}), nil
	}
}

func TestAnAdoptionThatRunsOutOfTimeIsFinishedByTheNext(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	old.Cluster, f.dir, f.Store = "old", old.dir, old.Store
	old.writePieces(midnight, midnight+past.Hour, 500)
	for _, want := range []error{ErrOutOfTime, ErrOutOfTime, ErrOutOfTime, nil} {
		if _, err := f.Adopt(t.Context(), Adoption{Other: old.Archive, Midnight: midnight, Before: midnight + day, Deadline: time.Unix(1, 0)}); !errors.Is(err, want) {
			t.Fatalf("got %v for %v", err, want)
		}
	}
	if !same(f.inDays(), old.given) {
		t.Errorf("it has %d of %d readings", len(f.inDays()), len(old.given))
	}
}

func TestAClustersOwnReadingsAreNotCalledLeftOutWhenTheyComeBack(t *testing.T) {
	const moved, end = midnight + 1800, midnight + past.Hour
	for name, began := range map[string]reading.Second{"after it": moved, "beside it": moved - 500} {
		t.Run(name, func(t *testing.T) {
			first, second, third := newFixture(t), newFixture(t), newFixture(t)
			first.Cluster, second.Cluster, second.Store, third.Store = "first", "second", first.Store, first.Store
			leftOut := func(to, from *fixture, before reading.Second, idle func(from, to reading.Second) ([]past.Extent, error)) (readings int) {
				done, err := to.Adopt(t.Context(), Adoption{Other: from.Archive, Midnight: midnight, Before: before, Idle: idle})
				to.must(err)
				for _, o := range done.LeftOut {
					readings += o.Readings
				}
				return readings
			}
			first.writePieces(midnight, moved, 500)
			leftOut(second, first, began, idleUntil(func(_, to reading.Second) reading.Second { return to }))
			if n := leftOut(first, second, midnight, nil); n != 0 {
				t.Errorf("%d of its own readings are left out", n)
			}
			second.writePieces(moved, end, 500)
			second.must(second.Compact(t.Context(), end+past.Hour))
			leftOut(third, second, end, nil)
			for _, from := range []*fixture{second, third} {
				if n := leftOut(first, from, midnight, nil); n != len(second.given) {
					t.Errorf("%d readings are left out of %s, and it lacks %d", n, from.Cluster, len(second.given))
				}
			}
		})
	}
}

// movedAway returns a cluster with half an hour of readings, and another that has adopted them.
func movedAway(t *testing.T) (first, second *fixture, adoption Adoption) {
	first, second = newFixture(t), newFixture(t)
	first.Cluster, second.dir, second.Store = "first", first.dir, first.Store
	first.writePieces(midnight, midnight+1800, 500)
	adoption = Adoption{Other: first.Archive, Midnight: midnight, Before: midnight + 1800}
	_, err := second.Adopt(t.Context(), adoption)
	second.must(err)
	return first, second, adoption
}

func TestAClustersOwnReadingsAreLeftOutIfItsCopyIsDamaged(t *testing.T) {
	first, second, _ := movedAway(t)
	pieces, err := first.list(t.Context(), first.recentFolder())
	first.must(err)
	piece := slices.MaxFunc(pieces, func(f, g file) int { return int(f.size - g.size) })
	data := make([]byte, piece.size)
	first.must(first.Store.ReadAt(t.Context(), piece.path, data, 0))
	data[len(data)/2] ^= 0xff
	first.must(first.Store.Write(t.Context(), piece.path, data))
	done, err := first.Adopt(t.Context(), Adoption{Other: second.Archive, Midnight: midnight, Before: midnight})
	if first.must(err); len(done.LeftOut) != 1 || done.LeftOut[0].FromMS > piece.From.Millis() || done.LeftOut[0].ToMS != piece.To.Millis() {
		t.Errorf("the other has the only good copy of %v, and %+v is left out", piece.Extent, done.LeftOut)
	}
}

func TestAClustersOwnReadingsAreNotCalledLeftOutIfTheirAdoptionWasKilled(t *testing.T) {
	known.Bug(t, "a-restore-takes-a-clusters-own-bins-for-lost")
	first, second, adoption := movedAway(t)
	for _, s := range second.City.Stations { // It had not written these yet.
		second.must(second.Store.Remove(t.Context(), path.Join(second.dayFolder(s.ID, midnight), originsName)))
	}
	_, err := second.Adopt(t.Context(), adoption)
	second.must(err)
	done, err := first.Adopt(t.Context(), Adoption{Other: second.Archive, Midnight: midnight, Before: midnight})
	if first.must(err); len(done.LeftOut) > 0 {
		t.Errorf("%+v", done.LeftOut)
	}
}
