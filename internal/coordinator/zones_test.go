package coordinator

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAGroupIsShortOfZonesOnlyIfTheClusterHasAnother(t *testing.T) {
	v := &view.View{Nodes: map[string]view.Node{}, Groups: map[city.StationID]view.Group{
		0: {Members: []city.StationID{0, 1, 2}},
		1: {Members: []city.StationID{0, 1, 3}},
	}}
	for id, zone := range []string{"a", "b", "c", "a"} {
		v.Nodes[city.StationID(id).Name()] = view.Node{Role: view.Station, Zone: zone}
	}
	if short := groupsShortOfZones(v); short != 1 {
		t.Errorf("%d groups are short in three zones", short)
	}
	v.Nodes["station-2"] = view.Node{Role: view.Station, Zone: "c", Draining: true}
	if short := groupsShortOfZones(v); short != 0 {
		t.Errorf("%d groups are short after the third zone was drained", short)
	}
}
