package pane

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// Where streets cross, about a quarter of a cell's readings head the way that one query asks for. If many queries ask for
// a direction, the shares of each cell are therefore copied into one, in order of heading, and a query clips only the part that can count.

// The copies pay for themselves when each is read leastReadsOfCopy times.
const leastReadsOfCopy = 4

// A sectoredShare has its readings in order of sector, and not of speed.
type sectoredShare struct {
	starts [reading.NumSectors + 1]uint32
	frame.Share
}

// sectored is the copies of a call's shares.
type sectored struct {
	index   []int32         // for the first share of each cell, that of its copy
	shares  []sectoredShare // empty if the call makes no copies
	firsts  []int           // the inverse of index, and then the number of shares
	columns frame.Share     // the memory for all of them
}

// fill copies a pyramid's shares.
func (s *sectored) fill(p *pyramid, workers int) {
	if n := p.starts[len(p.shares)]; len(s.columns.Speeds) < n {
		n += n / 4
		s.columns = frame.Share{Speeds: make([]reading.Speed, n), X: make([]uint16, n), Y: make([]uint16, n), Attributes: make([]reading.Attributes, n)}
	}
	s.shares, s.index, s.firsts = extended(s.shares[:0], p.cells), extended(s.index[:0], len(p.shares)), s.firsts[:0]
	for i, key := range p.keys {
		if i == 0 || key>>32 != p.keys[i-1]>>32 {
			s.index[i], s.firsts = int32(len(s.firsts)), append(s.firsts, i)
		}
	}
	s.firsts = append(s.firsts, len(p.shares))
	parallel.ForChunked(workers, p.cells, func(_, i int) {
		from, to := s.firsts[i], s.firsts[i+1]
		all, first, n := &s.columns, p.starts[from], p.starts[to]-p.starts[from]
		s.shares[i].Share = frame.Share{Speeds: all.Speeds[first:][:n], X: all.X[first:][:n], Y: all.Y[first:][:n], Attributes: all.Attributes[first:][:n]}
		s.shares[i].copy(p.shares[from:to])
	})
}

// copy fills the sectored share from the shares of one cell, by a counting sort on the sector. Sector 0 has the readings without a
// heading.
func (s *sectoredShare) copy(shares []frame.Share) {
	var next [reading.NumSectors]uint32
	for i := range shares {
		from := &shares[i]
		prefetch.Start(from.Attributes)
		prefetch.Start(from.Speeds)
		prefetch.Start(from.X)
		prefetch.Start(from.Y)
	}
	for i := range shares {
		next[0] += uint32(len(shares[i].Speeds) - len(shares[i].Attributes))
		for _, a := range shares[i].Attributes {
			next[a.Heading().Sector()]++
		}
	}
	for i, n := range next {
		next[i], s.starts[i+1] = s.starts[i], s.starts[i]+n
	}
	speeds, x, y, attributes := s.Speeds, s.X, s.Y, s.Attributes
	for i := range shares {
		from := &shares[i]
		if len(from.Attributes) == 0 {
			at := next[0]
			next[0] += uint32(copy(speeds[at:], from.Speeds))
			copy(x[at:], from.X)
			copy(y[at:], from.Y)
			clear(attributes[at:next[0]])
		}
		for i, a := range from.Attributes {
			sector := a.Heading().Sector()
			to := next[sector]
			next[sector]++
			speeds[to], x[to], y[to], attributes[to] = from.Speeds[i], from.X[i], from.Y[i], a
		}
	}
}

// within returns where the readings lie that may have some headings. Unless those pass north, the second interval is empty.
func (s *sectoredShare) within(h reading.Headings) (_, _ interval) {
	first, end := int32(s.starts[h.First.Sector()]), int32(s.starts[h.Last.Sector()+1])
	if h.First <= h.Last {
		return interval{first, end}, interval{}
	}
	return interval{first, int32(s.starts[reading.NumSectors])}, interval{int32(s.starts[1]), min(end, first)}
}

// A sectorReader takes one query's readings from sectored shares. Nearly all such queries are streets, whose panes need cohorts.
// So it has the selection tell which readings it takes, and finds their speeds and their cohorts in one pass.
type sectorReader struct {
	selection area.Selection
	lists     []sectorList
	moving    []reading.Speed
	byCohort  [reading.NumCohorts + 1]reading.Moments // of what has been taken since it was cleared
}

type sectorList struct {
	speeds     []reading.Speed
	attributes []reading.Attributes
}

// add adds an interval of a sectored share, of which take will return the readings that lie in the clip and match the query.
func (r *sectorReader) add(clip area.Clip, s *sectoredShare, in interval, q *Query, bend *area.Bend) {
	for first := int(in.first); first < int(in.last); first += len(area.Ordinals) {
		end := min(int(in.last), first+len(area.Ordinals))
		numbered := frame.Share{Speeds: area.Ordinals[:end-first], X: s.X[first:end], Y: s.Y[first:end], Attributes: s.Attributes[first:end]}
		r.selection.AddMatching(clip, &numbered, 0, end-first, &q.Filter, q.course, bend)
		r.lists = append(r.lists, sectorList{s.Speeds[first:end], numbered.Attributes})
		prefetch.Start(s.Speeds[first:end])
	}
}

// take returns the readings that count of all that was added, and empties the reader. The speeds are valid until the next call.
func (r *sectorReader) take() (moving []reading.Speed, stopped int) {
	if len(r.lists) == 0 {
		return nil, 0
	}
	lists, taken := r.lists, 0
	r.moving = r.moving[:0]
	r.selection.Select(func(ordinals []reading.Speed) {
		r.note(lists[0], ordinals)
		lists, taken = lists[1:], taken+len(ordinals)
	})
	clear(r.lists)
	r.lists = r.lists[:0]
	return r.moving, taken - len(r.moving)
}

func (r *sectorReader) note(list sectorList, ordinals []reading.Speed) {
	n, moving := len(r.moving), extended(r.moving, len(ordinals))
	for _, ordinal := range ordinals {
		speed := list.speeds[ordinal-1]
		moving[n] = speed
		n += int(-uint32(speed) >> 31)
		m := &r.byCohort[list.attributes[ordinal-1].Cohort()%(reading.NumCohorts+1)]
		m.Count++
		m.Sum += uint64(speed)
		m.Squares += uint64(speed) * uint64(speed)
	}
	r.moving = moving[:n]
}
