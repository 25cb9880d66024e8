package readfile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Format says what files do not say themselves. Its errors name the command line's flags.
type Format struct {
	Columns          map[string]string // by field; an empty name leaves a field out
	SpeedUnit        string            // by default the one in the column's name
	EmptySpeedIsZero bool
	TimeUnit         string            // of times that are numbers; by default ms
	TimeFormat       string            // as for strptime; by default ISO 8601
	Zone             *time.Location    // of times that name none; by default UTC
	Class            string            // of the rows that have none
	Classes          map[string]string // by the file's own name for each
	Tag              string            // of the rows that have none
	TagPrefix        string            // as for reading.RouteTag
	ForReplay        bool              // read station and send_ms too

	columns     map[field]string
	keyUnit     string // of the speed, if Columns names it by one such as speed_mph
	timeLayouts []string
	class       reading.Class
	tag         reading.Tag
	classes     map[string]reading.Class // by names in lower case
}

// A field is a part of a reading. The fields from the heading on are optional.
type field int

const (
	vehicleField field = iota
	timeField
	lonField
	latField
	speedField
	headingField
	classField
	tagField
	routeField // a route_id of GTFS, in place of the tag; it is never looked for unasked
	dateField  // if the time is only that of the day; it is never looked for unasked
	stationField
	sendField
	fieldCount
)

var fieldNames = [fieldCount]string{"vehicle", "time", "lon", "lat", "speed", "heading", "class", "tag", "route", "date", "station", "send_ms"}

// usualNames are the names that a field's column may have without being mapped, in folded form and the best first.
var usualNames = [fieldCount][]string{
	vehicleField: {"vehicle", "vehicleid"},
	timeField:    {"tms", "timems", "time", "timestamp", "datetime"},
	lonField:     {"lon", "longitude", "lng", "long"},
	latField:     {"lat", "latitude"},
	speedField:   {"speedmps", "speedms", "speedkmh", "speedkph", "speedmph", "speedknots", "speed"},
	headingField: {"headingdeg", "heading", "bearing"},
	classField:   {"class", "vehicleclass"},
	tagField:     {"tag"},
	stationField: {"station"},
	sendField:    {"sendms"},
}

// ownNames are what Gridline calls the columns that every file needs.
var ownNames = [headingField]string{vehicleField: "vehicle", timeField: "t_ms", lonField: "lon", latField: "lat", speedField: "speed_mps"}

var (
	// MPSPerUnit has the units of speed that a file or a feed may be in.
	MPSPerUnit = map[string]float64{"mps": 1, "kmh": 1 / 3.6, "mph": 0.44704, "knots": 1852.0 / 3600}
	msPerUnit  = map[string]float64{"s": 1e3, "ms": 1, "us": 1e-3, "ns": 1e-6}
)

// fold keeps only a name's letters and digits, in lower case.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// speedUnitIn returns the unit with which a name ends, if any.
func speedUnitIn(name string) string {
	for _, c := range [][2]string{{"mps", "mps"}, {"speedms", "mps"}, {"kmh", "kmh"}, {"kph", "kmh"}, {"kmph", "kmh"}, {"mph", "mph"}, {"knots", "knots"}} {
		if strings.HasSuffix(fold(name), c[0]) {
			return c[1]
		}
	}
	return ""
}

