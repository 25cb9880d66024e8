package pane

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// subjects is the results of a Set's queries, in one list for each Subject. A list is in order of bound, and then of key.
type subjects struct {
	byTile [][][]*member // by the tile of their middle cell, and then in order of area

	// All the lists of byTile, as byLayer returns them. The map is nil after a change.
	rest     [][]*member
	byFilter [][][]*member
}

func newSubjects(g *grid.Grid) subjects { return subjects{byTile: make([][][]*member, 2*g.Cells()-1)} }

// find returns the lists of a query's tile, and the position among them of its subject's, or where that belongs.
func (s *subjects) find(q *Query) (lists *[][]*member, i int, found bool) {
	lists = &s.byTile[q.extent.number]
	i, _ = slices.BinarySearchFunc(*lists, q, func(list []*member, q *Query) int { return bytes.Compare(list[0].Query.areaSum[:], q.areaSum[:]) })
	for ; i < len(*lists) && (*lists)[i][0].Query.areaSum == q.areaSum; i++ {
		if (*lists)[i][0].Query.Subject() == q.Subject() {
			return lists, i, true
		}
	}
	return lists, i, false
}

func compareBound(a, b *member) int {
	return cmp.Or(cmp.Compare(a.Query.Epsilon, b.Query.Epsilon), cmp.Compare(a.Query.Key, b.Query.Key))
}

func (s *subjects) add(r *member) {
	s.byFilter = nil
	lists, i, found := s.find(r.Query)
	if !found {
		*lists = slices.Insert(*lists, i, []*member{r})
		return
	}
	at, _ := slices.BinarySearchFunc((*lists)[i], r, compareBound)
	(*lists)[i] = slices.Insert((*lists)[i], at, r)
}

func (s *subjects) remove(r *member) {
	s.byFilter = nil
	lists, i, _ := s.find(r.Query)
	if len((*lists)[i]) == 1 {
		*lists = slices.Delete(*lists, i, i+1)
		return
	}
	at, _ := slices.BinarySearchFunc((*lists)[i], r, compareBound)
	(*lists)[i] = slices.Delete((*lists)[i], at, at+1)
}

// byLayer returns the lists of each filter on attributes that gets tiles of its own, and the rest. Neighbours are together,
// so that one finds in the CPU cache what the one before it read.
//
// A filter gets tiles when those of its subjects add up to half the grid. With fewer it is quicker to read their cells.
func (s *subjects) byLayer() (rest [][]*member, byFilter [][][]*member) {
	if s.byFilter != nil {
		return s.rest, s.byFilter
	}
	all := slices.Concat(s.byTile...)
	cells := map[reading.Filter]int{}
	for _, list := range all {
		if q := list[0].Query; q.tileCells > 0 && q.Filter.ReadsAttributes() {
			cells[q.Filter.OfAttributes()] += q.tileCells
		}
	}
	s.byFilter = [][][]*member{}
	layers := map[reading.Filter]int{}
	gridCells := (len(s.byTile) + 1) / 2
	s.rest = slices.DeleteFunc(all, func(list []*member) bool {
		q := list[0].Query
		f := q.Filter.OfAttributes()
		shared := q.tileCells > 0 && 2*cells[f] >= gridCells
		if shared {
			if _, known := layers[f]; !known {
				layers[f] = len(s.byFilter)
				s.byFilter = append(s.byFilter, nil)
			}
			s.byFilter[layers[f]] = append(s.byFilter[layers[f]], list)
		}
		return shared
	})
	return s.rest, s.byFilter
}
