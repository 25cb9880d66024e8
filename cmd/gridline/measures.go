package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
)

// measureFlags choose vehicles, weigh their readings and ask for shares.
type measureFlags struct {
	Heading   headings  `placeholder:"FROM,TO" help:"Count only vehicles that head from one degree clockwise to another, such as 315,45, or within 45 degrees of north, northeast and so on."`
	Direction string    `placeholder:"along|against" help:"Count only vehicles that travel along a corridor's line, or against it."`
	Class     []string  `enum:"other,car,truck,bus,tram,motorcycle,bicycle" help:"Count only these classes: car, truck, bus, tram, motorcycle, bicycle, other."`
	Tag       []string  `help:"Count only readings with these tags, such as a route, fleet or supplier."`
	Weight    string    `enum:"time,distance" default:"time" help:"Weigh readings by time, or by distance to estimate a roadside survey, if all vehicles report equally often."`
	Above     []float64 `placeholder:"SPEED" help:"Give the share above each of these speeds too."`
}

func (f *measureFlags) measures(unit unitFlag) api.Measures {
	return api.Measures{HeadingDeg: f.Heading, Direction: f.Direction, Classes: f.Class, Tags: f.Tag, Weight: f.Weight, ThresholdsMPS: unit.allToMPS(f.Above)}
}

// headings are the first and the last degree of a range.
type headings []int

var compassPoints = []string{"north", "northeast", "east", "southeast", "south", "southwest", "west", "northwest"}

func (h *headings) UnmarshalText(text []byte) error {
	if i := slices.Index(compassPoints, string(text)); i >= 0 {
		*h = headings{(45*i + 315) % 360, (45*i + 45) % 360}
		return nil
	}
	*h = headings{0, 0}
	if _, err := fmt.Sscanf(string(text), "%d,%d\n", &(*h)[0], &(*h)[1]); err != nil {
		return fmt.Errorf("%q is neither two whole degrees nor one of %s", text, strings.Join(compassPoints, ", "))
	}
	return nil
}

// describeMeasures says which readings a query counts, and how.
func describeMeasures(m api.Measures) string {
	parts := []string{"all"}
	if m.Classes != nil {
		parts[0] = strings.Join(m.Classes, ",")
	}
	if m.Tags != nil {
		parts = append(parts, "tagged "+strings.Join(m.Tags, ","))
	}
	if m.HeadingDeg != nil {
		parts = append(parts, fmt.Sprintf("heading %d to %d", m.HeadingDeg[0], m.HeadingDeg[1]))
	}
	if m.Direction != "" {
		parts = append(parts, m.Direction+" the line")
	}
	if m.Weight == api.ByDistance {
		parts = append(parts, "weighted by distance")
	}
	return strings.Join(parts, ", ")
}
