package archive

import (
	"os"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// rot changes a byte in the middle of a file, and not its date.
func (f *fixture) rot(name string) {
	info, err := os.Stat(name)
	f.must(err)
	data, err := os.ReadFile(name)
	f.must(err)
	data[len(data)/2] ^= 0xff
	f.must(os.WriteFile(name, data, 0o600))
	f.must(os.Chtimes(name, info.ModTime(), info.ModTime()))
}

func TestACompactedFileThatRotsIsReplacedAsFarAsItCanBe(t *testing.T) {
	const end = midnight + past.Hour
	for _, kept := range []reading.Second{midnight, midnight + 1800} {
		f, blocks := newFixture(t), map[reading.Second]*past.Block{}
		for from := midnight; from < end; from += 900 {
			blocks[from] = f.block(from, from+900, 5000)
			f.must(f.Write(t.Context(), blocks[from]))
		}
		f.must(f.Compact(t.Context(), end))
		scrubber, rewritable := Scrubber{Archive: f.Archive}, past.Extent{From: kept, To: end}
		wantGaps := func(expiring reading.Second, want ...past.Extent) {
			t.Helper()
			span := Rewritable{From: kept, To: func(city.StationID) reading.Second { return end }, Expiring: expiring}
			if gaps, err := scrubber.Gaps(t.Context(), []city.StationID{0}, span); err != nil || !slices.Equal(gaps, want) {
				t.Fatalf("it finds %v for %v (%v)", gaps, want, err)
			}
		}
		wantGaps(midnight)
		f.rot(f.files("day=*/*/*")[0])
		wantGaps(kept+1, rewritable)
		for from := kept; from < end; from += 900 {
			f.must(f.WriteAgain(t.Context(), blocks[from]))
		}
		err := f.Compact(t.Context(), end)
		wantGaps(kept + 1)
		want := slices.DeleteFunc(f.given, func(r taggedRecord) bool { return reading.Second(r.Second)+reading.Second(r.Age) < kept })
		if got, notes, _ := f.readAll(Want{Extent: rewritable}); !same(got, want) || len(notes) > 0 {
			t.Errorf("it has %d of %d readings, and the notes %v", len(got), len(want), notes)
		}
		if kept == midnight && (err != nil || !same(f.inDays(), want)) || kept > midnight && len(f.files("day=*/*/*.parquet")) != 1 {
			t.Errorf("the day has %v (%v)", f.files("day=*/*/*"), err)
		}
	}
}
