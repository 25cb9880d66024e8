package tally

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
)

// A Key says which readings may be summed together: readings with one key count in the same windows, and in the same bin of history.
type Key struct {
	Step    reading.Second // that they were taken in
	Cutoff  reading.Second // of the first window that counts them; 0 if none does
	Arrival reading.Second // the bin in which they arrived; 0 if history does not count them
}

// A Lot is some of a query's readings that have one Key, by segment, with the facts of their cells and seconds and the number of readings
// that matched no segment. It is immutable.
type Lot struct {
	keyed.Source
	Cutoff, Arrival reading.Second
	Facts           []CellFacts // in order of place
	Unmatched       uint64
}

// NewLot returns a lot without readings.
func NewLot(k Key) *Lot {
	return &Lot{Source: keyed.Source{Step: k.Step}, Cutoff: k.Cutoff, Arrival: k.Arrival}
}

// Key returns the key that the lot's readings share.
func (l *Lot) Key() Key { return Key{l.Step, l.Cutoff, l.Arrival} }

// SourcesOf returns the readings of some lots.
func SourcesOf(lots []*Lot) []keyed.Source {
	sources := make([]keyed.Source, len(lots))
	for i, l := range lots {
		sources[i] = l.Source
	}
	return sources
}

// Size estimates the lot's memory, in bytes.
func (l *Lot) Size() int { return 128 + l.Source.Size() + cellFactsSize*len(l.Facts) }

// A Filing says into which lots go the readings that were taken in one second and arrived in one second. They are counted in the lot of the
// embedded Key. Any of the three keys may be zero, which stands for no lot.
type Filing struct {
	Key
	Lag     Key // the lot in which their segments are marked as having readings that come too late
	Silence Key // a further lot that is told of the stations that were silent in the second of arrival
}

// A Counter collects the readings of one query into lots. The caller sets Filter, File and perhaps Step, passes the counter to Region.Count
// with each block, and then calls Lots. File says where the readings of a second and a second of arrival go, and its results are cached. A
// Counter is not safe for concurrent use.
type Counter struct {
	Filter reading.Filter
	File   func(second, arrival reading.Second) Filing
	Step   reading.Second // unless it is 0, File treats alike the delayed readings of all seconds in one step of this length
	Before reading.Second // unless it is 0, readings that were taken from then on may be left out

	lots     []*openLot
	byKey    map[Key]*openLot
	arrivals map[reading.Second]*filings
	inBlock  []*filings // by the seconds of the block that is being counted
}

// filings caches the results of Counter.File for one second of arrival.
type filings struct {
	arrival  reading.Second
	toEnd    uint32 // seconds from the arrival to the last of its step
	punctual openFiling
	delayed  []*openFiling // by how many steps earlier they were taken
}

// An openFiling is a Filing with each key resolved to its lot, or to nil for a zero key.
type openFiling struct{ lot, lag, silence *openLot }

// An openLot is a lot to which readings are still being added.
type openLot struct {
	Key
	*keyed.Stager
	facts     map[Place]*CellFacts
	unmatched uint64
}

// begin prepares for a block.
func (c *Counter) begin(e past.Extent) {
	if c.arrivals == nil {
		c.arrivals, c.byKey, c.Step = map[reading.Second]*filings{}, map[Key]*openLot{}, max(c.Step, 1)
	}
	c.inBlock = c.inBlock[:0]
	for s := e.From; s < e.To; s++ {
		if c.arrivals[s] == nil {
			c.arrivals[s] = &filings{arrival: s, toEnd: uint32(c.Step - 1 - s%c.Step), punctual: c.open(s, s)}
		}
		c.inBlock = append(c.inBlock, c.arrivals[s])
	}
}

