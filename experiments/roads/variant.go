package main

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/streets"
)

// A variant is the settings of a rule in floating point, for trying rules out. Scores are natural logarithms of odds.
type variant map[string]float64

// prototype is the first rule that was tried.
var prototype = variant{
	"lanes": 2.5,                            // metres of spread that add to the feed's error
	"steep": 22.8, "knee": 2.5, "flat": 5.7, // a turn costs the lesser of steep*(1-cos) and knee+flat*(1-cos)
	"slowturn": 1,               // times this below 1.5 m/s
	"kind":     1,               // times the costs of the kinds
	"factor":   1.3, "allow": 2, // speed is free up to factor*limit+allow
	"rate": 0.6, "cap": 6, // and then costs rate for each m/s, up to cap
	"slow":    0,             // the cost of a motorway below 60% of its limit
	"side":    0.001,         // the cost of being on the wrong side of a two-way street
	"setback": 0, "until": 5, // a standing vehicle is set back by this times the spread, and less up to a speed of until
	"beyond": 1,  // the weight of distance past a piece's end
	"lesser": 0,  // added to the cost of every kind but the motorway
	"total":  99, // the most that kind and speed cost together
	"most":   14, "margin": 1,
}

// with returns a copy that is changed as in "cap=4,kind=0".
func (v variant) with(changes string) variant {
	changed := variant{}
	for name, value := range v {
		changed[name] = value
	}
	for change := range strings.SplitSeq(changes, ",") {
		if name, value, ok := strings.Cut(change, "="); ok {
			if _, known := v[name]; !known {
				panic("no setting " + name)
			}
			changed[name] = must(strconv.ParseFloat(value, 64))
		}
	}
	return changed
}

// A candidate is a report as seen from a piece of street near it.
type candidate struct {
	along, side, half, cos, limit float32
	street                        int32
	kind                          uint8
	oneWay                        bool
}

func (j *judge) candidates(reach float64) [][]candidate {
	type piece struct {
		x, y, ux, uy float64
		candidate
	}
	const square = 50
	squares := map[[2]int][]*piece{}
	for i, f := range j.scene.streets.Features {
		for k, b := range f.Geometry.Coordinates[1:] {
			a, props := f.Geometry.Coordinates[k], f.Properties
			ax, ay := j.scene.metres(a[0], a[1])
			bx, by := j.scene.metres(b[0], b[1])
			length := math.Hypot(bx-ax, by-ay)
			p := &piece{(ax + bx) / 2, (ay + by) / 2, (bx - ax) / length, (by - ay) / length, candidate{
				half: float32(length / 2), limit: float32(cmp.Or(max(props.LimitMPS, props.LimitBackMPS), 30)),
				street: int32(i), kind: uint8(slices.Index(streets.Kinds, props.Kind)), oneWay: props.OneWay,
			}}
			for x := int((min(ax, bx)-reach)/square) - 1; x <= int((max(ax, bx)+reach)/square); x++ {
				for y := int((min(ay, by)-reach)/square) - 1; y <= int((max(ay, by)+reach)/square); y++ {
					squares[[2]int{x, y}] = append(squares[[2]int{x, y}], p)
				}
			}
		}
	}
	all := make([][]candidate, len(j.reports))
	for i, r := range j.reports {
		x, y := j.scene.metres(r.at.Degrees())
		degrees, headed := r.heading.Degrees()
		east, north := math.Sincos(float64(degrees) * math.Pi / 180)
		for _, p := range squares[[2]int{int(math.Floor(x / square)), int(math.Floor(y / square))}] {
			c, along, side := p.candidate, (x-p.x)*p.ux+(y-p.y)*p.uy, (x-p.x)*p.uy-(y-p.y)*p.ux
			if c.along, c.side = float32(along), float32(side); headed {
				c.cos = float32(east*p.ux + north*p.uy)
			}
			if math.Hypot(max(math.Abs(along)-float64(c.half), 0), side) <= reach {
				all[i] = append(all[i], c)
			}
		}
	}
	return all
}

func (v variant) match(reports []report, candidates [][]candidate, accuracy float64) []outcome {
	outcomes, spread := make([]outcome, len(reports)), math.Hypot(accuracy, v["lanes"])
	steep, knee, flat, slowTurn, kind, factor, allow := v["steep"], v["knee"], v["flat"], v["slowturn"], v["kind"], v["factor"], v["allow"]
	rate, most, limit, slow, side, setback, until, past, margin := v["rate"], v["most"], v["cap"], v["slow"], v["side"], v["setback"], v["until"], v["beyond"], v["margin"]
	kinds := [...]float64{0, 0.5, 1, 1.25, 1.5, 2.25}
	for i := range kinds[1:] {
		kinds[i+1] = kind*kinds[i+1] + v["lesser"]
	}
	total := v["total"]
	type scored struct {
		segment int32
		place   float64
	}
	var all []scored
	for i, r := range reports {
		best, fit, speed, weight := most, 0.0, r.speed.MPS(), 1.0
		if _, headed := r.heading.Degrees(); !headed {
			weight = 0
		} else if speed < 1.5 {
			weight = slowTurn
		}
		outcomes[i].segment, all = -1, all[:0]
		for _, c := range candidates[i] {
			along := float64(c.along) - float64(c.cos)*setback*spread*max(1-speed/until, 0)
			beyond := max(math.Abs(along)-float64(c.half), 0)
			base := (past*beyond*beyond + float64(c.side*c.side)) / (2 * spread * spread)
			bySpeed := min(max(speed-factor*float64(c.limit)-allow, 0)*rate, limit)
			if c.kind == 0 && speed < 0.6*float64(c.limit) {
				bySpeed = slow
			}
			prior := min(kinds[c.kind]+bySpeed, total)
			for way, sign := range []float64{1, -1} {
				turn := 1 - sign*float64(c.cos)
				place := base + weight*min(steep*turn, knee+flat*turn)
				if c.oneWay && way == 1 {
					continue
				} else if !c.oneWay && sign*float64(c.side) < 0 {
					place += side
				}
				all = append(all, scored{2*c.street + int32(way), place})
				if place+prior < best {
					best, fit, outcomes[i].segment = place+prior, place, 2*c.street+int32(way)
				}
			}
		}
		outcomes[i].close = outcomes[i].segment >= 0 && slices.ContainsFunc(all, func(s scored) bool { return s.segment != outcomes[i].segment && s.place < fit+margin })
	}
	return outcomes
}
