package ruler

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads"
)

// A rule judges each chosen segment of a network as it does a query. But a state without an episode has nothing that a later window
// builds on, so only a segment with an episode has a match. The others are counted afresh in each window.

// At most maxLacking segments of one query have their own episodes of missing data. An outage may take the data of
// a million segments, so the rest share one episode, which belongs to a match for the whole query.
const maxLacking = 10_000

// A watchedNetwork is what a rule keeps of a query on a network, besides its matches.
type watchedNetwork struct {
	of       *gateway.Map
	query    *gateway.Query
	segments []roads.Segment // the map's segments that the rule selects
	lost     []string        // the segments that it names, and the map lacks. They lack data until the rule is changed.

	quiet   map[string]int // the segments that have no match, by the name of their state
	lacking int            // how many segments have an episode of missing data
	tables  int            // judged so far
}

// judgeTable takes one window of a query on a network, or a gap of all its segments. It returns how many it has judged.
func (w *rule) judgeTable(now node.Now, whole *gateway.Event) int {
	q, r := whole.Query, w.ruler
	if !w.WatchesMany() { // The rule was made for another query with this id.
		w.judgeAsGap(now, whole)
		return 1
	}
	n := w.networks[q.ID]
	if n == nil {
		n = &watchedNetwork{quiet: map[string]int{}}
		w.networks[q.ID] = n
	}
	if n.of != whole.Table.Map || n.query != q {
		choice := gateway.Choice{IDs: w.Segments, Selector: w.selector}
		n.of, n.query, n.segments, n.lost = whole.Table.Map, q, choice.Among(q, whole.Table.Map), choice.Lost(whole.Table.Map.Map)
	}
	clear(n.quiet)
	n.tables++
	room, othersLack := maxLacking-n.lacking, false
	n.lacking = 0
	if w.Bottleneck {
		othersLack = w.judgeBottlenecks(now, n, whole) || len(n.lost) > 0
		n.quiet[api.NoData] += len(n.lost)
	} else {
		for _, id := range n.lost {
			r.row.SetLost(whole, id)
			othersLack = w.judgeRow(now, n, &r.row, &room) || othersLack
		}
		for _, segment := range w.sift(n, whole) {
			r.rows.Read(whole, segment, &r.row)
			othersLack = w.judgeRow(now, n, &r.row, &room) || othersLack
		}
	}
	w.forgetSegments(now, n, whole)

	switch whole.Gap {
	case gateway.Changed, gateway.Expired, gateway.Deleted, gateway.Relabelled: // which are no missing data
		othersLack = true
	}
	s, x := w.matchOf(q.ID)
	if endMS := (whole.Answer.End + q.Delay).Millis(); othersLack {
		w.judgeAsGap(now, whole)
	} else if endMS > s.from.of(q) {
		w.move(now, s, x, x.WithData(q, endMS), alert.SubjectOf(whole.Place()))
	}
	return len(n.segments)
}

func (w *rule) judgeAsGap(now node.Now, whole *gateway.Event) {
	gap := *whole
	gap.Table = nil
	if gap.Gap == "" {
		gap.Gap, gap.GapFrom = gateway.Unanswered, gap.Answer.End
	}
	w.judge(now, &gap, w.ruler.converter.Answer(&gap))
}

// judgeRow judges one segment's row of a window. It reports true if the segment lacks data, and there is no room for an episode of its own.
func (w *rule) judgeRow(now node.Now, n *watchedNetwork, e *gateway.Event, room *int) (lacks bool) {
	r, q, place := w.ruler, e.Query, e.Place()
	r.key = alert.AppendKey(r.key[:0], q.ID, place.SegmentID())
	s := w.shardOfBytes(r.key)
	x, from := s.matches[string(r.key)], w.Start()
	if x != nil {
		from, x.table = x.State, n.tables
	}
	to := w.judgedRow(s, from, e, &r.converter)
	if to.Data.SinceMS != 0 && from.Data.SinceMS == 0 {
		*room--
		if *room < 0 {
			to.Data, lacks = alert.Episode{}, true
		}
	}
	if to.Data.SinceMS != 0 {
		n.lacking++
	}
	if (x == nil || x.gone) && !to.HasEpisode() {
		name, _ := to.Name()
		n.quiet[name]++
		return lacks
	}
	_, x = w.matchOf(string(r.key))
	x.table = n.tables
	if to != from {
		w.move(now, s, x, to, alert.SubjectOf(place))
	}
	return lacks
}

// forgetSegments ends the matches of segments that a window has shown to be gone from the map, and removes matches that no record needs.
func (w *rule) forgetSegments(now node.Now, n *watchedNetwork, whole *gateway.Event) {
	q, end := whole.Query, whole.Answer.End
	for _, s := range w.shards {
		// A new owner reads again some windows that were judged, whose map may be older than a match's segment.
		isNew := whole.Gap == "" && (end+q.Delay).Millis() > s.from.of(q)
		isGone := func(x *match) bool { return isNew && x.table != n.tables && end.Millis() > x.EndMS }
		ends := func(x *match) bool { return x.Segment != "" && x.Query == q.ID && (isGone(x) || !x.HasEpisode()) }
		for _, x := range s.sorted(ends) {
			if isGone(x) && !x.gone {
				w.drop(now, s, x)
			}
			if x.stirredMS > w.through.After.Millis() {
				continue
			}
			if name, _ := x.State.Name(); !x.gone {
				w.count(x, -1)
				n.quiet[name]++
			}
			delete(s.matches, x.Key())
		}
	}
}

// countsByState counts the queries and segments that the rule watches.
func (w *rule) countsByState() map[string]int {
	counts := map[string]int{}
	for name, n := range w.counts {
		counts[name] = n
	}
	for id, n := range w.networks {
		whole := w.shardOf(id).matches[id]
		if whole == nil || whole.gone {
			continue
		}
		name, _ := whole.State.Name()
		counts[name]--
		for name, segments := range n.quiet {
			counts[name] += segments
		}
	}
	return counts
}
