package osm

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/streets"
)

// A use is what a way's tags say about who drives it. Unlike its road, it decides no stretch's ends.
type use struct {
	closed, closedBack streets.Vehicles
	ramp               bool
}

func (u use) reversed() use { return use{u.closedBack, u.closed, u.ramp} }

// accessKeys has the keys that apply to each kind of vehicle, from the narrowest to the widest.
var accessKeys = map[streets.Vehicles][]string{
	streets.Cars:   {"motorcar", "motor_vehicle", "vehicle", "access"},
	streets.Trucks: {"hgv", "motorcar", "motor_vehicle", "vehicle", "access"},
	streets.Buses:  {"bus", "psv", "motor_vehicle", "vehicle", "access"},
}

// forbids reports whether a value of access, or a list of them, leaves out the public.
func forbids(access string) bool {
	return !slices.ContainsFunc(strings.Split(access, ";"), func(value string) bool {
		return !among(strings.TrimSpace(value), "no", "private", "agricultural", "forestry", "delivery", "permit", "military", "emergency")
	})
}

func useOf(t tags) use {
	u := use{ramp: strings.HasSuffix(t["highway"], "_link")}
	for vehicle, keys := range accessKeys {
		var along, back, oneWays []string
		for _, key := range keys {
			along, back, oneWays = append(along, key+":forward", key), append(back, key+":backward", key), append(oneWays, "oneway:"+key)
		}
		oneWay, unlessTagged := cmp.Or(t.first(oneWays...), t.oneWayForAll()), "yes"
		if vehicle == streets.Buses && t.hasContraflowLane() {
			oneWay = "no"
		}
		if t["highway"] == "busway" && vehicle == streets.Buses {
			along, back = along[:4], back[:4] // Its access=no is meant for the others.
		} else if t["highway"] == "busway" {
			unlessTagged = "no"
		}
		// Nobody can tell from the map which way a reversible road is open.
		if forbids(cmp.Or(t.first(along...), unlessTagged)) || among(oneWay, "-1", "reverse", "reversible") {
			u.closed |= vehicle
		}
		if forbids(cmp.Or(t.first(back...), unlessTagged)) || among(oneWay, "yes", "true", "1", "reversible") {
			u.closedBack |= vehicle
		}
	}
	return u
}

// barredBy returns the vehicles that may not pass a node. An obstacle stops all, and a gate none, unless its tags say otherwise.
func barredBy(t tags) (barred streets.Vehicles) {
	barrier := t["barrier"]
	if among(barrier, "", "no") {
		return 0
	}
	for vehicle, keys := range accessKeys {
		stops := among(barrier, "bollard", "block", "jersey_barrier", "planter", "chain", "log", "debris", "cycle_barrier", "motorcycle_barrier",
			"stile", "turnstile", "full-height_turnstile", "kissing_gate", "fence", "wall", "guard_rail") ||
			vehicle != streets.Buses && among(barrier, "bus_trap", "sump_buster")
		if access := t.first(keys...); access != "" {
			stops = forbids(access)
		}
		if stops {
			barred |= vehicle
		}
	}
	return barred
}

// closuresOf returns the closed parts of a line that was made of some edges, in the directions that the line has.
func (n *network) closuresOf(edges []edge, line streets.Line) (closures []streets.Closure) {
	const barrierM = 1 // on each side
	metres := 0.0
	for _, e := range edges {
		startM := metres
		for i, p := range e.line {
			if i > 0 {
				metres += streets.Distance(e.line[i-1], p)
			}
			if barred := n.barriers[p]; barred != 0 {
				at := metresAlong(line, p, metres)
				closures = append(closures, streets.Closure{Along: barred, Back: barred, FromM: at - barrierM, ToM: at + barrierM})
			}
		}
		c := streets.Closure{Along: e.use.closed, Back: e.use.closedBack}
		if !e.road.back {
			c.Back = 0
		}
		if c.Along|c.Back == 0 {
			continue
		}
		c.FromM, c.ToM = metresAlong(line, e.line[0], startM), metresAlong(line, e.line.End(), metres)
		if last := len(closures) - 1; last >= 0 && closures[last].Along == c.Along && closures[last].Back == c.Back && closures[last].ToM >= c.FromM {
			closures[last].ToM = max(closures[last].ToM, c.ToM)
		} else {
			closures = append(closures, c)
		}
	}
	return slices.Compact(closures)
}

// metresAlong returns where a simplified line passes a point of the original. Where it passes twice, the distance along the original decides.
func metresAlong(line streets.Line, p streets.Point, aboutM float64) (found float64) {
	least, metres := math.Inf(1), 0.0
	for i, to := range line[1:] {
		share, away := streets.Nearest(line[i], to, p)
		length := streets.Distance(line[i], to)
		if misfit := away + math.Abs(metres+share*length-aboutM)/20; misfit < least {
			least, found = misfit, metres+share*length
		}
		metres += length
	}
	return found
}

// closuresWithin returns the closures of the part of a line between two distances.
func closuresWithin(closures []streets.Closure, fromM, toM float64) (own []streets.Closure) {
	for _, c := range closures {
		c.FromM, c.ToM = max(c.FromM, fromM)-fromM, min(c.ToM, toM)-fromM
		if c.ToM-c.FromM >= streets.LeastClosedM-0.01 {
			own = append(own, c)
		}
	}
	return own
}
