package pane

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Survey is some queries, arranged by the homes whose cells they touch. It is immutable.
type Survey struct {
	grid    *grid.Grid
	times   schedule.Schedule
	queries []*Query
	areas   []float64          // of each query, in cells
	spans   [][]grid.CellRange // of each query
	homes   map[city.StationID]*surveyedHome
}

// A surveyedHome is what a Survey's queries need of one home.
type surveyedHome struct {
	cells   []grid.Cell // that any query touches, in order
	bounds  past.Bounds // of those queries
	queries []int
	areas   []float64 // each query's area within the home's cells
}

// NewSurvey arranges queries that were compiled for a city's grid.
func NewSurvey(c *city.City, queries []*Query) *Survey {
	s := &Survey{grid: &c.Grid, times: c.Schedule, queries: queries, areas: make([]float64, len(queries)), homes: map[city.StationID]*surveyedHome{}}
	touched := make([]bool, c.Grid.Cells())
	for i, q := range queries {
		s.spans = append(s.spans, q.Cover.Spans())
		for _, span := range s.spans[i] {
			for cell := span.First; cell <= span.Last; cell++ {
				h := s.homes[c.Shard(cell)]
				if h == nil {
					h = &surveyedHome{bounds: past.Bounds{Box: q.Cover.Bounds()}}
					s.homes[c.Shard(cell)] = h
				}
				if n := len(h.queries); n == 0 || h.queries[n-1] != i {
					h.queries, h.areas, h.bounds.Box = append(h.queries, i), append(h.areas, 0), h.bounds.Box.Union(q.Cover.Bounds())
				}
				h.bounds.Sectors |= q.sectorsIn(cell)
				if !touched[cell] {
					touched[cell], h.cells = true, append(h.cells, cell)
				}
				weight := q.Cover.Weight(cell)
				h.areas[len(h.areas)-1] += weight
				s.areas[i] += weight
			}
		}
	}
	for _, h := range s.homes {
		slices.Sort(h.cells)
	}
	return s
}

// Homes returns, in order, the homes whose blocks the queries need.
func (s *Survey) Homes() []city.StationID { return slices.Sorted(maps.Keys(s.homes)) }

// QueriesOf returns, in order, the indexes of the queries that touch one of those homes' cells. The caller must not change them.
func (s *Survey) QueriesOf(home city.StationID) []int { return s.homes[home].queries }

// Cells returns, in order, the cells of one home that the queries need. The caller must not change them.
func (s *Survey) Cells(home city.StationID) []grid.Cell { return s.homes[home].cells }

// Bounds returns a box and sectors of heading that hold all the readings that the queries need of one home's cells.
func (s *Survey) Bounds(home city.StationID) past.Bounds { return s.homes[home].bounds }

// Share returns the part of a query's area that lies in the cells of one of the homes.
func (s *Survey) Share(query int, home city.StationID) float64 {
	if i, touches := slices.BinarySearch(s.homes[home].queries, query); touches {
		return s.homes[home].areas[i] / s.areas[query]
	}
	return 0
}

// A Sum is what one query has in one bin: its readings, as panes, and what is known about readings that it may lack. Amounts such as
// Missing are in seconds of the whole area, so half the area for four seconds is 2. The zero Sum is complete, and has no readings.
type Sum struct {
	Panes []sketch.Pane
	Facts observation.Facts

	CloseCalls uint64 // of assigned readings

	SilentTime float64 // added up over the stations and sources that were silent

	Missing        float64          // of the punctual readings
	MissingDelayed float64          // each age counts alike
	Stations       []city.StationID // from which that is missing, in order
}

// Complete reports whether nothing is missing.
func (s *Sum) Complete() bool { return len(s.Stations) == 0 }

// Lacking returns how much is missing. Nothing tells which part of the readings is delayed, so it takes the worse case.
func (s *Sum) Lacking() float64 { return max(s.Missing, s.MissingDelayed) }

