package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"
	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

// historyEvents is written as an api.History.
type historyEvents []gateway.Event

// Schema implements huma.SchemaProvider.
func (historyEvents) Schema(r huma.Registry) *huma.Schema {
	return r.Schema(reflect.TypeFor[api.History](), true, "")
}

// marshal writes history an answer at a time, since its text can be hundreds of megabytes. The Go client reads it fastest with one on each line.
func marshal(w io.Writer, v any) error {
	events, ok := v.(historyEvents)
	if !ok {
		return huma.DefaultJSONFormat.Marshal(w, v)
	}
	out, line := bufio.NewWriterSize(w, 64<<10), []byte(nil)
	_, _ = out.WriteString("{\"answers\":[\n") // the writer keeps its first error
	for i := range events {
		line = events[i].AppendJSON(line[:0])
		if i < len(events)-1 {
			line = append(line, ',')
		}
		line = append(line, '\n')
		if _, err := out.Write(line); err != nil {
			return err
		}
	}
	_, _ = out.WriteString("]}\n")
	return out.Flush()
}

// unmarshal is json.Unmarshal, but takes 5.0 and 5e0 for the integer 5, as JSON Schema does and as some languages write it.
// It refuses a key that comes twice, since one of its values would be ignored.
func unmarshal(text []byte, v any) error {
	switch v.(type) {
	case *api.Note, *api.Batch: // which are megabytes of base64, and come only from the command
		return jsonv2.Unmarshal(text, v)
	case *api.Import, *api.ManifestRequest:
		if err := checkItemsAreObjects(text); err != nil {
			return err
		}
	}
	if _, loose := v.(*any); loose { // as a body is decoded first, to be held to its schema
		if _, err := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowInvalidUTF8(true)).ReadValue(); errors.Is(err, jsontext.ErrDuplicateName) {
			return err
		}
	}
	err := json.Unmarshal(text, v)
	if _, mistyped := errors.AsType[*json.UnmarshalTypeError](err); mistyped {
		err = json.Unmarshal(withPlainIntegers(text), v)
	}
	return err
}

// checkItemsAreObjects is for an import, which no schema has checked. json.Unmarshal would make a whole bin of each 0 before it refused any.
func checkItemsAreObjects(text []byte) error {
	var shape struct{ Queries []struct{ Bins []struct{} } }
	err := jsonv2.Unmarshal(text, &shape, jsonv2.MatchCaseInsensitiveNames(true), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if wrong, ok := errors.AsType[*jsonv2.SemanticError](err); ok {
		return fmt.Errorf("%.100q is of the wrong type: queries and bins are arrays of objects", wrong.JSONPointer)
	}
	return nil // json.Unmarshal finds bad syntax before it makes anything
}

// withPlainIntegers rewrites numbers such as 5.0 and 5e0 as 5 in well-formed JSON.
func withPlainIntegers(text []byte) (plain []byte) {
	d := jsontext.NewDecoder(bytes.NewReader(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	copied := 0
	for {
		token, err := d.ReadToken()
		if err != nil {
			return append(plain, text[copied:]...)
		}
		if token.Kind() != '0' {
			continue
		}
		spelt := token.String()
		end := int(d.InputOffset())
		if x, _ := strconv.ParseFloat(spelt, 64); x == math.Trunc(x) && math.Abs(x) <= 1<<53 {
			plain = strconv.AppendInt(append(plain, text[copied:end-len(spelt)]...), int64(x), 10)
			copied = end
		}
	}
}

// allowNulls makes the document say what the validator does, which takes null for a member that may be left out.
func allowNulls(document *huma.OpenAPI) {
	for _, schema := range document.Components.Schemas.Map() {
		shown := maps.Clone(schema.Properties)
		for name, member := range schema.Properties {
			switch {
			case slices.Contains(schema.Required, name):
			case member.Type != "":
				member.Nullable = true
			case member.Ref != "":
				// An extension changes only the document. Given anyOf, the validator would no longer name the member's faults.
				shown[name] = &huma.Schema{Description: member.Description, AnyOf: []*huma.Schema{{Ref: member.Ref}, {Type: "null"}}}
				schema.Extensions = map[string]any{"properties": shown}
			}
		}
	}
}
