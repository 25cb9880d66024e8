package streets

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/search"
)

// A Stretch is a piece of road or of a bus route, in one direction. It is what a query is made for.
type Stretch struct {
	ID, Name string
	Line     Line // as the traffic goes
	Kind     string
	LimitMPS float64 // 0 if it is not known
	Corridor         // at first, all of the line

	street string // its id, for a piece of road
}

// widths are the corridors' widths in metres, by kind of street. They leave room for the error of a satellite position.
var widths = []float64{40, 35, 30, 30, 25, 20}

// Stretches returns each direction in which traffic may follow the streets. Its limit is the highest that any of the classes has there.
func Stretches(streets []api.Street, classes ...string) (all []Stretch) {
	for _, s := range streets {
		p := s.Properties
		add := func(line Line, from, to string, limit float64) {
			name := string(AppendName(nil, cmp.Or(p.Name, Unnamed), line.Compass(), from, to))
			all = append(all, Stretch{
				ID: s.ID + "-" + line.Compass(), Name: name, Line: line, Kind: p.Kind, LimitMPS: limitFor(classes, p, limit),
				Corridor: Corridor{Parts: []Line{line}, WidthM: widths[rank(p.Kind)]}, street: s.ID,
			})
		}
		add(s.Geometry.Coordinates, p.From, p.To, p.LimitMPS)
		if !p.OneWay {
			add(Line(s.Geometry.Coordinates).Reversed(), p.To, p.From, p.LimitBackMPS)
		}
	}
	return all
}

// Unnamed stands for the name of a street that has none.
const Unnamed = "Unnamed road"

// AppendName adds what people call one direction of a street, which runs from one crossing street to another. Either crossing street may be empty.
func AppendName(b []byte, street, compass, from, to string) []byte {
	b = append(append(append(b, street...), ' '), compass...)
	switch {
	case from != "" && from == to:
		return append(append(b, ", at "...), from...)
	case from != "" && to != "":
		return append(append(append(append(b, ", "...), from...), " to "...), to...)
	case from != "":
		return append(append(b, ", from "...), from...)
	case to != "":
		return append(append(b, ", to "...), to...)
	}
	return b
}

// limitFor returns the speed above which vehicles of any of some classes are speeding, given the general limit. It is 0 if that is not known.
func limitFor(classes []string, p api.StreetProperties, general float64) (highest float64) {
	for _, class := range classes {
		own := map[string]float64{"truck": p.LimitTruckMPS, "bus": p.LimitBusMPS}[class]
		if own == 0 {
			return general
		}
		highest = max(highest, own)
	}
	return cmp.Or(highest, general)
}

// QueryID is the id of the query for all of a city's streets.
const QueryID = "streets"

// Labels returns that query's. Each segment adds its kind of road.
func Labels() map[string]string { return map[string]string{"kind": "street"} }

// Collection returns a query for each stretch, which counts the traffic that goes its way. The rest is as in template.
func Collection(template api.Collection, stretches []Stretch) api.Collection {
	c := template
	c.NameProperty, c.LimitProperty, c.Direction = "name", "limit_mps", api.Along
	c.Areas = api.FeatureCollection{Type: "FeatureCollection"}
	for _, s := range stretches {
		c.Areas.Features = append(c.Areas.Features, api.Feature{
			ID: s.ID, Geometry: s.Area(),
			Properties: map[string]any{"name": fmt.Sprintf("%.300s", s.Name), "limit_mps": s.LimitMPS, "width_m": s.WidthM, "mixed_with": s.MixedWith(), "road": s.Kind},
		})
		if s.street != "" {
			c.LabelProperties = []string{"road"}
		}
	}
	return c
}

// Slug makes a name fit to be part of an id, which is typed in a shell. It returns fallback for a name with no letters or digits.
func Slug(name, fallback string) string {
	words := strings.FieldsFunc(search.Fold(fmt.Sprintf("%.40s", name)), func(r rune) bool { return !unicode.In(r, unicode.L, unicode.N, unicode.M) })
	return cmp.Or(strings.Join(words, "-"), fallback)
}
