package recorder

import (
	"iter"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/orders"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A remake makes the missing rows of a few bins again, for some of the queries that lack any. It reads each home's blocks
// from the source, whichever territory the home is in, and sums them in the background. Each lane runs one remake at a time.
//
// It keeps nothing for later. Rows that stay incomplete are found missing by the next check, and tried again in their turn.
// The homes that have failed go first then, so that no other home is read for a query that cannot be completed.
type remake struct {
	lane     *lane
	from, to reading.Second // seconds of arrival
	queries  []*query.State
	wanted   [][]history.Row // for each query

	// gaps are the extents that earlier remakes of the same span could not read whole, as blocks without readings. A span is remade in
	// several pieces if its queries do not fit into memory together, and only the first piece should wait for a silent group.
	gaps map[past.Extent]*past.Block
	// The homes whose gaps may yet be filled, with the cause.
	awaited map[city.StationID]string

	// The following are made in the background.
	rows    []*view.Query
	binner  *history.Binner
	tally   *pane.Tally[history.Row]
	book    *orders.Book
	touched map[city.StationID][]touch

	left    []past.Extent   // the extents that are yet to be read
	reading int             // how many extents are being read
	read    []source.Result // what has been read and not yet summed
	summing bool
}

// A touch is a query's need of one home.
type touch struct {
	query    int
	needsAll bool
}

const (
	// remakeSpan is the most seconds of one remake, unless a bin is longer, or no group has a frame of them.
	remakeSpan = 300
	// homesAtOnce and blockRows bound a remake's memory.
	homesAtOnce, blockRows = 4, 1 << 20
)

// remakeMissing notes what a check has found, and starts a remake in each lane that is idle.
func (r *Recorder) remakeMissing(c *check) {
	verified := r.checkFrom
	r.checkFrom, r.checkedTo, r.checkedAt, r.missing = c.to, c.to, r.newest, c.missing
	if len(c.lacking) == 0 {
		clear(r.failedHomes)
		return
	}
	for i := range c.lacking {
		r.checkFrom = min(r.checkFrom, c.lacking[i].firstAbsent())
		if r.checkFrom < verified {
			r.checkFrom = 0
		}
	}
	for _, l := range r.lanes() {
		if l.remake == nil && len(l.remade) == 0 {
			l.begin(r.nextRemake(l, r.wantedRows(l, c)))
			r.remakeNextPiece(l)
		}
	}
}

// wantedRows yields those of a check's missing rows that a lane is to make now. It skips rows that are queued for the store.
//
// While a query's live seconds are incomplete, its old ones probably are too, so its rows are put off. But the live seconds may merely
// be late, and stay so until the stations drop the old frames. So a row is put off for at most a quarter of the retention. A suspended
// query's rows are put off for as long, since the query may soon be resumed. If the archive has their readings, they are left to be
// made from the archive.
func (r *Recorder) wantedRows(l *lane, c *check) iter.Seq2[*query.State, history.Row] {
	type binKey struct {
		firstKey uint64
		arrival  reading.Second
	}
	queued := sync.OnceValue(func() map[binKey]bool {
		all := map[binKey]bool{}
		for _, batch := range r.queue {
			for _, b := range batch.bins {
				all[binKey{b.Key, b.Start}] = true
			}
		}
		return all
	})
	return func(yield func(*query.State, history.Row) bool) {
		for _, e := range c.lacking {
			q, own := r.find(e.key)
			if q == nil || own != l {
				continue
			}
			suspended := l.isSlow && e.end == query.LastSecond
			live := !suspended && r.isLive(q)
			for row := range e.absent.Rows() {
				putOff := !live && row.Arrival+r.bin > r.newest-reading.Second(r.View.City.RetentionS/4) || suspended && r.View.Cluster.Archives(row.Arrival)
				if !putOff && !queued()[binKey{e.firstKey, row.Arrival}] && !yield(q, row) {
					return
				}
			}
		}
	}
}

// remakeNextPiece starts a remake for as many of the lane's waiting queries as fit into RemakeBytes. It assumes that each row will be
// as large as its query's epsilon allows.
func (r *Recorder) remakeNextPiece(l *lane) {
	rest := l.toRemake
	if rest == nil {
		return
	}
	m := &remake{lane: l, from: rest.from, to: rest.to, gaps: rest.gaps, awaited: rest.awaited}
	inStop := r.View.EndOfStop(m.from) >= m.to
	for bytes := 0; len(rest.queries) > 0 && bytes <= r.RemakeBytes/3*2; rest.queries, rest.wanted = rest.queries[1:], rest.wanted[1:] {
		if q, own := r.find(rest.queries[0].Key); q != nil && own == l {
			m.queries, m.wanted = append(m.queries, q), append(m.wanted, rest.wanted[0])
			speeds := history.MostSpeeds(q.Epsilon)
			if inStop {
				speeds = 0
			}
			size := len(rest.wanted[0]) * history.BytesOfBin(speeds)
			if q.Compiled == nil {
				size += r.departed[q.Key].bytes
			} else if l.isSlow {
				size += compiledBytes(q)
			}
			if l.isSlow {
				size *= slowShare
			}
			bytes += size
		}
	}
	if len(rest.queries) == 0 {
		l.toRemake = nil
	}
	if len(m.queries) > 0 {
		r.startRemake(m)
	}
}

// isLive reports whether a query has had all of a recent second, as far as it can tell.
func (r *Recorder) isLive(q *query.State) bool {
	return r.departed[q.Key].State != nil || !q.Lacks(r.newest-pending.LiveSeconds)
}

// nextRemake chooses a remake from the wanted rows, which come query by query. It takes the
// rows of the first span after the last remake's span, or else of the oldest span.
func (r *Recorder) nextRemake(l *lane, wanted iter.Seq2[*query.State, history.Row]) *remake {
	oldest, next := query.LastSecond, query.LastSecond
	for _, row := range wanted {
		oldest = min(oldest, row.Arrival)
		if l.remadeTo <= row.Arrival && row.Arrival < l.remakesEnd {
			next = min(next, row.Arrival)
		}
	}
	m := &remake{from: next, gaps: map[past.Extent]*past.Block{}, awaited: map[city.StationID]string{}}
	if next == query.LastSecond {
		m.from, l.remakesEnd = oldest, r.newest
		if l.isSlow {
			r.backlog.slowRounds++
		} else {
			r.backlog.rounds++
		}
	}
	end := max(m.from+max(1, remakeSpan/r.bin)*r.bin, r.View.EndOfStop(m.from)/r.bin*r.bin)
	end = min(end, past.HourOf(m.from)+past.Hour)
	for q, row := range wanted {
		if row.Arrival < m.from || row.Arrival >= end {
			continue
		}
		if len(m.queries) == 0 || m.queries[len(m.queries)-1] != q {
			m.queries, m.wanted = append(m.queries, q), append(m.wanted, nil)
		}
		last := len(m.queries) - 1
		m.wanted[last], m.to = append(m.wanted[last], row), max(m.to, row.Arrival+r.bin)
	}
	return m
}

func (r *Recorder) startRemake(m *remake) {
	m.lane.remake, m.lane.remadeTo = m, m.to
	c, everywhere := r.View.City, r.Source.Everywhere()
	r.Env.Background(func() { m.prepare(c, everywhere) }, func(now node.Now) {
		for _, failed := range []bool{true, false} {
			for _, home := range m.binner.Homes() {
				if r.failedHomes[home] == failed {
					m.left = append(m.left, past.Extent{Home: home, From: m.from, To: m.to})
				}
			}
		}
		r.advanceRemake(now, m)
	})
}

func (m *remake) prepare(c *city.City, everywhere *coverage.Territory) {
	m.book, m.touched = orders.NewBook(c, everywhere), map[city.StationID][]touch{}
	rows, compiled := make([]*view.Query, len(m.queries)), make([]*pane.Query, len(m.queries))
	for i, q := range m.queries {
		q = q.Outline()
		if m.lane.isSlow || q.Compiled == nil {
			q.Compiled = pane.Compile(&c.Grid, q.ForPanes(), nil)
		}
		if m.lane.isSlow {
			q.Compiled.Cover.KeepOneIndex()
		}
		rows[i], compiled[i], q.Footprint = q.Query, q.Compiled, everywhere.Footprint(q.Compiled.Cover)
		m.book.Add(q)
		for home, needsAll := range q.Homes(everywhere) {
			m.touched[home] = append(m.touched[home], touch{i, needsAll})
		}
	}
	m.rows, m.binner = rows, history.BinnerOf(c, rows, compiled)
	m.tally = m.binner.Tally()
	for _, gap := range m.gaps {
		m.tally.Add(gap)
	}
}

// advanceRemake starts further reads, and sums the finished ones in the background. It is called again as each of those ends. After
// the last it leaves the rows in the lane, for the next job to write.
func (r *Recorder) advanceRemake(now node.Now, m *remake) {
	if m.summing || r.retired {
		return
	}
	homes, workers, book := homesAtOnce, max(1, r.Workers/4), m.book
	if m.lane.isSlow {
		homes, workers, book = 1, 1, nil // No station is to make such a query's panes.
	}
	for ; len(m.left) > 0 && m.reading < homes; m.left = m.left[1:] {
		if !m.needs(m.left[0].Home) {
			continue
		}
		m.reading++
		r.Source.Read(now, source.Request{
			Extent: m.left[0], Cells: m.binner.Cells(m.left[0].Home), Book: book, MaxRows: blockRows, MaxBytes: r.RemakeBytes / 3 / homes,
			Priority: fetch.Bulk, Patience: readPatience,
		}, func(now node.Now, result source.Result) {
			m.reading, m.read = m.reading-1, append(m.read, result)
			r.failedHomes[result.Home] = r.failedHomes[result.Home] || !result.Complete()
			if cause := r.causeToWait(result); cause != "" {
				m.awaited[result.Home] = cause
			}
			if result.To < m.to {
				m.left = slices.Insert(m.left, 0, past.Extent{Home: result.Home, From: result.To, To: m.to})
			}
			r.advanceRemake(now, m)
		})
	}
	read, last := m.read, m.reading == 0
	if len(read) == 0 && !last {
		return
	}
	m.read, m.summing = nil, true
	var bins []history.Bin
	r.Env.Background(func() {
		m.sum(read, workers)
		if last {
			bins = m.bins()
		}
	}, func(now node.Now) {
		m.summing = false
		if last {
			r.backlog.noteAwaited(m)
			m.lane.remake, m.lane.remade, m.lane.remadeOf = nil, bins, m.rows
			if len(bins) == 0 { // Otherwise the next piece follows once they are written.
				r.remakeNextPiece(m.lane)
			}
		} else {
			r.advanceRemake(now, m)
		}
	})
}

// needs reports whether a home is worth reading: some wanted row that depends on it has lacked nothing so far.
func (m *remake) needs(home city.StationID) bool {
	return slices.ContainsFunc(m.touched[home], func(t touch) bool {
		return slices.ContainsFunc(m.wanted[t.query], func(row history.Row) bool {
			sum := m.tally.Sum(t.query, row)
			return sum.Complete()
		})
	})
}

func (m *remake) sum(results []source.Result, workers int) {
	tallies := make([]*pane.Tally[history.Row], len(results))
	parallel.For(workers, len(results), func(i int) {
		tallies[i] = m.binner.Tally()
		tallies[i].Add(results[i].Block)
		for _, s := range results[i].Sketched {
			row, _ := m.binner.RowOf(s.Second, s.Second)
			for _, t := range m.touched[s.Home] {
				p, _ := s.Use(m.queries[t.query].Key, m.queries[t.query].PaneEpsilon, t.needsAll)
				tallies[i].AddPane(t.query, row, p)
			}
		}
	})
	for _, t := range tallies {
		m.tally.Merge(t)
	}
	for _, r := range results {
		if !r.Complete() {
			m.gaps[r.Extent] = &past.Block{Extent: r.Extent, Notes: slices.DeleteFunc(slices.Clone(r.Notes), func(n past.Note) bool { return n.Kind != past.Missing })}
		}
	}
}

func (m *remake) bins() (bins []history.Bin) {
	for i, rows := range m.wanted {
		bins = m.binner.AppendBins(bins, m.tally, i, rows)
	}
	return bins
}
