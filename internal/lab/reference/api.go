package reference

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"sigs.k8s.io/yaml"
)

// The parts of an OpenAPI document that the page shows.
type (
	document struct {
		Paths      map[string]map[string]operation
		Components struct{ Schemas map[string]schema }
	}
	operation struct {
		Summary, Description string
		Security             []map[string][]string
		Parameters           []parameter
		RequestBody          body
		Responses            map[string]body
	}
	parameter struct {
		Name, In, Description string
		Required              bool
		Schema                schema
	}
	body struct {
		Content map[string]struct{ Schema schema }
	}
	schema struct {
		Ref                                string `json:"$ref"`
		Type                               any    // a name, or a list of names
		Description                        string
		Properties                         map[string]schema
		Required                           []string
		Items                              *schema
		AnyOf, OneOf                       []schema
		Enum                               []any
		Default                            any
		Minimum, ExclusiveMinimum, Maximum *float64
		MaxLength, MaxItems, MaxProperties *float64
	}
)

// API describes the routes and objects of an OpenAPI document.
func API(openAPI []byte) (string, error) {
	var d document
	if err := yaml.Unmarshal(openAPI, &d); err != nil {
		return "", err
	}
	p := newPage("The gateways' API", "docs/openapi.yaml")
	p.paragraph("[The OpenAPI document](../openapi.yaml) has the same for programs, with each route's errors. " +
		"An error's body is an [ErrorModel](#errormodel). A star marks what is required, or always present.")
	p.heading(2, "Routes")
	for _, route := range slices.Sorted(maps.Keys(d.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(d.Paths[route])) {
			p.heading(3, strings.ToUpper(method)+" "+route)
			d.Paths[route][method].write(p)
		}
	}
	p.heading(2, "Objects")
	for _, name := range slices.Sorted(maps.Keys(d.Components.Schemas)) {
		object := d.Components.Schemas[name]
		p.heading(3, name)
		p.paragraph(plain(object.Description))
		var rows [][]string
		for _, field := range slices.Sorted(maps.Keys(object.Properties)) {
			s := object.Properties[field]
			rows = append(rows, []string{starred(field, slices.Contains(object.Required, field)), s.kind(), plain(s.Description)})
		}
		p.table([]string{"field", "type", "meaning"}, rows)
	}
	return p.text(), nil
}

func (o operation) write(p *page) {
	p.paragraph(strings.TrimSpace(plain(o.Summary + ". " + o.Description)))
	var facts []string
	for _, scheme := range o.Security {
		if rights := scheme["token"]; len(rights) > 0 {
			facts = append(facts, "Needs the right to "+strings.Join(rights, " and to ")+".")
		}
	}
	if takes := o.RequestBody.kinds(); takes != "" {
		facts = append(facts, "Takes "+takes+".")
	}
	for _, status := range slices.Sorted(maps.Keys(o.Responses)) {
		if gives := o.Responses[status].kinds(); status[0] == '2' && gives != "" {
			facts = append(facts, status+": "+gives+".")
		}
	}
	p.paragraph(strings.Join(facts, " "))
	var rows [][]string
	for _, given := range o.Parameters {
		name := starred(given.Name, given.Required)
		if given.In == "header" {
			name += " (header)"
		}
		if given.In != "path" || given.Description != "" {
			rows = append(rows, []string{name, given.Schema.kind(), plain(given.Description)})
		}
	}
	p.table([]string{"parameter", "type", "meaning"}, rows)
}

// kinds names a body's object if it is JSON, and its other media types.
func (b body) kinds() string {
	var kinds []string
	for _, media := range slices.Sorted(maps.Keys(b.Content)) {
		if kind := b.Content[media].Schema.kind(); media == "application/json" && kind != "" {
			kinds = append(kinds, kind)
		} else {
			kinds = append(kinds, code(media))
		}
	}
	return strings.Join(kinds, " or ")
}

func starred(name string, required bool) string {
	if required {
		return code(name) + `\*`
	}
	return code(name)
}

// kind gives a value's type and limits. It does not say that an optional field may be null.
func (s schema) kind() string {
	if s.Ref != "" {
		name := path.Base(s.Ref)
		return "[" + name + "](#" + strings.ToLower(name) + ")"
	}
	var kinds []string
	for _, option := range slices.Concat(s.AnyOf, s.OneOf) {
		kinds = append(kinds, option.kind())
	}
	names, listed := s.Type.([]any)
	switch {
	case len(s.Enum) > 0:
		for _, value := range s.Enum {
			if value != nil && value != "" {
				kinds = append(kinds, code(fmt.Sprint(value)))
			}
		}
	case s.Items != nil:
		kinds = append(kinds, "list of ("+s.Items.kind()+")")
	case listed:
		for _, name := range names {
			kinds = append(kinds, fmt.Sprint(name))
		}
	case s.Type != nil:
		kinds = append(kinds, fmt.Sprint(s.Type))
	}
	text := strings.Join(slices.DeleteFunc(kinds, func(kind string) bool { return kind == "null" }), " or ")
	for _, limit := range []struct {
		form  string
		value *float64
	}{
		{", from %s", s.Minimum}, {", over %s", s.ExclusiveMinimum}, {", up to %s", s.Maximum},
		{", up to %s characters", s.MaxLength}, {", up to %s items", s.MaxItems}, {", up to %s keys", s.MaxProperties},
	} {
		if limit.value != nil {
			text += fmt.Sprintf(limit.form, strconv.FormatFloat(*limit.value, 'f', -1, 64))
		}
	}
	if s.Default != nil {
		text += fmt.Sprintf("; by default `%v`", s.Default)
	}
	return text
}
