package groups

import (
	"reflect"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAPredecessorThatWasGivenTwoSuccessorsIsDropped(t *testing.T) {
	members := []city.StationID{0, 1, 2}
	stored := view.Group{Members: members, Epoch: 90, First: 190, Predecessors: []view.Group{{Members: members, First: 100, End: 190}}}
	recalled := view.Group{Members: members, Epoch: 50, First: 150}
	if g := mergeRows(stored, recalled); g.Epoch != 90 || len(g.Predecessors) > 0 || g.LostAt != 190 {
		t.Errorf("%+v", g)
	}
	if g := mergeRows(stored, view.Group{Members: members, First: 100}); !reflect.DeepEqual(g, stored) {
		t.Errorf("a row that is only old changes it to %+v", g)
	}
}

func TestARecalledDestinationMayHaveHadSlotsInAPredecessorsSeconds(t *testing.T) {
	members := []city.StationID{0, 1, 2}
	stored := view.Group{Members: members, Epoch: 90, First: 190, Predecessors: []view.Group{{Members: members, First: 100, End: 190, NoDestinations: true}}}
	g := mergeRows(stored, view.Group{Members: members, First: 100, Destinations: []city.StationID{3}})
	if g.Predecessors[0].NoDestinations || !stored.Predecessors[0].NoDestinations {
		t.Errorf("%+v is now %+v", stored, g)
	}
}
