package travel

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

func (r Roads) between(texts ...string) (Route, error) { return r.within(nil, texts...) }

func (r Roads) within(meter roads.Meter, texts ...string) (Route, error) {
	var ends []End
	for i, text := range texts {
		end, err := FindEnd(meter, r.Map, text, i == 0)
		if err != nil {
			return nil, err
		}
		ends = append(ends, end)
	}
	return r.Route(meter, ends...)
}

func TestARouteIsTheQuickestAndTakesOnlyThePartsOfSegmentsThatItNeeds(t *testing.T) {
	town := newTown(t)
	for want, ends := range map[string][]string{
		"a b c: 400 m, 40 s":                  {"Main Street & Quay", "hill & MAIN"},
		"a b c hill-northbound: 700 m, 100 s": {at(100, 0), at(500, 0), "Hill Road & Quay"},
		"quay: 700 m, 70 s":                   {"Main Street & Quay", "Quay & Hill Road"},
		"a quay: 250 m, 25 s":                 {at(50, 20), at(90, 200)},
		"b: 50 m, 5 s":                        {at(250, 0), at(300, 0)},
		"b-westbound: 50 m, 5 s":              {at(300, 0), at(250, 0)},
		"m1 m2: 1000 m, 33 s":                 {"m1-eastbound", "m2-eastbound"},
		"hill-southbound c-westbound b-westbound: 510 m, 81 s": {"Quay & Hill Road", at(290, 0)}, // Quay is one-way.
		"b c: 200 m, 20 s": {at(300, 0), "Hill Road"},
	} {
		route, err := town.between(ends...)
		if err != nil {
			t.Errorf("%q: %v", ends, err)
			continue
		}
		d := route.Describe()
		if got := fmt.Sprintf("%s: %.0f m, %.0f s", short(d.Segments...), d.LengthM, d.FreeFlowS); got != want {
			t.Errorf("%q gives %s, want %s", ends, got, want)
		}
		if math.Abs(streets.Line(d.Line.Coordinates).Length()-d.LengthM) > 0.5 {
			t.Errorf("%q is drawn as %v", ends, d.Line)
		}
	}
}

func TestEndsThatMakeNoRouteAreRefusedWithTheCause(t *testing.T) {
	town := newTown(t)
	for want, ends := range map[string][]string{
		`no street or segment "Pier"`: {"Quay & Pier", "Main Street"},
		"do not meet":                 {"A 1 & Quay", "Main Street"},
		"no way":                      {"m2-eastbound", "m0-eastbound"},
		"streets that meet":           {"Quay", "Main Street"},
		"no street is within":         {at(300, 650), "Quay"},
		"no longitude and latitude":   {"NaN,95", "Quay"},
		`no street or segment ""`:     {" & ", "Quay"},
	} {
		if _, err := town.between(ends...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %s", ends, err, want)
		}
	}
}

// expectLength checks the length of the route through some ends.
func (r Roads) expectLength(t *testing.T, metres float64, ends ...string) {
	t.Helper()
	if route, err := r.between(ends...); err != nil || math.Abs(route.Describe().LengthM-metres) > 1 {
		t.Errorf("%q gives %v m, want %v: %v", ends, route.Describe().LengthM, metres, err)
	}
}

func TestAViaOnTheRouteChangesNothingThoughAFasterRoadIsBesideIt(t *testing.T) {
	town := drawTown(t, func(add addStreet) {
		add("fast", "Expressway", "motorway", 30, true, 0, 0, 100, 0, 3000, 0)
		add("front", "Frontage Road", "minor", 10, true, 100, 0, 100, 15, 1000, 15, 1000, 200)
		add("back", "Long Lane", "minor", 10, true, 3000, 0, 3000, 200, 1000, 200)
	})
	town.expectLength(t, 1200, at(0, 0), "Frontage Road & Long Lane")
	town.expectLength(t, 1200, at(0, 0), at(800, 15), "Frontage Road & Long Lane")
}

func TestARouteTurnsAtTheEndOfADeadEndStreet(t *testing.T) {
	town := drawTown(t, func(add addStreet) {
		add("main", "Main Street", "minor", 10, false, 0, 0, 200, 0, 400, 0)
		add("close", "The Close", "minor", 10, false, 200, 0, 200, 300)
	})
	town.expectLength(t, 1000, at(0, 0), at(200, 250), at(400, 0))
	town.expectLength(t, 200, "The Close", at(400, 0))
}

func TestANameIsFoundByTheStartsOfItsWordsAndMustFitOneStreet(t *testing.T) {
	town := drawTown(t, func(add addStreet) {
		add("main", "Main Street", "minor", 10, false, 0, 0, 100, 0, 1000, 0, 2000, 0, 2200, 0)
		for name, east := range map[string]float64{"1st Avenue": 0, "12th Avenue": 1000, "21st Avenue": 2000, "23rd Avenue": 2200} {
			add(fmt.Sprint("a", east), name, "minor", 10, false, east, 0, east, 100)
		}
	})
	town.expectLength(t, 2200, "1st Ave & Main", "23rd Avenue & Main Street")
	town.expectLength(t, 2200, "Main & ave 1", "23")
	if _, err := town.between("Ave & Main", "23rd"); err == nil || !strings.Contains(err.Error(), `"12th Avenue"`) {
		t.Errorf("a name that fits four streets gives %v", err)
	}
}

func TestStreetsMeetAtARoundabout(t *testing.T) {
	town := drawTown(t, func(add addStreet) {
		add("main", "Main Street", "minor", 10, false, 20, 0, 520, 0)
		add("quay", "Quay", "minor", 10, false, -20, 0, -500, 0)
		add("far", "Far Road", "minor", 10, false, -500, 0, -500, 100)
		add("north", "", "minor", 10, true, 20, 0, 0, 20, -20, 0)
		add("south", "", "minor", 10, true, -20, 0, 0, -20, 20, 0)
	})
	town.expectLength(t, 500, "Main Street & Quay", at(520, 0))
	for _, apart := range []string{"Main Street & Far Road", "Quay & Quay"} {
		if _, err := town.between(apart, at(520, 0)); err == nil || !strings.Contains(err.Error(), "do not meet") {
			t.Errorf("%s gives %v", apart, err)
		}
	}
}
