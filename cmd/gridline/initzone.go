package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ringsaturn/tzf"
	boundaries "github.com/ringsaturn/tzf-rel-lite"
	tzfpb "github.com/ringsaturn/tzf/gen/go/tzf/v1"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/api"
)

// zoneOfRoads returns the time zone in which most of the roads lie, and a sentence about the next if there is one.
// The machine's own zone says nothing, since it may be a server in UTC, or in another country.
func zoneOfRoads(roads api.Streets) (name, remark string, _ error) {
	var packed tzfpb.CompressedTimezones
	if err := proto.Unmarshal(boundaries.LiteCompressData, &packed); err != nil {
		return "", "", err
	}
	finder, err := tzf.NewFinderFromCompressed(&packed, tzf.SetDropPBTZ)
	if err != nil {
		return "", "", err
	}
	const mostSampled = 1000
	counts, total := map[string]int{}, 0
	for i := 0; i < len(roads.Features); i += 1 + len(roads.Features)/mostSampled {
		line := roads.Features[i].Geometry.Coordinates
		if zone := finder.GetTimezoneName(line[len(line)/2][0], line[len(line)/2][1]); zone != "" {
			counts[zone]++
			total++
		}
	}
	zones := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	switch len(zones) {
	case 0:
		return "", "", errors.New("the roads lie in no known time zone: give --tz")
	case 1:
		return zones[0], "", nil
	}
	return zones[0], fmt.Sprintf(" About %d%% of the roads lie in %s: to choose, give --tz.", max(1, 100*counts[zones[1]]/total), zones[1]), nil
}
