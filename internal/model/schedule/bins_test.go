package schedule

import (
	"maps"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestABinHasARowForJustTheBinsInWhichItsReadingsCanArrive(t *testing.T) {
	const start, length = reading.Second(1000), reading.Second(10)
	for _, late := range []reading.Second{0, 1, 9, 10, 11, 50} {
		for from := start - 1; from <= start+length; from++ {
			s := New(500, 60, 3600).Raised(late, 0).Raised(late+23, from)
			want := map[reading.Second]bool{}
			for second := start; second < start+length; second++ {
				for arrival := second; s.Takes(second, arrival); arrival++ {
					want[arrival/length*length] = true
				}
			}
			var chain []reading.Second
			for arrival := start; arrival != 0; arrival = s.NextArrivalBin(start, arrival, length) {
				chain = append(chain, arrival)
			}
			if !slices.Equal(chain, slices.Sorted(maps.Keys(want))) {
				t.Errorf("with late_s %d, raised from %d on, they are %v, and should be %v", late, from, chain, want)
			}
			for arrival := start; arrival < start+10*length; arrival += length {
				if has := s.OldestBinTaken(arrival, length) <= start; has != want[arrival] {
					t.Errorf("with late_s %d, raised from %d on, the bin of arrival %d has a row: %v", late, from, arrival, has)
				}
			}
		}
	}
}