// Add includes the sum of another place or time.
func (s *Sum) Add(other Sum) {
	const mostPanes = 16
	s.Panes = append(s.Panes, other.Panes...)
	if len(s.Panes) > mostPanes {
		s.Panes = []sketch.Pane{sketch.Merge(0, s.Panes...)}
	}
	s.Facts.Add(other.Facts)
	s.CloseCalls += other.CloseCalls
	s.Missing += other.Missing
	s.MissingDelayed += other.MissingDelayed
	s.SilentTime += other.SilentTime
	for _, id := range other.Stations {
		if i, listed := slices.BinarySearch(s.Stations, id); !listed {
			s.Stations = slices.Insert(s.Stations, i, id)
		}
	}
}

// A Tally sums blocks of past readings into the bins of a survey's queries. Its caller says what a bin is, and names each by a B.
// Everything that is counted after the event is counted this way: questions about a period, lost bins, backfills and imports.
//
// It must be given each second of arrival of each home exactly once. Seconds that could not be read must be given as a block with a
// note that says so, or the sums would pass for complete. It is not safe for concurrent use.
type Tally[B comparable] struct {
	survey *Survey
	binFinder[B]
	sums map[sumKey]*Sum // only the sums that are not zero

	checked past.Extent // the last that inOneBin was asked about
	oneBin  bool
	clip    area.Clip // a buffer
}

type sumKey struct{ query, bin int32 }

// NewTally returns an empty tally.
func NewTally[B comparable](s *Survey, b Binning[B]) *Tally[B] {
	return &Tally[B]{survey: s, binFinder: binFinder[B]{Binning: b, number: map[B]int32{}}, sums: map[sumKey]*Sum{}}
}

// Add counts a block. It keeps no part of it.
func (t *Tally[B]) Add(b *past.Block) {
	home := t.survey.homes[b.Home]
	if home == nil {
		return
	}
	t.goTo(past.HourOf(b.From))
	for i := range b.Notes {
		t.addNote(b, home, &b.Notes[i])
	}
	if home.fewQueries() {
		t.addUnsorted(b, home)
	} else {
		t.addSorted(b, home)
	}
}

// addSorted sorts each cell's readings by speed, after which a query that may round need look at only a few of them.
func (t *Tally[B]) addSorted(b *past.Block, home *surveyedHome) {
	sorter := sorters.Get().(*sorter)
	defer sorter.release()
	for _, c := range b.Cells {
		if _, needed := slices.BinarySearch(home.cells, c.Cell); needed {
			sorter.rows = t.choose(sorter.rows[:0], b, c, home.bounds.Box)
			sorter.makeShares(c.Cell, c.Tag, len(t.bins))
		}
	}
	for bin, shares := range sorter.shares {
		for i := 0; i < len(home.queries) && len(shares) > 0; i++ {
			if p := t.survey.queries[home.queries[i]].paneOfCells(t.survey.spans[home.queries[i]], shares, int(b.To-b.From)); p.Size() > 0 {
				t.sum(home.queries[i], int32(bin)).Add(Sum{Panes: []sketch.Pane{p}})
			}
		}
	}
}

// choose appends the cell's rows that lie in the block's extent, in a selected bin and in a box.
func (t *Tally[B]) choose(chosen []binnedRow, b *past.Block, c past.Cell, box grid.Box) []binnedRow {
	corner := t.survey.grid.Bounds(c.Cell).Min
	from, to := uint16(b.From-t.hour), uint16(b.To-t.hour)
	for i := range c.Rows {
		r := &c.Rows[i]
		if r.Arrival < from || r.Arrival >= to || !box.Contains(grid.Point{X: corner.X + int32(r.X), Y: corner.Y + int32(r.Y)}) {
			continue
		}
		bin := t.binAt(r.Arrival, r.Age)
		if bin != unselected {
			chosen = append(chosen, binnedRow{uint32(r.X) | uint32(r.Y)<<16, r.Speed, r.Attributes, bin})
		}
	}
	return chosen
}

