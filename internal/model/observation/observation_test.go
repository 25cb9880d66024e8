package observation

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
)

func TestRefusedReadingsBoundObservedOnlyWhereTheyOutnumberTheSaved(t *testing.T) {
	for name, c := range map[string]struct {
		facts  Facts
		status answer.Status
		count  uint64
		want   float64
	}{
		"normal running":               {Facts{}, answer.OK, 5, 1},
		"an outage":                    {Facts{Unobserved: 15}, answer.OK, 5, 0.75},
		"as many refused as counted":   {Facts{Refusals: Refusals{Refused: 30}}, answer.OK, 30, 1},
		"more refused":                 {Facts{Refusals: Refusals{Refused: 60}}, answer.OK, 30, 0.333333},
		"all refused":                  {Facts{Refusals: Refusals{Refused: 1}}, answer.Empty, 0, 0},
		"an empty street, a busy cell": {Facts{Refusals: Refusals{Refused: 30, Saved: 900}}, answer.Empty, 0, 1},
		"a worse outage beside them":   {Facts{Unobserved: 45, Refusals: Refusals{Refused: 60}}, answer.OK, 30, 0.25},
		"a street's feed is shed":      {Facts{Refusals: Refusals{Shed: 10, Saved: 900}}, answer.OK, 30, 0.75},
		"and the group too":            {Facts{Unobserved: 30, Refusals: Refusals{Shed: 10}}, answer.OK, 30, 0.375},
		"shed, and withheld":           {Facts{Refusals: Refusals{Shed: 1}}, answer.Withheld, 3, 0},
		"a count that is withheld":     {Facts{Refusals: Refusals{Refused: 60}}, answer.Withheld, 3, 0},
	} {
		a := answer.Answer{Status: c.status}
		c.facts.Describe(&a, 60, c.count)
		if a.Observed != c.want || a.Refused != c.facts.Refused {
			t.Errorf("%s: %+v", name, a)
		}
	}
}

func TestAddingChangesNoSharedListOfStations(t *testing.T) {
	shared := append(make([]city.StationID, 0, 8), 2, 5)
	sum := Facts{Silent: shared}
	sum.Add(Facts{Silent: []city.StationID{1, 5, 9}})
	if !slices.Equal(sum.Silent, []city.StationID{1, 2, 5, 9}) || !slices.Equal(shared[:3], []city.StationID{2, 5, 0}) {
		t.Errorf("the sum has %v, and the list %v", sum.Silent, shared[:3])
	}
}
