package coverage

import (
	"math"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// This file keeps what frames say about delayed readings that were shed, and sums it for each query's area.
//
// Stations shed when the cluster is short of cores, and then list most cells at many ages. Every query reads those lists in every
// second, so they are summed by shard beforehand. Otherwise the shedding would itself keep the cores short.

// shedDelayed is what one frame says was shed of the delayed readings in some cells of one shard.
type shedDelayed struct {
	cells   []grid.Cell       // in order
	ages    []frame.AgedShare // of which a share of the whole group was shed, or may be with the silent feeders
	silent  []city.StationID
	refused [][]agedRefusal // for each of the cells; nil if there are none
	inAll   []agedTotal     // the same, summed over the cells
}

type agedRefusal struct {
	frame.Refusal
	age uint16
}

type agedTotal struct {
	observation.Refusals
	class reading.Class
	age   uint16
}

func (c *Coverage) noteShed(f *frame.Frame, cells []grid.Cell) {
	slices.Sort(cells)
	byShard := map[int]*shedDelayed{}
	ages := slices.DeleteFunc(slices.Clone(f.ShedDelayed), func(a frame.AgedShare) bool { return a.Share == 0 && !a.Silent })
	for _, cell := range cells {
		home, _ := c.territory.homeOf(cell)
		if byShard[home] == nil {
			byShard[home] = &shedDelayed{ages: ages, silent: f.SilentIn(c.territory.homes[home])}
		}
		byShard[home].cells = append(byShard[home].cells, cell)
	}
	for _, aged := range f.ShedDelayed {
		for _, r := range aged.Refused {
			if home, ok := c.territory.homeOf(r.Cell); ok && byShard[home] != nil {
				byShard[home].add(agedRefusal{r, aged.Age})
			}
		}
	}
	for home, shed := range byShard {
		u := c.unobservedAt(home)
		u.shed = append(u.shed, *shed)
	}
}

// add ignores a refusal of another cell. Those of one age must come together.
func (s *shedDelayed) add(r agedRefusal) {
	at, taken := slices.BinarySearch(s.cells, r.Cell)
	if !taken {
		return
	}
	if s.refused == nil {
		s.refused = make([][]agedRefusal, len(s.cells))
	}
	s.refused[at] = append(s.refused[at], r)
	class, i := r.Class&^frame.ShedMark, len(s.inAll)-1
	for i >= 0 && s.inAll[i].age == r.age && s.inAll[i].class != class {
		i--
	}
	if i < 0 || s.inAll[i].age != r.age {
		i, s.inAll = len(s.inAll), append(s.inAll, agedTotal{class: class, age: r.age})
	}
	var every reading.Classes
	s.inAll[i].Count(r.Refusal, every, 1)
}

// A shedList adds up what was shed by age.
type shedList struct {
	second reading.Second
	list   []observation.Shed
	places [math.MaxUint16 + 1]int32 // by age: one more than its index in the list, or 0
}

var shedLists = sync.Pool{New: func() any { return new(shedList) }}

func (l *shedList) add(age uint16, unobserved float64, refusals observation.Refusals) {
	if unobserved == 0 && refusals == (observation.Refusals{}) {
		return
	}
	if l.places[age] == 0 {
		l.list = append(l.list, observation.Shed{Second: l.second - reading.Second(age)})
		l.places[age] = int32(len(l.list))
	}
	sum := &l.list[l.places[age]-1]
	sum.Unobserved += unobserved
	sum.Refusals.Add(refusals)
}

// addRun adds a share that holds for all younger ages too, in a weight of cells, to the runs of one second of arrival.
func addRun(runs []observation.Shed, arrival reading.Second, a frame.AgedShare, weight float64, silent []city.StationID) []observation.Shed {
	if !a.Silent {
		silent = nil
	}
	if a.Share == 0 && len(silent) == 0 {
		return runs
	}
	first := arrival - reading.Second(a.Age)
	i := slices.IndexFunc(runs, func(s observation.Shed) bool { return s.Second == first })
	if i < 0 {
		i, runs = len(runs), append(runs, observation.Shed{Second: first, Run: &observation.Run{End: arrival}})
	}
	runs[i].Unobserved += weight * a.Share.Fraction()
	runs[i].Run.Silent = city.Union(runs[i].Run.Silent, silent)
	return runs
}

// AppendShed appends what was shed of the delayed readings in an area's footprint, for some classes.
func (c *Coverage) AppendShed(list []observation.Shed, f Footprint, classes reading.Classes) []observation.Shed {
	if c.unobserved == nil {
		return list
	}
	l, first := shedLists.Get().(*shedList), len(list)
	l.second, l.list = c.second, list
	var runs []observation.Shed
	for _, part := range f.parts {
		all := len(c.territory.cells[part.home])
		for _, shed := range c.unobserved[part.home].shed {
			weight := part.weight
			if len(shed.ages) > 0 && len(shed.cells) < all {
				weight = shed.weightIn(f)
			}
			for _, aged := range shed.ages {
				if aged.Younger {
					runs = addRun(runs, c.second, aged, weight, shed.silent)
				} else {
					l.add(aged.Age, weight*aged.Share.Fraction(), observation.Refusals{})
				}
			}
			if len(part.cells) == all {
				l.addTotals(shed.inAll, classes)
			} else {
				l.addCells(&shed, part.cells, classes)
			}
		}
	}
	list, l.list = l.list, nil
	for _, shed := range list[first:] {
		l.places[c.second-shed.Second] = 0
	}
	shedLists.Put(l)
	return append(list, runs...)
}

func (s *shedDelayed) weightIn(f Footprint) (weight float64) {
	for _, cell := range s.cells {
		if f.cover.Touches(cell) {
			weight += f.cover.Weight(cell)
		}
	}
	return weight
}

func (l *shedList) addTotals(totals []agedTotal, classes reading.Classes) {
	for _, t := range totals {
		if classes.Has(t.class) {
			l.add(t.age, 0, t.Refusals)
		}
	}
}

func (l *shedList) addCells(s *shedDelayed, cells []grid.Cell, classes reading.Classes) {
	for i := 0; i < len(cells) && s.refused != nil; i++ {
		at, listed := slices.BinarySearch(s.cells, cells[i])
		if !listed {
			continue
		}
		for _, r := range s.refused[at] {
			var refusals observation.Refusals
			refusals.Count(r.Refusal, classes, 1)
			l.add(r.age, 0, refusals)
		}
	}
}
