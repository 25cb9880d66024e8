package history

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/observation"
)

func TestAStepAddsUpWhatItsBinsObservedAlsoAfterCompaction(t *testing.T) {
	f := newFixture(t)
	q := f.queries[1] // by distance
	var bins []Bin
	for i, facts := range []observation.Facts{
		{Refusals: observation.Refusals{Refused: 12}, Silent: []city.StationID{2, 7}},
		{Refusals: observation.Refusals{Refused: 3, Saved: 20}, Silent: []city.StationID{7}},
		{Unobserved: binS / 2, Silent: []city.StationID{0, 2}},
		{},
	} {
		b := f.bin(q, tuesday.Add(time.Duration(i)*binS*time.Second), 0, []uint16{0, 0, 0, 900})
		b.WithoutHeading, b.WithoutClass = 5, 0
		b.Observe(facts)
		if i == 3 {
			b.Standing = unknownStanding
			b.forgetUnjudged()
		}
		bins = append(bins, b)
	}
	f.check(f.Write(t.Context(), bins[:2]))
	f.check(f.Write(t.Context(), bins[2:]))
	for range 2 {
		for _, want := range []struct {
			bins, silent      int
			observed          float64
			refused, standing uint64
			unknown           bool
		}{{1, 2, 0.25, 12, 3, false}, {2, 2, 1, 15, 6, false}, {4, 3, 0.875, 15, 9, true}} {
			a := f.ask(api.HistoryRequest{FromMS: tuesday.UnixMilli(), ToMS: tuesday.UnixMilli() + 1000*binS*int64(want.bins)})[1][0]
			if a.Observed != want.observed || a.Refused != want.refused || a.SilentStations != want.silent || a.Standing != want.standing || a.StandingUnknown != want.unknown {
				t.Errorf("got %+v, want %+v", a, want)
			}
			if newer := min(want.bins, 3); a.Unjudged.Heading != uint64(5*newer) || a.UnjudgedUnknown != want.unknown || a.SilentShare != float64(newer)/float64(want.bins) {
				t.Errorf("%d bins give %+v", want.bins, a)
			}
		}
		f.check(f.Compact(t.Context(), later, saturday))
	}
}

func TestJoinedImportsAddUpTheirUnjudgedReadingsUnlessOneIsTooOldToKnow(t *testing.T) {
	older := []byte{0, 1, 0, 9, 0, 1, 9, 1} // one reading, as 0.9.0 packed it
	newer := (&Bin{Observed: 1, WithoutHeading: 3, WithoutClass: 400}).Pack(nil)
	for want, packed := range map[[2]int64][]byte{{6, 800}: slices.Concat(newer, newer), {api.NotKnown, api.NotKnown}: slices.Concat(newer, older)} {
		var joined Bin
		parts, err := (&Bin{Parts: packed}).parts()
		if err != nil || len(parts) != 2 || joined.join(parts, 0) != nil || [2]int64{joined.WithoutHeading, joined.WithoutClass} != want {
			t.Errorf("got %+v, %v; want %v", joined, err, want)
		}
	}
}

func TestAStepWithNoSelectedBinWasNotObserved(t *testing.T) {
	a := newFixture(t).ask(api.HistoryRequest{FromMS: tuesday.UnixMilli(), ToMS: tuesday.Add(time.Hour).UnixMilli(), Days: "sat"})[0][0]
	if a.Observed != 0 {
		t.Errorf("it passes for an empty road: %+v", a)
	}
}
