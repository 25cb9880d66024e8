package streets

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
)

// lineOf reads points such as 20/30, which is 20 m east and 30 m north of a place in the Netherlands.
func lineOf(points string) (line Line) {
	for point := range strings.FieldsSeq(points) {
		var x, y float64
		fmt.Sscanf(point, "%g/%g", &x, &y)
		p := Point{5 + x/grid.MetresPerDegree/math.Cos(52*math.Pi/180), 52 + y/grid.MetresPerDegree}
		line = append(line, Between(p, p, 0))
	}
	return line
}

// roads reads streets such as "Name kind one-way: 0/0 100/0".
func roads(described ...string) (all []api.Street) {
	for i, text := range described {
		about, points, _ := strings.Cut(text, ": ")
		words := strings.Fields(about)
		s := street(fmt.Sprint(i), words[1], lineOf(points)...)
		s.Properties.Name, s.Properties.OneWay = words[0], len(words) > 2
		all = append(all, s)
	}
	return all
}

func (c Corridor) String() string {
	text := fmt.Sprintf("%v m wide:", c.WidthM)
	for _, part := range c.Parts {
		text += fmt.Sprintf(" %.0f", math.Round(part.Length()/10)*10)
	}
	if c.Mixed {
		text += ", mixed with " + c.Beside
	}
	return text
}

const motorway = "A1 motorway one-way: 0/0 500/0"

func TestACorridorKeepsOtherRoadsOut(t *testing.T) {
	for name, c := range map[string]struct {
		roads      []string // the corridor is of the first
		undirected bool
		want       string
	}{
		"a street ends half-way to one like it": {[]string{"School minor: 0/-15.5 500/-15.5", "Other minor: 0/0 500/0"}, false, "15 m wide: 500"},
		"and a motorway half-way to a street":   {[]string{motorway, "School minor: 500/-15.5 0/-15.5"}, false, "15 m wide: 500"},
		"also if that is beside only a part":    {[]string{motorway, "School minor: 100/-15.5 300/-15.5"}, false, "15 m wide: 500"},
		"a road that is far enough is no bar":   {[]string{motorway, "School minor: 0/-41 500/-41"}, false, "40 m wide: 500"},
		"nor is one that goes the other way":    {[]string{motorway, "A1 motorway one-way: 500/12 0/12"}, false, "40 m wide: 500"},
		"nor one that crosses":                  {[]string{motorway, "Bridge primary: 250/-90 260/90"}, false, "40 m wide: 500"},
		"nor those that lead to it and from it": {[]string{motorway, "B trunk: -3/0 0/0", "C trunk: -90/0 -3/0", "D trunk: 500/0 505/5 590/90"}, false, "40 m wide: 500"},
		"a bridge at a slant makes a gap":       {[]string{motorway, "Bridge primary: 150/-80 350/80"}, false, "29 m wide: 200 200"},
		"a ramp begins where it is clear":       {[]string{"Ramp motorway one-way: 100/0 250/-15 300/-60 300/-200", motorway}, false, "21 m wide: 200"},
		"a ramp that never is, is mixed":        {[]string{"Ramp motorway one-way: 100/0 130/-8 400/-8", motorway}, false, "14 m wide: 300, mixed with A1"},
		"so is a street over a tunnel":          {[]string{"High secondary: 0/3 400/3", motorway}, false, "10 m wide: 400, mixed with A1"},

		"a motorway's errors reach a street beside it": {[]string{"Side minor: 0/-20 500/-20", motorway}, false, "10 m wide: 500, mixed with A1"},
		"also at 34 m":                                       {[]string{"Side minor: 0/-34 500/-34", motorway}, false, "10 m wide: 500, mixed with A1"},
		"and past a nearer street":                           {[]string{"Side minor: 0/-30 500/-30", "Lane minor: 0/-45 500/-45", motorway}, false, "10 m wide: 500, mixed with A1"},
		"a narrower corridor keeps out of reach":             {[]string{"Side minor: 0/-37.2 500/-37.2", motorway}, false, "14 m wide: 500"},
		"and so does one with a gap":                         {[]string{"Side minor: 0/-20 100/-20 150/-80 500/-80", motorway}, false, "20 m wide: 400"},
		"they do not reach a street that goes the other way": {[]string{"Side minor: 500/-20 0/-20", motorway}, false, "20 m wide: 500"},
		"nor one that is far enough":                         {[]string{"Side minor: 0/-41 500/-41", motorway}, false, "20 m wide: 500"},
		"a main road's reach a frontage road":                {[]string{"Front minor: 0/-17 500/-17", "Main primary: 0/0 500/0"}, false, "10 m wide: 500, mixed with Main"},
		"but not the next street of a town":                  {[]string{"Back minor: 0/-26 500/-26", "Main primary: 0/0 500/0"}, false, "20 m wide: 500"},

		"without headings an oncoming road counts":  {[]string{"School minor one-way: 500/-15.5 0/-15.5", motorway}, true, "10 m wide: 500, mixed with A1"},
		"and a greater one that crosses":            {[]string{"Under minor: 250/-200 250/200", motorway}, true, "20 m wide: 160 160"},
		"but not the same road's other carriageway": {[]string{motorway, "A1 motorway one-way: 500/12 0/12"}, true, "40 m wide: 500"},
	} {
		all := roads(c.roads...)
		first := Stretches(all)[:1]
		NewNetwork(all).Fit(first, !c.undirected)
		if first[0].Corridor.String() != c.want {
			t.Errorf("%s: got %v, want %s", name, first[0].Corridor, c.want)
		}
	}
}

