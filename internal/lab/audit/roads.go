package audit

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// Roads matches readings to segments as the overview of internal/roads says, by trying every piece of every street.
type Roads struct {
	streets       []road // in order of id
	spread, reach int64
	leftHand      bool
}

// A RoadMatch is what the rule makes of a reading. It is zero for an unmatched one.
type RoadMatch struct {
	Street    string // its id
	Backward  bool
	CloseCall bool
}

type road struct {
	id          string
	oneWay      bool
	kind, limit int64
	pieces      []roadPiece
}

type roadPiece struct {
	middle                point
	scale, length, ux, uy int64
}

var roadKinds = map[string]struct{ cost, usualLimit int64 }{
	"motorway": {0, 3600}, "trunk": {1024, 3000}, "primary": {1280, 2800}, "secondary": {1536, 2800}, "tertiary": {1792, 2200}, "minor": {2048, 1400},
}

func sinCos(degrees int64) (sin, cos int64) {
	s, c := math.Sincos(float64(degrees) * math.Pi / 180)
	return int64(math.Round(16384 * s)), int64(math.Round(16384 * c))
}

func wholeRoot(a int64) int64 { return new(big.Int).Sqrt(big.NewInt(a)).Int64() }

func magnitude(a int64) int64 { return max(a, -a) }

func hundredths(v float64) int64 { return int64(math.Round(100 * v)) }

// NewRoads takes streets that a network has accepted.
func NewRoads(streets []api.Street, accuracyM float64, leftHand bool) *Roads {
	accuracy := hundredths(accuracyM)
	n := &Roads{spread: wholeRoot(accuracy*accuracy+250*250) * 1000 / 4453, leftHand: leftHand}
	n.reach = min(5*n.spread, 3*n.spread+270)
	for _, s := range streets {
		p, kind := s.Properties, roadKinds[s.Properties.Kind]
		r := road{id: s.ID, oneWay: p.OneWay, kind: kind.cost, limit: cmp.Or(hundredths(p.LimitMPS), kind.usualLimit)}
		if !p.OneWay {
			r.limit = max(r.limit, cmp.Or(hundredths(p.LimitBackMPS), kind.usualLimit))
		}
		for i, b := range s.Geometry.Coordinates[1:] {
			a := s.Geometry.Coordinates[i]
			r.add(point{units(a[0]), units(a[1])}, point{units(b[0]), units(b[1])})
		}
		n.streets = append(n.streets, r)
	}
	slices.SortFunc(n.streets, func(a, b road) int { return cmp.Compare(a.id, b.id) })
	return n
}

// add makes the pieces between two vertices.
func (r *road) add(a, b point) {
	n := (max(magnitude(b.x-a.x), magnitude(b.y-a.y)) + 32767) / 32768
	at := func(i int64) point { return point{a.x + (b.x-a.x)*i/n, a.y + (b.y-a.y)*i/n} }
	for i := range n {
		p, q := at(i), at(i+1)
		middle := point{(p.x + q.x) >> 1, (p.y + q.y) >> 1}
		_, lower := sinCos(magnitude(middle.y) / 1e7)
		_, higher := sinCos(magnitude(middle.y)/1e7 + 1)
		scale := lower - (lower-higher)*(magnitude(middle.y)%1e7)/1e7
		east, north := (q.x-p.x)*scale, (q.y-p.y)*16384
		length := wholeRoot(east*east + north*north)
		r.pieces = append(r.pieces, roadPiece{middle, scale, length, east * 16384 / length, north * 16384 / length})
	}
}

// Match returns a saved reading's segment.
func (n *Roads) Match(r client.Reading) RoadMatch {
	type candidate struct {
		RoadMatch
		misfit, score int64
	}
	var candidates []candidate // in the order of their numbers
	for _, s := range n.streets {
		prior := min(s.kind+4*max(int64(r.Speed)-(11*s.limit/10+200), 0), 6144)
		for _, backward := range []bool{false, true} {
			if misfit := n.misfit(s.pieces, r, backward); misfit < 14336 && !(backward && s.oneWay) {
				candidates = append(candidates, candidate{RoadMatch{Street: s.id, Backward: backward}, misfit, misfit + prior})
			}
		}
	}
	if len(candidates) == 0 {
		return RoadMatch{}
	}
	chosen := slices.MinFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) }) // the first of equals
	match := chosen.RoadMatch
	match.CloseCall = slices.ContainsFunc(candidates, func(c candidate) bool { return c != chosen && c.misfit < chosen.misfit+1024 })
	return match
}

// misfit is the least that any of a street's pieces gives one of its directions.
func (n *Roads) misfit(pieces []roadPiece, r client.Reading, backward bool) int64 {
	var sin, cos int64
	heading, headed := r.Attributes.Heading().Degrees()
	if headed {
		sin, cos = sinCos(int64(heading))
	}
	at, setback, least := pointOf(r.Position), n.spread*max(800-int64(r.Speed), 0)/800, int64(math.MaxInt64)
	for _, p := range pieces {
		x, y, dot := at.x-p.middle.x, at.y-p.middle.y, (sin*p.ux+cos*p.uy)>>14
		along, right := x*(p.ux*p.scale/16384)+y*p.uy-4*setback*dot, x*(p.uy*p.scale/16384)-y*p.ux
		if n.leftHand {
			right = -right
		}
		beyond, aside := max(magnitude(along)-p.length/2, 0)>>16, magnitude(right)>>16
		square := aside*aside + 2*beyond*beyond
		if square > n.reach*n.reach {
			continue
		}
		misfit, turn, wrongSide := square*(67108864/(n.spread*n.spread))>>17, 16384-dot, right < 0
		if backward {
			turn, wrongSide = 16384+dot, right > 0
		}
		if headed {
			misfit += min(2*turn, 2560+(3*turn>>3))
		}
		if wrongSide {
			misfit++
		}
		least = min(least, misfit)
	}
	return least
}

// BySegment divides the readings by the segments that they match.
// Each part checks its segment's answers as those of a query over the whole city.
func (r *Record) BySegment(n *Roads) func(RoadMatch) *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	parts := map[RoadMatch]*Record{}
	part := func(m RoadMatch) *Record {
		m.CloseCall = false
		if parts[m] == nil {
			parts[m] = &Record{Times: r.Times, readings: map[identity]entry{}}
		}
		return parts[m]
	}
	for id, e := range r.readings {
		part(n.Match(id.with(e))).readings[id] = e
	}
	return part
}
