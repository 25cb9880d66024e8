package gtfs

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/gridline/gridline/internal/model/reading"
)

// RouteTag returns the tag of a route's vehicles, which is its id after a prefix. A report without a route has none.
//
// Many agencies' ids are too long for a tag, or have other characters. Those become a colon and eleven digits of a hash.
// Two ids may then share a tag, as may two that differ only in case, so GiveTags checks all ids of a schedule. Tags are stored, so this never changes.
func RouteTag(prefix, id string) reading.Tag {
	if id == "" {
		return reading.NoTag
	}
	tag, err := reading.ParseTag(prefix + id)
	if err != nil {
		sum := sha256.Sum256([]byte(prefix + id))
		digits := strconv.FormatUint(binary.BigEndian.Uint64(sum[:])|1<<63, 36)
		tag, _ = reading.ParseTag(":" + digits[len(digits)-reading.MaxTagLength+1:])
	}
	return tag
}

// GiveTags sets the Tag of some routes of one schedule. It fails if any other route of that would have the same.
func GiveTags(routes []Route, prefix string) error {
	if len(routes) == 0 {
		return nil
	}
	ids := map[reading.Tag][]string{}
	for id := range routes[0].allIDs {
		ids[RouteTag(prefix, id)] = append(ids[RouteTag(prefix, id)], id)
	}
	for i := range routes {
		r := &routes[i]
		r.Tag = RouteTag(prefix, r.id)
		if same := ids[r.Tag]; len(same) > 1 {
			return fmt.Errorf("the routes %q would all have the tag %q, and be counted together", slices.Sorted(slices.Values(same)), r.Tag)
		}
	}
	return nil
}