func TestNoCorridorReachesPastHalfWayAtAJunction(t *testing.T) {
	all := roads(motorway, "Exit motorway one-way: 50/0 200/-16 260/-50 270/-150", "Entry motorway one-way: 290/-150 300/-50 350/-18 480/0",
		"Collector motorway one-way: 0/40 100/19 400/19 500/45", "Lane minor: 0/62 500/70")
	stretches := Stretches(all)
	NewNetwork(all).Fit(stretches, true)
	for _, s := range stretches {
		if s.Mixed {
			t.Errorf("%s is %v", s.Name, s.Corridor)
		}
		for _, other := range stretches {
			for at := range other.Line.samples(1) {
				for _, part := range s.Parts {
					// The two lines must be a whole width apart, but for the metre by which a line is simplified.
					for i, to := range part[1:] {
						if _, d := Nearest(part[i], to, at.point); other.street != s.street && Turn(at.bearing, Bearing(part[i], to)) <= 45 && d < s.WidthM-1 {
							t.Fatalf("%s, %v, is %.1f m from %s", s.Name, s.Corridor, d, other.Name)
						}
					}
				}
			}
		}
	}
}

func TestADrawnRoadIsMovedOntoItsStreetOnlyIfAnotherIsBesideIt(t *testing.T) {
	n := NewNetwork(roads("A1 minor one-way: 0/0 500/0", "School minor: 0/-16.5 500/-16.5", "Far minor: 0/300 500/300"))
	for drawn, want := range map[string]string{
		"50/-12 450/-21":  "16 m wide: 400",
		"50/3 450/-4":     "16 m wide: 400",
		"50/2 450/-18":    "40 m wide: 400, mixed with School",
		"50/305 450/295":  "40 m wide: 400",
		"50/150 450/150":  "40 m wide: 400",
		"400/285 900/285": "14 m wide: 500", // no street, but beside one for a while
	} {
		if c := n.FitDrawn([]Line{lineOf(drawn)}, 40, true); c.String() != want {
			t.Errorf("%s: got %v, want %s", drawn, c, want)
		}
	}
	if c := n.FitDrawn([]Line{lineOf("50/-12 450/-21")}, 40, true); lineOf("0/-16.5 500/-16.5").DistanceTo(c.Parts[0][0]) > 0.1 {
		t.Errorf("it begins at %v", c.Parts[0][0])
	}
}

func TestTheErrorsOnAFasterRoadOfTheSameKindReachASlowerOne(t *testing.T) {
	for limit, mixed := range map[float64]bool{0: false, 16.67: true, 27.78: false} {
		all := roads("Ramp motorway one-way: 0/-22 500/-22", motorway)
		all[0].Properties.LimitMPS, all[1].Properties.LimitMPS = limit, 27.78
		stretches := Stretches(all)
		NewNetwork(all).Fit(stretches, true)
		if stretches[0].Mixed != mixed || stretches[1].Mixed {
			t.Errorf("with a limit of %v m/s, the ramp is %v, and the motorway %v", limit, stretches[0].Corridor, stretches[1].Corridor)
		}
	}
}

func TestADrawnRoadThatAMotorwaysErrorsReachIsMixed(t *testing.T) {
	n := NewNetwork(roads(motorway, "School minor: 0/-22 500/-22"))
	for _, drawn := range []string{"50/-20 450/-25", "50/33 450/30"} { // along a street, and where the map has none
		if c := n.FitDrawn([]Line{lineOf(drawn)}, 20, true); c.MixedWith() != "A1" {
			t.Errorf("%s: got %v", drawn, c)
		}
	}
}

func TestAClassHasItsOwnLimitWhereOneIsPosted(t *testing.T) {
	all := roads(motorway)
	all[0].Properties.LimitMPS, all[0].Properties.LimitTruckMPS, all[0].Properties.LimitBusMPS = 30, 20, 25
	for classes, want := range map[string]float64{"": 30, "truck": 20, "truck bus": 25, "truck car": 30} {
		if got := Stretches(all, strings.Fields(classes)...)[0].LimitMPS; got != want {
			t.Errorf("%q: got %v, want %v", classes, got, want)
		}
	}
}
