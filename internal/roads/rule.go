package roads

import (
	"math"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// ruleName is part of every version. It must change whenever some reading could get another match.
const ruleName = "gridline-roads/1"

// The constants of the rule, which docs/reference/matching.md states. Speeds are in 0.01 m/s. In a misfit or a score, 1024 stands
// for odds of e to 1 against.
const (
	stepBits     = 16 // a step is 4 units of latitude, times one
	weightBits   = 17
	queueSpeed   = 800   // a reading that is slower than this gets a setback
	turnKnee     = 2560  // beyond about this cost, a heading that is further off adds little more
	worstMisfit  = 14336 // a segment is a candidate only if its misfit is less
	costPerSpeed = 4     // for each unit of speed above piece.fast
	mostPrior    = 6144  // caps the prior, so that kind and speed cannot outweigh a clearly better fit
	closeMargin  = 1024  // a match is a close call unless all other misfits exceed its own by this much
)

// kinds has, for each kind of road in the order of streets.Kinds, its part of the prior and the limit that is assumed where none is posted.
var kinds = [...]struct {
	cost       int16
	usualLimit reading.Speed
}{{0, 3600}, {1024, 3000}, {1280, 2800}, {1536, 2800}, {1792, 2200}, {2048, 1400}}

// A rule has the numbers that follow from the accuracy. spread is the standard error of a position, allowing for lanes. reachSquared is the
// square of the greatest distance at which a piece is considered. weight turns a squared distance into a misfit. Distances are in steps.
type rule struct {
	spread, reachSquared, weight int32
}

func newRule(accuracyCM int64) rule {
	spread := isqrt(accuracyCM*accuracyCM+250*250) * 1000 / 4453
	reach := min(5*spread, 3*spread+270)
	return rule{spread: int32(spread), reachSquared: int32(reach * reach), weight: int32(1 << 26 / (spread * spread))}
}

// radius is a distance from a piece, in units of latitude, beyond which no reading is within its reach.
// A setback adds at most twice the spread's square to the reach's. The rest allows for rounding, which is worst near the poles.
func (r *rule) radius() int64 {
	units := 4 * isqrt(int64(r.reachSquared+2*r.spread*r.spread))
	return units + units/50 + 32
}

// A probe is a reading, made ready to be scored. The assembly knows its fields.
type probe struct {
	x, y       int32
	bearing    pair  // zero without a heading
	straight   int32 // the dot product at which a turn costs nothing: one, or zero without a heading
	setback    int32 // in units of latitude
	speed      int32
	first, end uint32 // its square's part of index.near
}

// aim fills in a probe from a reading, except for first and end.
func (r *rule) aim(p *probe, at grid.Point, speed reading.Speed, heading reading.Heading) {
	p.x, p.y, p.speed = at.X, at.Y, int32(speed)
	p.setback = 4 * int32(uint32(r.spread)*uint32(max(queueSpeed-p.speed, 0))/queueSpeed)
	p.bearing, p.straight = pair{}, 0
	if degrees, ok := heading.Degrees(); ok {
		p.bearing, p.straight = bearings[degrees], one
	}
}

// matchPortable applies the rule to the pieces that the index lists for each probe.
func (n *Network) matchPortable(probes []probe, matches []Match) {
	for i := range probes {
		matches[i] = n.matchAmong(n.near[probes[i].first:probes[i].end], &probes[i])
	}
}

// matchAmong scores a reading against both segments of each listed piece, and returns the segment with the least score. It also follows the
// segment with the least misfit, the fittest, since a close call is judged by misfits alone.
func (n *Network) matchAmong(near []uint32, r *probe) Match {
	const nothing = math.MaxInt64
	// best and fittest hold a score or a misfit in the upper half and its segment in the lower, so that a tie goes to the lowest segment.
	var best, fittest int64 = nothing, nothing
	var runnerUp int32 = math.MaxInt32 // the least misfit of the segments other than the fittest
	for _, i := range near {
		p := &n.pieces[i]
		right := p.right.at(r.x, r.y)
		dot := (int32(r.bearing.x)*int32(p.direction.x) + int32(r.bearing.y)*int32(p.direction.y)) >> 14
		aside, beyond := abs(right)>>stepBits, max(abs(p.along.at(r.x, r.y)-r.setback*dot)-p.halfLength, 0)>>stepBits
		square := aside*aside + 2*beyond*beyond
		if square > n.reachSquared {
			continue
		}
		byDistance := square * n.weight >> weightBits
		prior := min(int32(p.kindCost)+costPerSpeed*max(r.speed-int32(p.fast), 0), mostPrior)
		for segment := p.forward(); segment <= p.last(); segment++ {
			turn := r.straight - dot
			if misfit := byDistance + min(2*turn, turnKnee+3*turn>>3) - right>>31; misfit < worstMisfit {
				if segment != Segment(fittest) {
					runnerUp = min(runnerUp, max(misfit, int32(fittest>>32)))
				}
				best, fittest = min(best, int64(misfit+prior)<<32|int64(segment)), min(fittest, int64(misfit)<<32|int64(segment))
			}
			dot, right = -dot, -right
		}
	}
	if best == nothing {
		return Unmatched
	}
	return matchOf(Segment(best), Segment(best) != Segment(fittest) || runnerUp < int32(fittest>>32)+closeMargin)
}
