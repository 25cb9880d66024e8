package gateway

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/travel"
	"github.com/gridline/gridline/internal/streets"
)

// A Map is a version of a network, with each segment's id ready. It is immutable.
type Map struct {
	*roads.Map
	ids    string
	idEnds []uint32
	all    []roads.Segment
}

// NewMap takes about a tenth of a second for a million segments.
func NewMap(of *roads.Map) *Map {
	m := &Map{Map: of, idEnds: make([]uint32, 1, of.Segments()+1), all: make([]roads.Segment, of.Segments())}
	var ids []byte
	for i := range m.all {
		m.all[i] = roads.Segment(i)
		ids = of.AppendID(ids, m.all[i])
		m.idEnds = append(m.idEnds, uint32(len(ids)))
	}
	m.ids = string(ids)
	return m
}

// ID returns a segment's id without an allocation.
func (m *Map) ID(s roads.Segment) string { return m.ids[m.idEnds[s]:m.idEnds[s+1]] }

// A Place is what an answer is about: a query's own area, or one segment of its network.
// Whatever shows, ranks or judges answers asks the place, and so treats both alike.
type Place struct {
	Query   *Query
	Map     *Map // nil unless it is a segment
	Segment roads.Segment
	// PastLimit, unless nil, stands for the limit in Map. So the past is judged without holding each map of its time.
	PastLimit *reading.Speed

	lost string // the id of a segment that the map lacks. Nothing else is known of it, so Map is nil.
}

// SegmentID is empty for a query's own area.
func (p Place) SegmentID() string {
	if p.Map == nil {
		return p.lost
	}
	return p.Map.ID(p.Segment)
}

// Name is what people call the place. It is empty for a query that has none.
func (p Place) Name() string {
	if p.Map == nil {
		return cmp.Or(p.lost, p.Query.Name)
	}
	return string(p.Map.AppendName(nil, p.Segment))
}

// Title is the place's name, or else its query's id.
func (p Place) Title() string { return cmp.Or(p.Name(), p.Query.ID) }

// LimitMPS is the posted limit, or 0.
func (p Place) LimitMPS() float64 {
	if p.Map == nil {
		return p.Query.LimitMPS
	}
	return p.limit().MPS()
}

func (p Place) limit() reading.Speed {
	if p.PastLimit != nil {
		return *p.PastLimit
	}
	return p.Map.Limit(p.Segment, p.Query.Classes)
}

// LowestLimitMPS is the lowest limit that is usual on the kind of road that a place's labels name, or 0 if they name none.
func LowestLimitMPS(of labels.Set) float64 { return travel.LowestLimits[of.Get("road")] }

// LowestLimitMPS is like the function, and also knows whether a segment is a ramp.
func (p Place) LowestLimitMPS() float64 {
	if p.Map == nil {
		return LowestLimitMPS(p.Query.Labels)
	}
	return p.Query.RoadsOf(p.Map).LowestLimitMPS(p.Segment)
}

// Labels returns the place's labels, which are its query's. A segment also has kind=street and its kind of road.
func (p Place) Labels() labels.Set {
	if p.Map == nil {
		return p.Query.Labels
	}
	return p.Query.roadLabels[p.Map.Kind(p.Segment)]
}

// Thresholds returns the speeds above which the place's answers give shares. It uses room for a segment that has its limit as the only one.
func (p Place) Thresholds(room *[1]reading.Speed) []reading.Speed {
	if p.Map == nil || len(p.Query.Thresholds) > 0 {
		return p.Query.Thresholds
	}
	room[0] = p.limit()
	if room[0] == 0 {
		return nil
	}
	return room[:]
}

// AppendVertices adds a segment's line, as the coordinates of a LineString in JSON.
func (p Place) AppendVertices(b []byte) []byte {
	b = append(b, '[')
	for vertex := range p.Map.Line(p.Segment) {
		b = append(appendDegrees(append(appendDegrees(append(b, '['), vertex.X), ','), vertex.Y), "],"...)
	}
	b[len(b)-1] = ']'
	return b
}

// Compare orders places by their queries' ids, and then as their network does.
func (p Place) Compare(other Place) int {
	if p.Query == other.Query {
		return cmp.Compare(p.Segment, other.Segment)
	}
	return cmp.Or(strings.Compare(p.Query.ID, other.Query.ID), cmp.Compare(p.Segment, other.Segment))
}

// roadLabelsOf returns the labels of a query's segments, by their kind of road. The query's own come first.
func roadLabelsOf(own map[string]string) (byKind []labels.Set) {
	for _, kind := range streets.Kinds {
		byKind = append(byKind, labels.SetOf(labels.Merge(labels.Merge(map[string]string{"kind": "street"}, own), map[string]string{"road": kind})))
	}
	return byKind
}

// MayMatch reports whether a selector matches the query or, on a network, its segments of some kind.
func (q *Query) MayMatch(s labels.Selector) bool {
	if q.roadLabels != nil {
		return slices.ContainsFunc(q.roadLabels, s.Matches)
	}
	return s.Matches(q.Labels)
}

// A Choice narrows a network's segments. The zero Choice has all.
type Choice struct {
	IDs      []string // of segments
	Box      *grid.Box
	Terms    search.Terms
	Selector labels.Selector
}

// Lost returns the ids that a map lacks, in order. Whoever follows them must be given gaps.
func (c *Choice) Lost(m *roads.Map) []string {
	lost := slices.DeleteFunc(slices.Clone(c.IDs), func(id string) bool {
		_, found := m.Find(id)
		return found || id == ""
	})
	slices.Sort(lost)
	return slices.Compact(lost)
}

// Among returns the segments that are chosen of a query's map, in order. The caller must not change them.
func (c *Choice) Among(q *Query, m *Map) (chosen []roads.Segment) {
	candidates := m.all
	if len(c.IDs) > 0 {
		candidates = nil
		for _, id := range c.IDs {
			if s, found := m.Find(id); found {
				candidates = append(candidates, s)
			}
		}
		slices.Sort(candidates)
		candidates = slices.Compact(candidates)
	}
	kinds := make([]bool, len(q.roadLabels))
	for kind, set := range q.roadLabels {
		kinds[kind] = c.Selector.Matches(set)
	}
	if c.Box == nil && len(c.Terms) == 0 && !slices.Contains(kinds, false) {
		return candidates
	}
	matches := m.Searcher(c.Terms)
	for _, s := range candidates {
		if (c.Box == nil || m.Bounds(s).Overlaps(*c.Box)) && kinds[m.Kind(s)] && matches(s) {
			chosen = append(chosen, s)
		}
	}
	return chosen
}
