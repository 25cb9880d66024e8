package travel

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/streets"
)

func (r Roads) between(texts ...string) (Route, error) {
	var ends []End
	for i, text := range texts {
		end, err := FindEnd(r.Map, text, i == 0)
		if err != nil {
			return nil, err
		}
		ends = append(ends, end)
	}
	return r.Route(ends...)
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
