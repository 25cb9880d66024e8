package gateway

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAListingStaysAsItWasWhileQueriesComeAndGo(t *testing.T) {
	h, random := newHarness(t, 500), rand.New(rand.NewPCG(1, 0))
	var listings []Listing
	var want [][]string
	for range 5000 {
		if id := fmt.Sprint(random.IntN(4 * listedPerBlock)); random.IntN(3) == 0 {
			h.drop(id)
		} else {
			h.add(id, 1, 1)
		}
		if random.IntN(50) == 0 {
			listings, want = append(listings, h.g.Listing()), append(want, slices.Sorted(maps.Keys(h.view.Queries)))
		}
	}
	for i, listing := range listings {
		var got []string
		for row := range listing.All() {
			got = append(got, row.Query.ID)
		}
		slices.Sort(got)
		if !slices.Equal(got, want[i]) {
			t.Fatalf("listing %d has %v, and not %v", i, got, want[i])
		}
	}
}