// filingOf returns the filing of the readings that were age seconds old when they arrived in f's second.
func (c *Counter) filingOf(f *filings, age uint32) *openFiling {
	if age == 0 {
		return &f.punctual
	}
	steps := int((age + f.toEnd) / uint32(c.Step))
	if steps >= len(f.delayed) {
		f.delayed = append(f.delayed, make([]*openFiling, steps+1-len(f.delayed))...)
	}
	if f.delayed[steps] == nil {
		f.delayed[steps] = new(c.open(f.arrival-reading.Second(age), f.arrival))
	}
	return f.delayed[steps]
}

func (c *Counter) open(second, arrival reading.Second) openFiling {
	f := c.File(second, arrival)
	return openFiling{c.lotOf(f.Key), c.lotOf(f.Lag), c.lotOf(f.Silence)}
}

func (c *Counter) lotOf(key Key) *openLot {
	if c.byKey[key] == nil && key != (Key{}) {
		c.byKey[key] = &openLot{Key: key, Stager: keyed.NewStager()}
		c.lots = append(c.lots, c.byKey[key])
	}
	return c.byKey[key]
}

// Lots returns what has been counted, and empties the counter.
func (c *Counter) Lots() (lots []*Lot) {
	for _, open := range c.lots {
		l := NewLot(open.Key)
		l.Run, l.Unmatched = open.Run(), open.unmatched
		open.Release()
		for _, place := range slices.SortedFunc(maps.Keys(open.facts), Place.compare) {
			l.Facts = append(l.Facts, *open.facts[place])
		}
		if l.Run.Len()+len(l.Facts) > 0 || l.Unmatched > 0 {
			lots = append(lots, l)
		}
	}
	c.lots, c.byKey, c.arrivals, c.inBlock = nil, nil, nil, nil
	return lots
}

// Takes reports whether a count is to include the punctual readings of a cell that arrived in a second, or the delayed ones. Nil takes all.
type Takes func(cell grid.Cell, arrival reading.Second, delayed bool) bool

// Count matches each of a block's readings to a segment once, and gives it to all the counters.
// The counters also get the block's notes, except the notes on what is missing.
// It returns how many readings it has matched.
func (r *Region) Count(b *past.Block, takes Takes, counters []*Counter) (readings int) {
	noted := r.placesIn(b, takes)
	for _, c := range counters {
		c.begin(b.Extent)
		for i := range b.Notes {
			c.note(b, &b.Notes[i], noted)
		}
	}
	own := r.owns(b.Home)
	var matches []roads.Match
	count := func(columns *past.Columns) {
		matches = r.matcher.MatchShare(matches[:0], &r.city.Grid, &columns.Share)
		readings += len(matches)
		for _, c := range counters {
			r.stage(c, b.Extent, columns, matches, takes, own)
		}
	}
	var columns past.Columns
	var early past.Rows
	hour, before := past.HourOf(b.From), wantedBefore(counters, b.To)
	for _, cell := range b.Cells {
		if !own && !r.needs[cell.Cell] {
			continue
		}
		if before < b.To { // A map that has been replaced matches only the late readings of its own time.
			early = slices.DeleteFunc(append(early[:0], cell.Rows...), func(row past.Row) bool { return row.Second(hour) >= before })
			cell.Rows = early
		}
		columns.SetRows(&r.city.Grid, cell)
		count(&columns)
	}
	if b.Columns != nil {
		b.Columns(count)
	}
	return readings
}

// wantedBefore returns a second from which on none of some counters wants the readings of a block that ends at end.
func wantedBefore(counters []*Counter, end reading.Second) (before reading.Second) {
	for _, c := range counters {
		before = max(before, cmp.Or(c.Before, end))
	}
	return before
}

