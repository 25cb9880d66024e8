package network

import (
	"iter"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A hole is what one read holds of a window.
type hole struct {
	read
	shard          city.ShardID
	first, seconds reading.Second
}

// holes yields what a series has not counted of the seconds from start to end, as far as they arrived before a cut-off.
func (t *Territory) holes(one *series, start, end, cutoff reading.Second) iter.Seq[hole] {
	return func(yield func(hole) bool) {
		for _, s := range t.shards {
			for r := range s.reads {
				until := end
				if r.kinds&delayed != 0 {
					until = cutoff
				}
				from := max(r.from, start)
				if seconds := min(r.to, until) - from; seconds > 0 && slices.Contains(r.series, one) && !yield(hole{*r, s.id, from, seconds}) {
					return
				}
			}
		}
	}
}

// addHoles notes what is missing. Each of a hole's seconds counts for weight.
func addHoles(conditions *tally.Conditions, c *city.City, homes ownership.Homes, holes []hole, weight float64) {
	for _, h := range holes {
		missing := tally.CellFacts{Missing: float64(h.seconds) * weight, Stations: h.groups}
		if h.groups == nil {
			missing.Stations = []city.StationID{homes.At(h.shard, h.first).Likely}
		}
		if h.cells == nil {
			missing.Place = tally.Place{Cell: past.AllCells, Shard: h.shard}
			conditions.Add(c, &missing)
		}
		for _, missing.Cell = range h.cells {
			conditions.Add(c, &missing)
		}
	}
}

// answerIfDue begins to answer a query's next window, if that has all its readings or has waited for them long enough.
func (t *Territory) answerIfDue(now node.Now, q *query) {
	q.awaited = false
	if q.answering != nil || q.cutoff() > t.newest+1 {
		return
	}
	version := t.View.Networks[q.Network].At(q.Query, q.start())
	if q.suspended() {
		t.skip(now, q, version)
		return
	}
	s := q.seriesOf(version.Version)
	if s == nil {
		return
	}
	lacks, untried := t.View.Cluster.MasksUnsure != 0, false
	for h := range t.holes(s, q.start(), q.end, q.cutoff()) {
		lacks, untried = true, h.groups == nil
		if untried {
			break
		}
	}
	// Patience is for missing data, so a merger that is only behind takes longer.
	q.awaited = untried || s.summing != nil // To give up a sum would only add to the work.
	if s.summing != nil || lacks && t.Clock.Millis(now) < t.Deadline(&q.Spec, q.cutoff(), s.beganAt, untried && t.uncountedBytes > 0) {
		return
	}
	t.answer(now, q, s, version)
}

func (t *Territory) header(q *query, version string, segments int) table.Header {
	return table.Header{
		Window:  table.Window{Query: q.Key, End: q.end, Version: version, Segments: segments},
		Epsilon: q.Epsilon, MayGrow: !t.View.City.Schedule.Final(q.end, q.Delay),
	}
}

func (t *Territory) answer(now node.Now, q *query, s *series, version view.NetworkVersion) {
	lots, holes := s.lotsOf(q.counts), slices.Collect(t.holes(s, q.start(), q.end, q.cutoff()))
	if s.sum != nil {
		lots, s.sum = s.sum.lots, nil
	}
	w := &tally.Window{
		Header: t.header(q, s.region.Version, s.region.Segments), Region: s.region, Spec: &q.Spec,
		Start: q.start(), Step: q.step, Seconds: float64(q.Window), Sources: tally.SourcesOf(lots), Conditions: t.conditionsEverywhere(q, s),
	}
	if w.MayGrow {
		w.Settling = int(t.View.City.Schedule.Late() - q.Delay)
	}
	c, homes, waited := t.View.City, t.View.Homes, float64(q.Window)/float64(q.cutoff()-q.start())
	var unmatched *uint64
	describe := sync.OnceFunc(func() {
		count := w.Conditions.AddLots(c, lots)
		addHoles(w.Conditions, c, homes, holes, waited)
		if !s.region.Lacks(w.Conditions) {
			unmatched = &count
		}
	})
	pieces := make([]*table.Packed, s.pieces())
	q.answering = &task{
		series: s, sources: w.Sources, pieces: len(pieces),
		backward: t.Follows(now), // A gateway takes each piece from either merger, so it has them all when the two meet.
		work: func(summer *keyed.Summer, piece int) {
			describe()
			pieces[piece] = w.Piece(summer, piece)
		},
		worked: func(now node.Now, piece int) {
			part := table.Part{Source: t.Place, Packed: pieces[piece]}
			if piece == 0 {
				part.Unmatched = unmatched
			}
			t.Outbox.add(now, part, version)
		},
		done: func(node.Now) {
			q.answering = nil
			if len(holes) == 0 {
				q.account.CaughtUp()
			}
			q.skipTo(w.End + 1)
		},
	}
}

// conditionsEverywhere returns what is known of the next window without any read: nothing was observed before the cluster began,
// and the stations may lack what an earlier cluster saved.
func (t *Territory) conditionsEverywhere(q *query, s *series) *tally.Conditions {
	cluster, c := &t.View.Cluster, new(tally.Conditions)
	before := func(second reading.Second) float64 { return float64(max(0, min(second, q.end)-q.start())) }
	c.Everywhere.Unobserved = before(cluster.First)
	sureFrom := t.SureFrom()
	if cluster.UnknownPast {
		sureFrom = max(sureFrom, cluster.First)
	}
	c.Everywhere.Missing = before(sureFrom)
	if c.Everywhere.Missing > 0 {
		c.Everywhere.Stations = t.View.Homes.Current(s.region.Shards)
	}
	return c
}

// skip says of each segment that there is no room for the query. That needs no map.
func (t *Territory) skip(now node.Now, q *query, version view.NetworkVersion) {
	var p table.Piece
	header := t.header(q, version.Version, version.Segments)
	for header.Index = range table.Pieces(version.Segments) {
		p.Reset(header, nil, len(q.Quantiles), max(len(q.Thresholds), 1))
		p.Finish(&table.Row{Answer: answer.Answer{Status: answer.Skipped, Shortage: q.account.Shortage()}})
		t.Outbox.add(now, table.Part{Source: t.Place, Packed: p.Pack()}, version)
	}
	q.skipTo(q.end + 1)
}
