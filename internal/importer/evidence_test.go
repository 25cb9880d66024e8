package importer

import "testing"

func TestAFewZerosAtRestAreTakenForChance(t *testing.T) {
	for _, c := range []struct {
		standing, moving headingCounts
		want             bool
	}{
		{headingCounts{3202, 8}, headingCounts{22377, 32}, false},
		{headingCounts{100, 1}, headingCounts{1000, 3}, false},
		{headingCounts{3202, 80}, headingCounts{22377, 32}, true},
		{headingCounts{10, 10}, headingCounts{100, 10}, true},
	} {
		if v := (variety{standing: c.standing, moving: c.moving}); v.writesZeroAtRest() != c.want {
			t.Errorf("%+v", c)
		}
	}
}
