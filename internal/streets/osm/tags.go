package osm

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/paulmach/osm"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

// A road is what a way's tags say, for somebody who follows its line.
type road struct {
	name, kind       string
	along, back      bool // whether traffic may go that way
	limit, limitBack float64
}

func (r road) reversed() road {
	r.along, r.back, r.limit, r.limitBack = r.back, r.along, r.limitBack, r.limit
	return r
}

func (r road) withoutLimits() road {
	r.limit, r.limitBack = 0, 0
	return r
}

// roadOf reports false for what is not a public road: paths, driveways, car parks and private roads.
func roadOf(tags osm.Tags) (road, bool) {
	is := func(key string, values ...string) bool { return slices.Contains(values, tags.Find(key)) }
	r := road{name: cmp.Or(tags.Find("name"), numberedRoad(tags.Find("ref"))), kind: strings.TrimSuffix(tags.Find("highway"), "_link")}
	if is("highway", "unclassified", "residential", "living_street", "busway", "road") {
		r.kind = "minor"
	}
	buses := is("bus", "yes", "designated") || is("psv", "yes", "designated") || is("highway", "busway")
	if !slices.Contains(streets.Kinds, r.kind) || is("area", "yes") || is("access", "no", "private") && !buses {
		return road{}, false
	}
	implied := is("oneway", "") && (is("highway", "motorway") || is("junction", "roundabout", "circular"))
	if r.along = !is("oneway", "-1", "reverse"); r.along {
		r.limit = limitOf(cmp.Or(tags.Find("maxspeed:forward"), tags.Find("maxspeed")))
	}
	if r.back = !is("oneway", "yes", "true", "1") && !implied; r.back {
		r.limitBack = limitOf(cmp.Or(tags.Find("maxspeed:backward"), tags.Find("maxspeed")))
	}
	return r, true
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
