package pane

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A subject is the tasks whose queries count the same readings (see Query.Subject), in order of error bound.
type subject []*Task

// A query's place is, from the highest bit down, the tile of its middle cell, a hash of its Subject, and room for an index. In order
// of place, neighbours are together, so that each query finds in the CPU cache what the previous query read.
const hashBits, indexBits = 18, 24

func placeOf(q *Query) uint64 {
	f := q.Filter
	filter := uint64(f.MinSpeed)<<48 | uint64(f.Headings.First)<<32 | uint64(f.Headings.Last)<<16 | uint64(f.Classes)<<8 | uint64(f.Weight)
	for _, c := range []byte(f.Tags.String()) {
		filter = filter*31 + uint64(c)
	}
	hash := (binary.LittleEndian.Uint64(q.areaSum[:]) ^ filter) * 0x9e3779b97f4a7c15 >> (64 - hashBits)
	return (uint64(q.extent.number)<<hashBits | hash) << indexBits
}

// subjects groups tasks by Subject. Its fields are only buffers.
type subjects struct {
	places []uint64
	sorted []*Task
	list   []subject
}

// of returns the subjects of some tasks, in order of place.
func (s *subjects) of(tasks []*Task) []subject {
	for i, t := range tasks {
		s.places = append(s.places, t.place|uint64(i))
	}
	slices.Sort(s.places)
	for _, place := range s.places {
		s.sorted = append(s.sorted, tasks[place%(1<<indexBits)])
	}
	for first, end := 0, 1; first < len(tasks); first, end = end, end+1 {
		for end < len(tasks) && s.places[end]>>indexBits == s.places[first]>>indexBits {
			end++
		}
		s.add(s.sorted[first:end])
	}
	return s.list
}

// add adds tasks that have the same place. They are of one subject, unless two hashes collide.
func (s *subjects) add(tasks []*Task) {
	slices.SortStableFunc(tasks, func(a, b *Task) int { return cmp.Compare(a.query.Epsilon, b.query.Epsilon) })
	for len(tasks) > 0 {
		n := 1
		for n < len(tasks) && tasks[n].query.Subject() == tasks[0].query.Subject() {
			n++
		}
		s.list, tasks = append(s.list, tasks[:n]), tasks[n:]
	}
}

func (s *subjects) release() {
	clear(s.sorted)
	s.places, s.sorted, s.list = s.places[:0], s.sorted[:0], s.list[:0]
}

var noFilter reading.Filter

// byLayer returns the subjects of each filter on attributes that gets tiles of its own, and the rest.
//
// A filter gets tiles when its subjects' tiles add up to half the grid. With fewer it is quicker to read their cells.
func byLayer(all []subject, gridCells int) (rest []subject, byFilter [][]subject) {
	cells := map[reading.Filter]int{}
	for _, s := range all {
		if t := s[0]; t.hasTiles && t.query.Filter.ReadsAttributes() {
			cells[t.query.Filter.OfAttributes()] += t.query.tileCells
		}
	}
	if len(cells) == 0 {
		return all, nil
	}
	layers := map[reading.Filter]int{}
	rest = slices.DeleteFunc(all, func(s subject) bool {
		if !s[0].hasTiles {
			return false
		}
		f := s[0].query.Filter.OfAttributes()
		if 2*cells[f] < gridCells {
			return false
		}
		if _, known := layers[f]; !known {
			layers[f] = len(byFilter)
			byFilter = append(byFilter, nil)
		}
		byFilter[layers[f]] = append(byFilter[layers[f]], s)
		return true
	})
	return rest, byFilter
}

// Place orders queries so that neighbours are together.
func (q *Query) Place() uint64 { return q.place }

// Neighbourhood is a small number that the queries around the same few cells share. It ascends with Place.
func Neighbourhood(place uint64) int {
	const tileBits = 5
	return int(place >> (indexBits + hashBits + tileBits))
}
