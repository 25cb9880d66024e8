package city

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/internal/model/jsonfile"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/wallclock"
)

// Load reads and checks a city file.
func Load(path string) (*City, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("city file: %w", err)
	}
	c, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("city file %s: %w", path, err)
	}
	return c, nil
}

// Parse decodes and checks the text of a city file. It is strict, since the file cannot be changed once a cluster is bootstrapped.
func Parse(text []byte) (*City, error) {
	text, err := jsonfile.Text(text)
	if err != nil {
		return nil, err
	}
	var f File
	if err := decode(text, &f); err != nil {
		return nil, err
	}
	var top object
	var given struct{ Stations []object }
	if err := errors.Join(json.Unmarshal(text, &top), json.Unmarshal(text, &given)); err != nil {
		return nil, err
	}
	if err := checkKeys[File](top, ""); err != nil {
		return nil, err
	}
	if box, _ := top["bbox"].([]any); slices.Contains(box, nil) { // which would silently decode as 0
		return nil, errors.New("bbox: want four numbers, and no null")
	}
	for i, s := range given.Stations {
		if err := checkKeys[Station](s, fmt.Sprintf("stations[%d].", i)); err != nil {
			return nil, err
		}
	}
	c, err := New(f)
	if err != nil {
		return nil, err
	}
	if _, err := wallclock.Zone(f.TimeZone); err != nil {
		return nil, fmt.Errorf("time_zone: %w", err)
	}
	for i, s := range given.Stations {
		// A missing field would silently decode as 0.
		if s["id"] == nil || s["lon"] == nil || s["lat"] == nil {
			return nil, fmt.Errorf("stations[%d]: id, lon and lat are all needed", i)
		}
		if s := c.Stations[i]; !f.near(s.Lon, s.Lat) && f.near(s.Lat, s.Lon) {
			return nil, fmt.Errorf("stations[%d]: lon %v, lat %v is far from the bbox; longitude and latitude are probably swapped, here or in the bbox (west, south, east, north)", i, s.Lon, s.Lat)
		}
	}
	return c, nil
}

func decode(text []byte, f *File) error {
	err := json.Unmarshal(text, f)
	if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mistyped.Type.Kind() == reflect.Int {
		return fmt.Errorf("%s: want a whole number, without quotes or a unit", mistyped.Field)
	} else if ok && mistyped.Type.Kind() == reflect.Float64 {
		return fmt.Errorf("%s: want a number, without quotes or a unit", mistyped.Field)
	}
	if err == nil {
		// Unlike json.Unmarshal, this refuses a key that is given twice.
		err = new(jsontext.Value(slices.Clone(text))).Format(jsontext.AllowDuplicateNames(false))
	}
	if err != nil {
		return fmt.Errorf("not valid JSON for a city: %w", err)
	}
	return nil
}

type object = map[string]any

// checkKeys refuses a key that is no field of T.
func checkKeys[T any](o object, path string) error {
	var known []string
	for field := range reflect.TypeFor[T]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		known = append(known, name)
	}
	for _, key := range slices.Sorted(maps.Keys(o)) {
		if !slices.Contains(known, key) {
			return fmt.Errorf("%s%s: unknown key; %s", path, key, mistake.Name(key, known))
		}
	}
	return nil
}

// near reports whether a position is in the box or close to it, as a station may stand outside.
func (f *File) near(lon, lat float64) bool {
	const margin = 0.25 // degrees
	return f.BBox[0]-margin <= lon && lon <= f.BBox[2]+margin && f.BBox[1]-margin <= lat && lat <= f.BBox[3]+margin
}
