package reading

import "testing"

func TestARangeHasTheSectorsOfItsHeadingsAndNoOthers(t *testing.T) {
	for first := 0; first < 360; first++ {
		var want Sectors
		for last := first; last < first+360; last++ {
			r := HeadingsOf(first, last)
			want |= 1 << r.Last.Sector()
			if r.Sectors() != want {
				t.Fatalf("from %d to %d has the sectors %016b, and not %016b", first, last, r.Sectors(), want)
			}
		}
	}
}
