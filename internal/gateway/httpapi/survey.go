package httpapi

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/gateway"
)

// A ranker finds the worst jams now. That takes a look at every query's newest answer, so all requests share one survey,
// and each reads afresh only the answers that it shows. Nothing is done while nobody asks.
type ranker struct {
	backend *backend

	mu    sync.Mutex
	last  []surveyed // never changed, only replaced
	until time.Time
}

type surveyed struct {
	*gateway.Listed
	place
}

// fill gives a ranking the newest answers of the queries that a search chooses.
func (r *ranker) fill(ranked *ranking, in *Search) error {
	all, err := r.survey()
	if err != nil {
		return err
	}
	matches, first := in.matcher(), shortlist{limit: 2 * ranked.limit} // some may have cleared since the survey
	for _, s := range all {
		if !matches(s.Listed) {
			continue
		}
		ranked.counts[s.whyNot]++
		if s.whyNot == 0 {
			first.add(match{s.Listed, ranked.severity(s.place)})
		}
	}
	reader := latestReader{backend: r.backend}
	for some := range slices.Chunk(first.queries(), listChunk) {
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

// survey returns every query's place. One of many queries is reused for nine times as long as its work took, up to five seconds.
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
	var queries []*gateway.Query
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
		if rows, queries = append(rows, row), append(queries, row.Query); len(rows) == listChunk {
			flush()
			many = true
		}
	}
	if flush(); err == nil && many {
		r.last, r.until = all, time.Now().Add(min(9*time.Since(began), 5*time.Second))
	}
	return all, err
}
