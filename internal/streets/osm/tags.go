package osm

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

// A road is what a way's tags say, for somebody who follows its line.
type road struct {
	name, kind           string
	along, back          bool // whether traffic may go that way
	limit, limitBack     float64
	limitTruck, limitBus float64
}

func (r road) reversed() road {
	r.along, r.back, r.limit, r.limitBack = r.back, r.along, r.limitBack, r.limit
	return r
}

func (r road) withoutLimits() road {
	r.limit, r.limitBack, r.limitTruck, r.limitBus = 0, 0, 0, 0
	return r
}

type tags map[string]string

// first returns the value of the first of some keys that is there. The tag for a class of vehicle overrides that for a wider class.
func (t tags) first(keys ...string) string {
	for _, key := range keys {
		if t[key] != "" {
			return t[key]
		}
	}
	return ""
}

func among(value string, values ...string) bool { return slices.Contains(values, value) }

// roadOf reports false for what is not a public road: paths, driveways, car parks, and roads that are closed to cars and buses.
func roadOf(t tags) (road, bool) {
	r := road{name: nameOf(t), kind: strings.TrimSuffix(t["highway"], "_link")}
	if among(t["highway"], "unclassified", "residential", "living_street", "busway", "road") {
		r.kind = "minor"
	}
	closed := among(t.first("motorcar", "motor_vehicle", "vehicle", "access"), "no", "private", "agricultural", "forestry", "agricultural;forestry")
	buses := among(t.first("bus", "psv"), "yes", "designated") || t["highway"] == "busway"
	if !slices.Contains(streets.Kinds, r.kind) || t["area"] == "yes" || closed && !buses {
		return road{}, false
	}
	forAll := t.oneWayForAll()
	for _, oneWay := range []string{cmp.Or(t["oneway:motorcar"], forAll), cmp.Or(t.first("oneway:bus", "oneway:psv"), forAll)} {
		r.along = r.along || !among(oneWay, "-1", "reverse")
		r.back = r.back || !among(oneWay, "yes", "true", "1")
	}
	if t.hasContraflowLane() {
		r.along, r.back = true, true
	}
	if r.along {
		r.limit = limitOf(t.first("maxspeed:forward", "maxspeed"))
	}
	if r.back {
		r.limitBack = limitOf(t.first("maxspeed:backward", "maxspeed"))
	}
	r.limitTruck, r.limitBus = limitOf(t["maxspeed:hgv"]), limitOf(t.first("maxspeed:bus", "maxspeed:psv"))
	return r, true
}

// oneWayForAll is the value of oneway for the motor vehicles that have none of their own.
func (t tags) oneWayForAll() string {
	value := t.first("oneway:motor_vehicle", "oneway:vehicle", "oneway")
	if value == "" && (t["highway"] == "motorway" || among(t["junction"], "roundabout", "circular")) {
		return "yes"
	}
	return value
}

// hasContraflowLane reports the other ways in which mappers say that buses go against a one-way street.
func (t tags) hasContraflowLane() bool {
	return among("opposite_lane", t["busway"], t["busway:left"], t["busway:right"]) || among(t.first("bus", "psv"), "opposite", "opposite_lane") ||
		!among(t.first("lanes:bus:backward", "lanes:psv:backward"), "", "0") && !among(t["oneway"], "-1", "reverse")
}

// nameOf returns a name that a network accepts.
func nameOf(t tags) string {
	name := strings.Join(strings.FieldsFunc(cmp.Or(t["name"], numberedRoad(t["ref"])), unicode.IsControl), " ")
	return strings.ToValidUTF8(name[:min(len(name), streets.MaxNameBytes)], "")
}

// numberedRoad names a road by its numbers: "7;15" is "Road 7/15", and "A1" is as it is.
func numberedRoad(ref string) string {
	if ref != "" && '0' <= ref[0] && ref[0] <= '9' {
		ref = "Road " + ref
	}
	return strings.ReplaceAll(ref, ";", "/")
}

var maxspeed = regexp.MustCompile(`^(?:([A-Z]{2}):zone:?)?(\d+(?:\.\d+)?) ?(mph|km/h)?$`)

// signedInMPH lists the countries and territories whose signs, or some of them, are in mph. A zone there that names no unit is not guessed at.
var signedInMPH = strings.Fields("AG AI AS BS BZ DM FK FM GB GD GG GU IM JE KN KY LC LR MH MM MP MS PR PW SH TC UK US VC VG VI WS")

// limitOf reads a posted limit as metres a second. It is 0 for one that is not a single number, such as "signals" or "DE:urban".
func limitOf(tag string) float64 {
	parts := maxspeed.FindStringSubmatch(tag)
	if parts == nil {
		return 0
	}
	country, number, unit := parts[1], parts[2], parts[3]
	if unit == "" && slices.Contains(signedInMPH, country) {
		return 0
	}
	perHour, _ := strconv.ParseFloat(number, 64)
	metres := 1000.0
	if unit == "mph" {
		metres = 1609.344
	}
	mps := math.Round(perHour*metres/3600*1e4) / 1e4
	if mps > reading.MaxSpeed.MPS() {
		return 0
	}
	return mps
}
