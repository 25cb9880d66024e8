package streets

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
)

// Decode reads a FeatureCollection a street at a time, so that a bad or huge one is refused at its first fault. It returns the credit.
// It also takes streets as a GIS saves them: with each id among the properties, a number for true, a line as a MultiLineString of one part,
// and the names of properties cut to ten letters, as in a shapefile.
func Decode(in *jsontext.Decoder, add func(api.Street) error) (credit string, _ error) {
	err := DecodeObject(in, func(key string) error {
		switch key {
		case "credit":
			return jsonv2.UnmarshalDecode(in, &credit)
		case "crs":
			return checkCRS(in)
		case "features":
			return decodeFeatures(in, add)
		}
		return in.SkipValue() // GeoJSON allows foreign members.
	})
	return credit, err
}

// nearWGS84 has the codes of WGS 84, and of the modern datums that are within a metre or two of it.
var nearWGS84 = []string{
	"", "CRS84", "CRS84h", "4326", "4979",
	"4258", "4937", "4171", "4619", "6706", // Europe
	"4269", "4152", "4617", "6318", "4674", // the Americas
	"4283", "7844", "4167", "4148", // Australia, New Zealand and South Africa
	"4490", "4612", "6668", "4737", "3824", // East Asia
}

// checkCRS refuses coordinates that look like those of WGS 84, but may be a hundred metres from them.
func checkCRS(in *jsontext.Decoder) error {
	var crs struct {
		Properties struct {
			Name string `json:"name"`
		} `json:"properties"`
	}
	err := jsonv2.UnmarshalDecode(in, &crs)
	name := crs.Properties.Name
	if code := name[strings.LastIndexAny(name, ":/")+1:]; err == nil && !slices.Contains(nearWGS84, code) {
		return fmt.Errorf("its crs is %.60q; save it in WGS 84 (EPSG:4326), as longitude and latitude", name)
	}
	return err
}

// DecodeObject reads a JSON object. The function reads each member's value.
func DecodeObject(in *jsontext.Decoder, member func(key string) error) error {
	if err := expect(in, '{', "an object"); err != nil {
		return err
	}
	for {
		key, err := in.ReadToken()
		if err != nil || key.Kind() == '}' {
			return err
		}
		if err := member(key.String()); err != nil {
			return err
		}
	}
}

func expect(in *jsontext.Decoder, kind jsontext.Kind, what string) error {
	token, err := in.ReadToken()
	if err == nil && token.Kind() != kind {
		return fmt.Errorf("want %s, and not %.40s", what, token)
	}
	return err
}

func decodeFeatures(in *jsontext.Decoder, add func(api.Street) error) error {
	if in.PeekKind() == 'n' {
		return in.SkipValue()
	}
	if err := expect(in, '[', "a list of features"); err != nil {
		return err
	}
	for i := 0; in.PeekKind() != ']'; i++ {
		s, err := decodeStreet(in)
		if err != nil {
			return fmt.Errorf("features[%d]: %w", i, err)
		}
		if err := add(s); err != nil {
			return err
		}
	}
	_, err := in.ReadToken()
	return err
}

