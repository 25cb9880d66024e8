package travel

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

// edited returns the town with other properties for one street, as its file has it.
func edited(t *testing.T, id string, edit func(*api.StreetProperties)) Roads {
	before := newTown(t)
	all := before.Streets()
	for i := range all {
		if all[i].ID == id {
			edit(&all[i].Properties)
		}
	}
	m, _, err := roads.NewMap(all, before.Options())
	if err != nil || m.Version() == before.Version() {
		t.Fatal("no new version: ", err)
	}
	file, _ := m.Encode()
	if m, err = roads.DecodeMap(file); err != nil {
		t.Fatal(err)
	}
	if again, _ := roads.VersionOf(m.Streets(), m.Options()); again != m.Version() {
		t.Error("the map's streets have another version than the map")
	}
	return Roads{Map: m}
}

func TestARouteGoesOnlyWhereItsVehiclesMay(t *testing.T) {
	buses := reading.Classes(0).With(reading.Bus)
	for _, c := range []struct {
		closed   string
		classes  reading.Classes
		from, to float64
		metres   float64
	}{
		{"car both 50-52", 0, 50, 550, 1100}, {"car both 50-52", buses, 50, 550, 500}, {"car back 0-190", 0, 50, 550, 500},
		{"car both 50-52", 0, 50, 240, 190}, {"car both 50-52", 0, 550, 260, 290}, {"car back 50-52", 0, 550, 240, 0},
	} {
		town := edited(t, "b", func(p *api.StreetProperties) { p.Closed = c.closed })
		town.Classes = c.classes
		route, _ := town.between(at(c.from, 0), at(c.to, 0))
		if got := route.Describe().LengthM; got != c.metres {
			t.Errorf("%+v: the route has %v m", c, got)
		}
	}
}

func TestARampWithoutALimitIsNoFastRoad(t *testing.T) {
	for _, isRamp := range []bool{false, true} {
		town := edited(t, "m1", func(p *api.StreetProperties) { p.LimitMPS, p.Ramp = 0, isRamp })
		if isSlow := 14 < town.SlowMPS(town.eastbound("m1")); isSlow == isRamp {
			t.Errorf("it is a ramp: %v; 50 km/h is slow: %v", isRamp, isSlow)
		}
	}
}

func TestASegmentsNameIsAnEnd(t *testing.T) {
	town := newTown(t)
	name := string(town.AppendName(nil, town.eastbound("b")))
	if route, err := town.between(name, name); err != nil || short(route.Describe().Segments...) != "b" {
		t.Errorf("%q gives %v, %v", name, route, err)
	}
}
