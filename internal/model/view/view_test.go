package view

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
)

func TestASnapshotDropsWhatItDoesNotList(t *testing.T) {
	var v View
	v.Apply(&Update{Revision: 1, Queries: Changes[string, *Query]{Put: map[string]*Query{"a": {}, "b": {}, "c": {}}}})
	whole := &Update{Revision: 5, Queries: Changes[string, *Query]{Put: map[string]*Query{"b": {}}}}
	v.Apply(whole)
	if len(v.Queries) != 1 || !slices.Equal(whole.Queries.Drop, []string{"a", "c"}) {
		t.Fatalf("kept %v and dropped %v", v.Queries, whole.Queries.Drop)
	}
}

func TestARetiredGroupDoesNotHoldUpARaise(t *testing.T) {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.01}, {ID: 2, Lat: 0.01}}, LateS: 300})
	if err != nil {
		t.Fatal(err)
	}
	v := View{City: c, Groups: map[city.StationID]Group{
		0: {Epochs: []epoch.Epoch{{First: 100, LateS: 300}}},
		9: {Retired: true, Epochs: []epoch.Epoch{{First: 50, Closed: true}}},
	}}
	if from, lacking := v.TakenUp(int(c.Schedule.GraceMS(300))); from != 100 || lacking != nil {
		t.Errorf("it holds from %d, but not for %v", from, lacking)
	}
}

func TestARetiredGroupDoesNotHideAStop(t *testing.T) {
	v := View{Groups: map[city.StationID]Group{
		0: {Epochs: []epoch.Epoch{{First: 10, End: 9000, Record: epoch.Link{Second: 99}, Closed: true}, {First: 9000}}},
		9: {Retired: true, First: 150, Epochs: []epoch.Epoch{{First: 150, Closed: true}}},
	}}
	if early, late := v.EndOfStop(120), v.EndOfStop(200); early != 120 || late != 9000 {
		t.Errorf("the stop ends at %d before the group has retired, and at %d after that", early, late)
	}
}
