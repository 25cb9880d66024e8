package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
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
		if files, err := f.Adopt(t.Context(), adoption); files != 3 || err != nil {
			t.Errorf("%d files, %v", files, err)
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
