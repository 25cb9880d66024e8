package httpapi

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/roads"
)

// A ranker finds the worst jams now. That takes a look at every query's newest answer, so all requests share one survey,
// and each reads afresh only the answers that it shows. Nothing is done while nobody asks.
type ranker struct {
	backend *backend

	mu     sync.Mutex
	last   []surveyed // never changed, only replaced
	until  time.Time
	tables map[*gateway.Query]surveyedTable
}

// A surveyedTable has the place of each segment of a network. It holds until the query has another window, or this one is stale.
type surveyedTable struct {
	of     *gateway.Table
	stale  bool
	places []place
}

type surveyed struct {
	*gateway.Listed
	place
}

// fill gives a ranking the newest answers of the places that a search chooses.
func (r *ranker) fill(ranked *ranking, in *Places) error {
	all, err := r.survey()
	if err != nil {
		return err
	}
	first := shortlist{limit: 2 * ranked.limit} // some may have cleared since the survey
	count := func(m match, p place) {
		ranked.counts[p.whyNot]++
		if p.whyNot == 0 {
			m.rank = ranked.severity(p)
			first.add(m)
		}
	}
	now, err := r.backend.catalogue()
	if err != nil {
		return err
	}
	choice := in.choice()
	named, matches := in.matchers()
	for _, s := range all {
		if n := now.networkOf(s.Listed); n != nil && named(s.Listed) {
			places := r.surveyTable(&now, n)
			for _, segment := range choice.Among(n.Query, n.Map) {
				count(match{Listed: s.Listed, network: n, segment: segment}, places[segment])
			}
		} else if n == nil && matches(s.Listed) {
			count(match{Listed: s.Listed}, s.place)
		}
	}
	reader := latestReader{backend: r.backend}
	for some := range slices.Chunk(first.places(), listChunk) {
		if err := reader.read(some); err != nil {
			return err
		}
		for i := range some {
			ranked.counts[0]-- // it is counted again, as it is now
			ranked.add(reader.shown(i, new(gateway.Converter)))
		}
	}
	return nil
}

// survey returns every query's place in the rankings. A survey of many queries is reused for nine times as long as it took, up to five seconds.
func (r *ranker) survey() ([]surveyed, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	began := time.Now()
	if began.Before(r.until) {
		return r.last, nil
	}
	listing, err := r.backend.listing()
	all := make([]surveyed, 0, len(r.last)+listChunk)
	reader := latestReader{backend: r.backend}
	var converter gateway.Converter
	var rows []*gateway.Listed
	var queries []found
	flush := func() {
		err = cmp.Or(err, reader.read(queries))
		for i := 0; err == nil && i < len(rows); i++ {
			s := reader.shown(i, &converter)
			all = append(all, surveyed{rows[i], s.place()})
		}
		rows, queries = rows[:0], queries[:0]
	}
	many := false
	for row := range listing.All() {
		rows, queries = append(rows, row), append(queries, found{Place: gateway.Place{Query: row.Query}})
		if len(rows) == listChunk {
			flush()
			many = true
		}
	}
	flush()
	if err == nil && many {
		r.last, r.until = all, time.Now().Add(min(9*time.Since(began), 5*time.Second))
	}
	return all, err
}

// surveyTable returns the place of each segment of a network, in its newest window.
func (r *ranker) surveyTable(now *catalogue, n *gateway.Network) []place {
	r.mu.Lock()
	defer r.mu.Unlock()
	stale := n.Newest.Query == nil || isStale(n.Newest.Query, n.Newest.CutoffMS(), now.millis)
	if last := r.tables[n.Query]; last.of == n.Newest.Table && last.stale == stale && len(last.places) == n.Map.Segments() {
		return last.places
	}
	places := make([]place, n.Map.Segments())
	parallel.For(max(1, runtime.GOMAXPROCS(0)/2), table.Pieces(len(places)), func(piece int) {
		var rows gateway.RowReader
		var converter gateway.Converter
		var e gateway.Event
		for s := piece * table.PieceSegments; s < min(len(places), (piece+1)*table.PieceSegments); s++ {
			places[s].whyNot = hasNoData
			if !stale {
				rows.Read(&n.Newest, roads.Segment(s), &e)
				a := converter.Answer(&e)
				places[s] = (&shown{e.Place(), a, judge(&e, a)}).place()
			}
		}
	})
	tables := map[*gateway.Query]surveyedTable{}
	for _, standing := range now.networks {
		tables[standing.Query] = r.tables[standing.Query]
	}
	tables[n.Query], r.tables = surveyedTable{n.Newest.Table, stale, places}, tables
	return places
}