func decodeStreet(in *jsontext.Decoder) (s api.Street, _ error) {
	var f struct {
		ID       any `json:"id"`
		Geometry struct {
			Type        string   `json:"type"`
			Coordinates vertices `json:"coordinates"`
		} `json:"geometry"`
		Properties struct {
			api.StreetProperties
			ID     any `json:"id"`
			OneWay any `json:"one_way"`
			Ramp   any `json:"ramp"`

			CutLimitBack  float64 `json:"limit_back"`
			CutLimitTruck float64 `json:"limit_truc"`
			CutLimitBus   float64 `json:"limit_bus_"`
			CutWays       wayList `json:"osm_way_id"`
		} `json:"properties"`
	}
	err := jsonv2.UnmarshalDecode(in, &f)
	if errors.Is(err, errSeveralParts) {
		return s, errSeveralParts
	}
	if wrong, ok := errors.AsType[*jsonv2.SemanticError](err); ok {
		field := wrong.JSONPointer
		for !isName(field.LastToken()) && field != "" {
			field = field.Parent()
		}
		err = fmt.Errorf("%q is not what a street has there: each is one LineString, with limits that are numbers and names that are text", field.LastToken())
	}
	if err != nil {
		return s, err
	}
	if f.Geometry.Type != f.Geometry.Coordinates.geometryType() {
		return s, errors.New(`its geometry's type is not "LineString", or "MultiLineString" with one part`)
	}
	s = api.Street{Type: "Feature", Geometry: api.StreetLine{Type: "LineString", Coordinates: f.Geometry.Coordinates.points}, Properties: f.Properties.StreetProperties}
	for _, id := range []any{f.ID, f.Properties.ID} {
		switch id := id.(type) {
		case string:
			s.ID = cmp.Or(id, s.ID)
		case float64:
			s.ID = cmp.Or(s.ID, strconv.FormatFloat(id, 'f', -1, 64))
		case nil:
		default:
			return s, errors.New("its id is neither text nor a number")
		}
	}
	p, given := &s.Properties, &f.Properties
	p.Name, p.From, p.To = oneLine(p.Name), oneLine(p.From), oneLine(p.To)
	p.LimitBackMPS, p.LimitTruckMPS, p.LimitBusMPS = cmp.Or(p.LimitBackMPS, given.CutLimitBack), cmp.Or(p.LimitTruckMPS, given.CutLimitTruck), cmp.Or(p.LimitBusMPS, given.CutLimitBus)
	if p.OSMWayIDs == nil {
		p.OSMWayIDs = given.CutWays
	}
	if p.OneWay, err = truthOf("one_way", given.OneWay); err == nil {
		p.Ramp, err = truthOf("ramp", given.Ramp)
	}
	return s, err
}

func truthOf(name string, value any) (bool, error) {
	switch value {
	case true, 1.0:
		return true, nil
	case false, 0.0, nil:
		return false, nil
	}
	return false, fmt.Errorf("its %s is neither true nor false", name)
}

// A wayList is the ids of some ways. A shapefile has no lists, so they may be a text such as "(2:71,72)" or "[71, 72]".
type wayList []int64

// UnmarshalJSONFrom implements jsonv2.UnmarshalerFrom.
func (l *wayList) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	value, err := in.ReadValue()
	text := string(value)
	for id := range strings.FieldsFuncSeq(text[strings.IndexByte(text, ':')+1:], func(r rune) bool { return r != '-' && !unicode.IsDigit(r) }) {
		if way, err := strconv.ParseInt(id, 10, 64); err == nil {
			*l = append(*l, way)
		}
	}
	return err
}

func isName(token string) bool {
	_, err := strconv.Atoi(token)
	return err != nil
}

// vertices are the positions of a line, without their heights.
type vertices struct {
	points []Point
	inPart bool // they were the one part of a list of lines
}

var (
	errNoLine       = errors.New("not a list of positions")
	errSeveralParts = errors.New(`it has several parts, and a street is one line; a GIS can split it, as can "ogr2ogr -explodecollections"`)
)

func (v *vertices) geometryType() string {
	if v.inPart {
		return "MultiLineString"
	}
	return "LineString"
}

// UnmarshalJSONFrom implements jsonv2.UnmarshalerFrom.
func (v *vertices) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if err := expect(in, '[', "a list"); err != nil {
		return err
	}
	for in.PeekKind() != ']' {
		if err := expect(in, '[', "a position"); err != nil {
			return err
		}
		if v.points == nil && !v.inPart && in.PeekKind() == '[' {
			v.inPart = true
			continue
		}
		p, err := decodePosition(in)
		if err != nil {
			return err
		}
		v.points = append(v.points, p)
	}
	if _, err := in.ReadToken(); err != nil || !v.inPart {
		return err
	}
	switch next, err := in.ReadToken(); {
	case err != nil || next.Kind() == ']':
		return err
	case next.Kind() == '[' && in.PeekKind() == '[':
		return errSeveralParts
	}
	return errNoLine
}

// decodePosition reads what follows a position's opening bracket. It reads tokens, since unmarshalling would take a null for 0.
func decodePosition(in *jsontext.Decoder) (p Point, _ error) {
	for i := 0; ; i++ {
		token, err := in.ReadToken()
		switch {
		case err != nil:
			return p, err
		case i >= len(p) && token.Kind() == ']':
			return p, nil
		case i >= len(p) && token.Kind() == 'n': // an unknown height
		case token.Kind() != '0':
			return p, errNoLine
		case i < len(p):
			if p[i], err = strconv.ParseFloat(token.String(), 64); err != nil {
				return p, errNoLine
			}
		}
	}
}