// check fills in the fields that are not exported.
func (f *Format) check() (err error) {
	f.columns, f.classes = map[field]string{}, map[string]reading.Class{}
	for key, column := range f.Columns {
		which := field(slices.Index(fieldNames[:], key))
		if which < 0 {
			which = field(slices.IndexFunc(usualNames[:], func(names []string) bool { return slices.Contains(names, fold(key)) }))
		}
		if which < 0 {
			return fmt.Errorf("--columns takes FIELD=COLUMN, and there is no field %q: %s", key, mistake.Name(key, fieldNames[:]))
		}
		f.columns[which], f.keyUnit = column, cmp.Or(f.keyUnit, speedUnitIn(key))
	}
	if f.SpeedUnit != "" && MPSPerUnit[f.SpeedUnit] == 0 {
		return fmt.Errorf("--speed-unit is %q, which is not one of %s", f.SpeedUnit, strings.Join(slices.Sorted(maps.Keys(MPSPerUnit)), ", "))
	}
	if f.TimeUnit != "" && msPerUnit[f.TimeUnit] == 0 {
		return fmt.Errorf("--time-unit is %q, which is not one of s, ms, us, ns", f.TimeUnit)
	}
	for class := reading.Other; class <= reading.Bicycle; class++ {
		f.classes[class.String()] = class
	}
	known := slices.Sorted(maps.Keys(f.classes))
	var ok bool
	f.class, ok = reading.ParseClass(f.Class)
	if !ok && f.Class != "" {
		return fmt.Errorf("--class: there is no class %q: %s", f.Class, mistake.Name(f.Class, known))
	}
	for own, name := range f.Classes {
		f.classes[strings.ToLower(own)], ok = reading.ParseClass(name)
		if !ok {
			return fmt.Errorf("--classes takes NAME=CLASS, and there is no class %q: %s", name, mistake.Name(name, known))
		}
	}
	if f.tag, err = reading.ParseTag(f.Tag); err != nil {
		return fmt.Errorf("--tag: %w", err)
	}
	f.timeLayouts, err = timeLayouts(f.TimeFormat)
	return err
}

// A table is where one file has each field.
type table struct {
	*Format
	path   string
	at     [fieldCount]int  // the column; negative if there is none
	inPath [fieldCount]cell // the value of a field that has no column
	names  [fieldCount]string
	unused []string

	mpsPerUnit, msPerUnit float64
}

// newTable finds the fields among a file's columns and the partitions in its path. Even with an error, the table has the fields that were found.
func (f *Format) newTable(path string, columns []string) (t *table, err error) {
	t = &table{Format: f, path: path, msPerUnit: cmp.Or(msPerUnit[f.TimeUnit], 1)}
	partitions, values := partitionsOf(path)
	for which := range fieldCount {
		wanted := usualNames[which]
		mapped, isMapped := f.columns[which]
		if isMapped {
			wanted = []string{mapped}
		}
		if isMapped && mapped == "" || which >= stationField && !f.ForReplay {
			wanted = nil
		}
		var twice bool
		t.at[which], twice = find(columns, wanted)
		if twice {
			err = cmp.Or(err, fmt.Errorf("two columns are called %q", columns[t.at[which]]))
		}
		if t.at[which] >= 0 {
			t.names[which] = columns[t.at[which]]
		} else if i, _ := find(partitions, wanted); i >= 0 {
			t.names[which], t.inPath[which] = partitions[i], cell{kind: text, text: values[i]}
		} else if mapped != "" && wanted != nil {
			err = cmp.Or(err, fmt.Errorf("there is no column %q, only %s", mapped, listed(columns)))
		} else if which < headingField {
			err = cmp.Or(err, fmt.Errorf("there is no column %q, only %s: say which it is, with --columns %s=NAME", ownNames[which], listed(columns), fieldNames[which]))
		}
	}
	for i, name := range columns {
		if !slices.Contains(t.at[:], i) && name != "" {
			t.unused = append(t.unused, name)
		}
	}
	t.mpsPerUnit = MPSPerUnit[cmp.Or(f.SpeedUnit, speedUnitIn(t.names[speedField]), f.keyUnit)]
	if t.mpsPerUnit == 0 {
		err = cmp.Or(err, fmt.Errorf("the column %q does not say its unit: give --speed-unit mps, kmh, mph or knots", t.names[speedField]))
	}
	return t, err
}

// find returns the column that has the first of some names, or -1. An exact match goes before a name that is only spelt alike.
func find(columns, names []string) (at int, twice bool) {
	for _, name := range names {
		for _, matches := range []func(string) bool{func(c string) bool { return c == name }, func(c string) bool { return fold(c) == fold(name) && fold(c) != "" }} {
			at = slices.IndexFunc(columns, matches)
			if at >= 0 {
				return at, slices.ContainsFunc(columns[at+1:], matches)
			}
		}
	}
	return -1, false
}

// found is how many of the fields the file has.
func (t *table) found() (n int) {
	for _, at := range t.at {
		if at >= 0 {
			n++
		}
	}
	return n
}

func listed(columns []string) string {
	return shown(strings.Join(columns, ", "), 600)
}