// stage adds the matched readings of one cell to a counter. own says that the cell is the territory's own: only then are unmatched readings
// counted, or two territories would count those of a border. A reading that does not state what the filter asks about is recorded by a
// marker without a speed, so that the row can say how many could not be judged.
func (r *Region) stage(c *Counter, e past.Extent, columns *past.Columns, matches []roads.Match, takes Takes, own bool) {
	hour := past.HourOf(e.From)
	for i, match := range matches {
		arrival, age := hour+reading.Second(columns.Arrival[i]), reading.Second(columns.Age[i])
		if arrival < e.From || arrival >= e.To || columns.Speeds[i] < c.Filter.MinSpeed || takes != nil && !takes(columns.Cell, arrival, age > 0) {
			continue
		}
		attributes, mark := columns.AttributesAt(i), keyed.MarkOf(match.CloseCall())
		segment, matched := match.Segment()
		if matched && !r.has(segment) {
			continue
		}
		verdict := c.Filter.Judge(attributes.Class(), columns.TagAt(i))
		passes, filing := verdict == reading.Passes, c.filingOf(c.inBlock[arrival-e.From], uint32(age))
		if filing.lag != nil && matched && passes {
			filing.lag.Add(uint32(segment), 0, reading.NoCohort, keyed.TooLate)
		}
		switch lot := filing.lot; {
		case lot == nil:
		case matched && passes:
			lot.Add(uint32(segment), columns.Speeds[i], attributes.Cohort(), mark)
		case matched && verdict == reading.Unstated:
			lot.Add(uint32(segment), 0, reading.NoCohort, keyed.Classless)
		case passes && own:
			lot.unmatched++
		}
	}
}

// A placesFunc returns the places to which a note applies, given the note's cell, which may be past.AllCells. It leaves out the cells whose
// readings of that arrival and kind are not taken, since their facts must not be counted either.
type placesFunc func(cell grid.Cell, arrival reading.Second, delayed bool) []Place

// placesIn returns the placesFunc of a block. A note about all cells yields one Place for the whole shard if every cell is taken, and the
// result is cached. Both save work when a station sheds readings, since it then has such a note for each age.
func (r *Region) placesIn(b *past.Block, takes Takes) placesFunc {
	type when struct {
		arrival reading.Second
		delayed bool
	}
	whole, known := []Place{{past.AllCells, b.Home}}, map[when][]Place{}
	return func(cell grid.Cell, arrival reading.Second, delayed bool) []Place {
		switch {
		case cell != past.AllCells && (takes == nil || takes(cell, arrival, delayed)):
			return []Place{{Cell: cell}}
		case cell != past.AllCells:
			return nil
		case takes == nil:
			return whole
		}
		places, found := known[when{arrival, delayed}]
		if found {
			return places
		}
		cells := r.city.CellsOf(b.Home)
		for _, cell := range cells {
			if takes(cell, arrival, delayed) {
				places = append(places, Place{Cell: cell})
			}
		}
		if len(places) == len(cells) {
			places = whole
		}
		known[when{arrival, delayed}] = places
		return places
	}
}

// note adds a note's facts, once for each second of arrival that it covers in the block, to the lots in which readings of its age are
// filed.
func (c *Counter) note(b *past.Block, n *past.Note, places placesFunc) {
	facts, relevant := factsOf(&n.Fact, b.Home, &c.Filter)
	for arrival := max(n.From, b.From); relevant && arrival < min(n.To, b.To); arrival++ {
		for age, greatest := n.Ages(); age <= greatest; age++ {
			filing := c.filingOf(c.inBlock[arrival-b.From], uint32(age))
			if filing.lot != nil {
				filing.lot.note(places(n.Cell, arrival, age > 0), &facts)
			}
			if filing.silence != nil && len(facts.Silent) > 0 {
				filing.silence.note(places(n.Cell, arrival, true), &facts)
			}
		}
	}
}

func (l *openLot) note(places []Place, facts *CellFacts) {
	if l.facts == nil {
		l.facts = map[Place]*CellFacts{}
	}
	for _, place := range places {
		if l.facts[place] == nil {
			l.facts[place] = &CellFacts{Place: place}
		}
		l.facts[place].add(facts)
	}
}
