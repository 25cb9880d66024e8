package gtfs

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// GiveTags sets the Tag of some routes of one schedule. It fails if any other route of that would have the same.
func GiveTags(routes []Route, prefix string) error {
	if len(routes) == 0 {
		return nil
	}
	ids := map[reading.Tag][]string{}
	for id := range routes[0].allIDs {
		ids[reading.RouteTag(prefix, id)] = append(ids[reading.RouteTag(prefix, id)], id)
	}
	for i := range routes {
		r := &routes[i]
		r.Tag = reading.RouteTag(prefix, r.id)
		if same := ids[r.Tag]; len(same) > 1 {
			return fmt.Errorf("the routes %q would all have the tag %q, and be counted together", slices.Sorted(slices.Values(same)), r.Tag)
		}
	}
	return nil
}
