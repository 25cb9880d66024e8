package httpapi

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
)

// A feature is one of a collection's, and where it is in the request.
// A GIS gives all values of a column one type, so a number may come as text and a name as a number. A null or a blank is no value.
type feature struct {
	api.Feature
	field string
}

func (f feature) query(c *api.Collection) (id string, q api.Query, err error) {
	q = api.Query{
		Quantiles: c.Quantiles, WindowS: c.WindowS, RefreshS: c.RefreshS, Epsilon: c.Epsilon,
		GraceMS: c.GraceMS, PatienceS: c.PatienceS, MinSpeedMPS: c.MinSpeedMPS, MinCount: c.MinCount, Measures: c.Measures, History: c.History, BackfillFromMS: c.BackfillFromMS,
	}
	var nameErr, limitErr, labelsErr error
	q.Labels, labelsErr = f.labels(c)
	err = f.setArea(&q, c.WidthM)
	q.Name, nameErr = f.name(c.NameProperty)
	if q.LimitMPS, limitErr = f.number(c.LimitProperty, "m/s", reading.MaxSpeed.MPS()); q.LimitMPS > 0 && len(q.ThresholdsMPS) == 0 && q.MixedWith == "" {
		q.ThresholdsMPS = []float64{q.LimitMPS}
	}
	id, idErr := f.id(c)
	return id, q, cmp.Or(idErr, err, nameErr, limitErr, labelsErr)
}

// setArea gives a query the feature's area, and the properties that describe it. A line without a width of its own gets widthM.
func (f feature) setArea(q *api.Query, widthM float64) (err error) {
	var mixedErr, widthErr error
	q.Area, err = joined(f.Geometry, f.field+".geometry")
	q.MixedWith, mixedErr = f.name(f.spelling("mixed_with"))
	if q.Area.IsLine() {
		q.WidthM, widthErr = f.number(f.spelling("width_m"), "metres", 100_000)
		q.WidthM = cmp.Or(q.WidthM, widthM)
	}
	return cmp.Or(err, mixedErr, widthErr)
}

func (f feature) labels(c *api.Collection) (map[string]string, error) {
	all := labels.Merge(nil, c.Labels)
	for _, property := range c.LabelProperties {
		text, ok := textOf(f.Properties[property])
		text = strings.TrimSpace(text)
		if !ok {
			return nil, invalid(f.field+".properties."+property, "a label is text or a number")
		} else if err := labels.Check(map[string]string{property: text}); err != nil {
			return nil, invalid(f.field+".properties."+property, "%v", err)
		} else if text != "" {
			all[property] = text
		}
	}
	return all, nil
}

func (f feature) id(c *api.Collection) (string, error) {
	value := f.ID
	if c.IDProperty != "" {
		value = f.Properties[c.IDProperty]
	} else if value == nil {
		value = f.Properties[f.spelling("name")]
	}
	id, _ := textOf(value)
	if id == "" {
		return "", invalid(f.field, "it has nothing to name its query by; set id_property to a property that every feature has")
	}
	return c.IDPrefix + id, checkID(f.field, c.IDPrefix+id)
}

// spelling returns the name under which the feature has a property that is read unasked. A shapefile's columns are often in capitals.
func (f feature) spelling(property string) string {
	if _, ok := f.Properties[property]; ok {
		return property
	}
	keys := slices.Sorted(maps.Keys(f.Properties))
	if i := slices.IndexFunc(keys, func(key string) bool { return strings.EqualFold(key, property) }); i >= 0 {
		return keys[i]
	}
	return ""
}

func textOf(value any) (_ string, ok bool) {
	switch value := value.(type) {
	case string:
		return value, true
	case json.Number:
		return string(value), true
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64), true
	}
	return "", value == nil
}

func (f feature) name(property string) (string, error) {
	if property == "" {
		return "", nil
	}
	text, ok := textOf(f.Properties[property])
	if !ok || utf8.RuneCountInString(text) > maxNameLength {
		return "", invalid(f.field+".properties."+property, "a name is text of at most %d characters", maxNameLength)
	}
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " "), nil
}

func (f feature) number(property, unit string, most float64) (float64, error) {
	text, ok := textOf(f.Properties[property])
	text = strings.TrimSpace(text)
	if property == "" || ok && text == "" {
		return 0, nil
	}
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || !(0 <= n && n <= most) {
		given, _ := json.Marshal(f.Properties[property])
		return 0, invalid(f.field+".properties."+property, "%.80s is not a number of %s from 0 to %v, with a point for decimals and no unit", given, unit, most)
	}
	return n, nil
}

// joined makes one MultiPolygon or MultiLineString of a GeometryCollection. It returns any other geometry as it is.
func joined(g api.Geometry, field string) (api.Geometry, error) {
	if g.Type != "GeometryCollection" {
		g.Geometries = nil
		if g.Coordinates == nil {
			return g, invalid(field+".coordinates", "a %s needs coordinates", g.Type)
		}
		return g, nil
	}
	var whole api.Geometry
	var parts []json.RawMessage
	for _, member := range g.Geometries {
		kind, multi := strings.CutPrefix(member.Type, "Multi")
		some := []json.RawMessage{member.Coordinates}
		whole.Type = cmp.Or(whole.Type, "Multi"+kind)
		if whole.Type != "Multi"+kind {
			return g, invalid(field, "it has both polygons and lines, and a query is about one or the other")
		} else if multi {
			some = nil
			if json.Unmarshal(member.Coordinates, &some) != nil {
				return g, invalid(field, "the coordinates of a %s are a list", member.Type)
			}
		}
		parts = append(parts, some...)
	}
	if len(parts) == 0 {
		return g, invalid(field+".geometries", "it has no geometry")
	}
	var err error
	whole.Coordinates, err = json.Marshal(parts)
	return whole, err
}