// AddPane counts readings that have been summed elsewhere.
func (t *Tally[B]) AddPane(query int, bin B, p sketch.Pane) {
	t.sum(query, t.numberOf(bin)).Add(Sum{Panes: []sketch.Pane{p}})
}

// Merge counts the blocks that another tally of the same survey has had.
func (t *Tally[B]) Merge(other *Tally[B]) {
	for key, s := range other.sums {
		t.sum(int(key.query), t.numberOf(other.bins[key.bin])).Add(*s)
	}
}

// addNote adds a block's note, such as that some readings are missing, to the bins that it concerns. A note is about seconds of
// arrival and a range of ages, while bins go by the readings' own seconds. So it walks through those seconds, and adds the note once
// for each run of them that lies in one bin.
func (t *Tally[B]) addNote(b *past.Block, home *surveyedHome, n *past.Note) {
	if n.Kind == past.Lent {
		return
	}
	least, greatest := n.Ages()
	for from, end := max(n.From, b.From), min(n.To, b.To); from < end; {
		to := min(end, t.Binning.SameUntil(from))
		run, seconds := int32(unselected), 0.0
		for second := from - greatest; second < to-least; second++ {
			first, beyond := max(from, second+least), min(to, second+greatest+1)
			if bin := t.binAt(uint16(first-t.hour), uint16(first-second)); bin != run {
				t.addFact(b.Home, home, &n.Fact, run, seconds)
				run, seconds = bin, 0
			}
			if n.Kind == past.Missing && least > 0 {
				seconds += float64(beyond-first) / float64(max(greatest, t.survey.times.LateOf(second)))
			} else {
				seconds++
			}
		}
		t.addFact(b.Home, home, &n.Fact, run, seconds)
		from = to
	}
}

func (t *Tally[B]) addFact(id city.StationID, home *surveyedHome, f *past.Fact, bin int32, seconds float64) {
	for i := 0; i < len(home.queries) && bin != unselected; i++ {
		query, cells := home.queries[i], home.areas[i]
		q := t.survey.queries[query]
		if f.Cell != past.AllCells {
			cells = q.Cover.Weight(f.Cell)
		}
		if cells > 0 {
			t.sum(query, bin).Add(sumOfFact(f, id, q, seconds, cells/t.survey.areas[query]))
		}
	}
}

// sumOfFact returns what a fact means for a query, if it holds for some seconds in a share of the query's area.
func sumOfFact(f *past.Fact, home city.StationID, q *Query, seconds, share float64) (sum Sum) {
	switch f.Kind {
	case past.Missing:
		sum.Stations = []city.StationID{f.Group}
		if f.Age == 0 {
			sum.Missing = f.Part * seconds * share
		} else {
			sum.MissingDelayed = f.Part * seconds * share
		}
	default:
		sum.Facts = f.Observation(home, q.Filter.Classes, q.needs&noHeading != 0, q.needs&noClass != 0, uint64(seconds))
		sum.Facts.Unobserved *= share
		sum.SilentTime = float64(len(sum.Facts.Silent)) * seconds * share
	}
	return sum
}

func (t *Tally[B]) sum(query int, bin int32) *Sum {
	key := sumKey{int32(query), bin}
	s := t.sums[key]
	if s == nil {
		s = new(Sum)
		t.sums[key] = s
	}
	return s
}

// Bins returns the bins in which any query's sum may not be zero.
func (t *Tally[B]) Bins() []B { return t.bins }

// Sum returns what a query has in a bin, given its index in the survey.
func (t *Tally[B]) Sum(query int, bin B) Sum {
	if number, seen := t.number[bin]; seen {
		if s := t.sums[sumKey{int32(query), number}]; s != nil {
			return *s
		}
	}
	return Sum{}
}
