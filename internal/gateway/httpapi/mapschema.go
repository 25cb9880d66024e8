package httpapi

import (
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
)

// givenMap describes what readMap takes: an api.NetworkMap, whose streets may also be as a GIS saves them.
type givenMap struct{}

// Schema implements huma.SchemaProvider.
func (givenMap) Schema(r huma.Registry) *huma.Schema {
	type members = map[string]*huma.Schema
	object := func(m members, required ...string) *huma.Schema {
		return &huma.Schema{Type: huma.TypeObject, Properties: m, Required: required, AdditionalProperties: true} // GeoJSON allows foreign members.
	}
	list := func(least int, items *huma.Schema) *huma.Schema {
		return &huma.Schema{Type: huma.TypeArray, MinItems: &least, Items: items}
	}
	fresh := func(t reflect.Type) *huma.Schema { // unlike the registry's, it may be changed
		s := huma.SchemaFromType(r, t)
		for _, member := range s.Properties {
			member.Nullable = true
		}
		return s
	}
	id := &huma.Schema{
		Description: "The ids of the street's segments begin with this. It may be beside the properties or among them.",
		AnyOf:       []*huma.Schema{{Type: huma.TypeString, Nullable: true}, {Type: huma.TypeNumber}},
	}
	properties := object(fresh(reflect.TypeFor[api.StreetProperties]()).Properties, "kind")
	properties.Properties["id"] = id
	properties.Properties["kind"].Nullable = false
	properties.Properties["one_way"] = &huma.Schema{AnyOf: []*huma.Schema{{Type: huma.TypeBoolean, Nullable: true}, {Type: huma.TypeNumber, Enum: []any{0, 1}}}}
	properties.Properties["ramp"] = properties.Properties["one_way"]
	properties.Properties["osm_way_ids"].Items.Nullable = true
	position := list(2, &huma.Schema{Type: huma.TypeNumber, Nullable: true})
	position.Description = "Longitude and latitude. A height after them is ignored, and it alone may be null."
	line := object(members{"type": {Type: huma.TypeString, Enum: []any{"LineString"}}, "coordinates": list(2, position)}, "type", "coordinates")
	parts := list(1, list(2, position))
	parts.MaxItems = new(1)
	onePart := object(members{"type": {Type: huma.TypeString, Enum: []any{"MultiLineString"}}, "coordinates": parts}, "type", "coordinates")
	street := object(members{"id": id, "geometry": {AnyOf: []*huma.Schema{line, onePart}}, "properties": properties}, "geometry", "properties")
	streets := object(members{"credit": {Type: huma.TypeString, Nullable: true}, "features": list(1, street)}, "features")
	streets.Description = "A GeoJSON FeatureCollection, as GET /v1/streets gives it or a GIS saves it. Other members are ignored."
	body := fresh(reflect.TypeFor[api.NetworkMap]())
	body.Properties["streets"] = streets
	return body
}
