package api

import (
	"slices"
	"testing"
)

func TestACodeIsAnUpperBoundWhicheverAddedGracesItsStationKnows(t *testing.T) {
	const later = 6
	for stated := range 1 << later {
		all := []Grace{{GraceMS: 500, FromMS: 1}}
		for i := range later {
			all = append(all, Grace{GraceMS: 1500 + 1000*i, FromMS: int64(stated >> i & 1)})
		}
		list := ListGraces(all)
		if !slices.Equal(list.All(), all) {
			t.Fatalf("%v are listed as %v", all, list)
		}
		for heard := range 1 << later {
			code := 0
			for i, g := range all[1:] {
				if (stated|heard)>>i&1 == 0 {
					continue
				}
				if code++; list.Graces[min(code, len(list.Graces)-1)].GraceMS < g.GraceMS {
					t.Fatalf("a station's later grace %d is %v, and the list is %v", code-1, g, list.Graces)
				}
			}
		}
	}
}
