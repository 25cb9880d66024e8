package httpapi

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

const defaultRanked, maxRanked = 100, 10_000

// A ranker finds the worst jams. That takes a look at every query's newest answer, so all requests share one survey,
// and each reads afresh only the answers that it shows. Nothing is done while nobody asks.
type ranker struct {
	backend *backend

	mu    sync.Mutex
	last  []match // never changed, only replaced
	until time.Time
}

// A shown is a query with its newest answer, if it has one.
type shown struct {
	query  *gateway.Query
	answer *api.Answer
	verdict
}

// severity is least for the worst jam. Of two standstills, that is the one with more vehicles.
func (s *shown) severity() int64 {
	if s.traffic == standstill {
		return -1 - int64(1000*s.answer.Count)/int64(s.query.Window)
	}
	return int64(1e9 * s.shareOfLimit)
}

func (s *shown) rank() api.Rank {
	q := s.query
	return api.Rank{Query: q.ID, Name: cmp.Or(q.Name, q.ID), LimitMPS: q.LimitMPS, ShareOfLimit: s.shareOfLimit, Standstill: s.traffic == standstill}
}

// worst returns the worst of the queries that a search chooses, and how many of those have a rank.
func (r *ranker) worst(in *Search, limit int) (worst []shown, total int, err error) {
	ranked, err := r.survey()
	if err != nil {
		return nil, 0, err
	}
	matches, first := in.matcher(), shortlist{limit: 2 * limit} // some may have cleared since the survey
	for _, m := range ranked {
		if matches(m.Listed) {
			first.add(m)
		}
	}
	reader := latestReader{backend: r.backend}
	total = first.total
	for some := range slices.Chunk(first.queries(), listChunk) {
		if err := reader.read(some); err != nil {
			return nil, 0, err
		}
		for i := range some {
			if s := reader.shown(i, new(converter)); s.ranked {
				worst = append(worst, s)
			} else {
				total--
			}
		}
	}
	slices.SortStableFunc(worst, func(a, b shown) int { return cmp.Compare(a.severity(), b.severity()) })
	return worst[:min(len(worst), limit)], total, nil
}

// survey returns the queries that have a rank. One of many queries is reused for nine times as long as its work took, up to five seconds.
func (r *ranker) survey() ([]match, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	began := time.Now()
	if began.Before(r.until) {
		return r.last, nil
	}
	listing, err := r.backend.listing()
	ranked := make([]match, 0, len(r.last)+listChunk)
	reader := latestReader{backend: r.backend}
	var converter converter
	var rows []*gateway.Listed
	var queries []*gateway.Query
	flush := func() {
		err = cmp.Or(err, reader.read(queries))
		for i := 0; err == nil && i < len(rows); i++ {
			if s := reader.shown(i, &converter); s.ranked {
				ranked = append(ranked, match{rows[i], s.severity()})
			}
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
		r.last, r.until = ranked, time.Now().Add(min(9*time.Since(began), 5*time.Second))
	}
	return ranked, err
}
