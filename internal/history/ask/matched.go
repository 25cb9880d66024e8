package ask

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/roads"
)

// Segments are the places of a question about a network.
type Segments struct {
	Map    *roads.Map
	Chosen []roads.Segment
	Meter  roads.Meter // for indexing them
}

// compile returns a query for each segment, whose area is the cells within its reach, and what assigns those cells' readings to them.
// It indexes only the streets that such a reading can match, so that a question about one street of a country is quick.
func (s *Segments) compile(g *grid.Grid, q *view.Query) (queries []*pane.Query, assign func([]pane.Assignment, *frame.Share) []pane.Assignment, _ error) {
	const cellBytes = 300 // as a part of an area, and compiled
	reach, err := s.Map.Reach(s.Meter, g)
	if err != nil {
		return nil, nil, err
	}
	needed := make([]bool, g.Cells())
	for _, segment := range s.Chosen {
		if err := s.Meter.Take(cellBytes * len(reach.Cells(segment))); err != nil {
			return nil, nil, err
		}
		own := *q
		own.Area = nil
		for _, cell := range reach.Cells(segment) {
			b := g.Bounds(cell)
			b.Max = grid.Point{X: max(b.Max.X, b.Min.X+1), Y: max(b.Max.Y, b.Min.Y+1)} // The city's last cells may have no width.
			own.Area, needed[cell] = append(own.Area, [][]grid.Point{{b.Min, {X: b.Max.X, Y: b.Min.Y}, b.Max, {X: b.Min.X, Y: b.Max.Y}, b.Min}}), true
		}
		queries = append(queries, pane.Compile(g, &own, nil))
	}
	matcher, segments, err := s.Map.MatcherOf(s.Meter, func(segment roads.Segment) bool {
		return slices.ContainsFunc(reach.Cells(segment), func(cell grid.Cell) bool { return needed[cell] })
	})
	queryOf := slices.Repeat([]int32{-1}, len(segments))
	for i, segment := range s.Chosen {
		if at, near := slices.BinarySearch(segments, segment); near {
			queryOf[at] = int32(i)
		}
	}
	return queries, func(to []pane.Assignment, share *frame.Share) []pane.Assignment {
		for _, match := range matcher.MatchShare(make([]roads.Match, 0, len(share.Speeds)), g, share) {
			a := pane.Assignment{Query: -1, CloseCall: match.CloseCall()}
			if at, matched := match.Segment(); matched {
				a.Query = queryOf[at]
			}
			to = append(to, a)
		}
		return to
	}, err
}
