package ruler

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/platform/node"
)

// A rule follows later matches, so the limits that were checked when it was made can be passed by a new query, label or map. The rules that
// no longer fit then judge no segments and no further queries, and raise their alerts for missing data. Those are the newest of the owners that have most.

// MaxMatches bounds the queries and segments that all rules match together.
const MaxMatches = 2_000_000

// A selection is how many segments of a query's map a rule matches.
type selection struct {
	query    *gateway.Query
	of       *gateway.Map
	segments int
}

// admits reports whether a rule may judge a table.
func (w *rule) admits(whole *gateway.Event) bool {
	q, m := whole.Query, whole.Table.Map
	if was := w.selected[q.ID]; w.WatchesMany() && (was.query != q || was.of != m) {
		choice := gateway.Choice{IDs: w.Segments, Selector: w.selector}
		w.selected[q.ID] = selection{q, m, len(choice.Among(q, m))}
		w.ruler.limitMatches()
	}
	if w.overLimit {
		delete(w.networks, q.ID)
	}
	return !w.overLimit
}

// judgeOverLimit takes a query's event for a rule that does not fit. Of the queries that have no match yet, only one gets one, which lacks data.
func (w *rule) judgeOverLimit(now node.Now, e *gateway.Event) {
	id := e.Query.ID
	isNew := w.shardOf(id).matches[id] == nil
	if w.shardOf(w.standIn).matches[w.standIn] == nil && isNew {
		w.standIn = id
	}
	if id == w.standIn {
		w.judgeAsGap(now, e)
	} else if !isNew {
		w.judge(now, e, w.ruler.converter.Answer(e))
	}
}

// follows notes how many queries a rule's subscriber has.
func (w *rule) follows(queries int) {
	grew := queries > w.queries
	w.queries = queries
	if grew && w.WatchesMany() {
		w.ruler.limitMatches()
	}
}

// size returns how many queries and segments a rule matches.
func (w *rule) size() int {
	n := max(w.queries-len(w.selected), 0)
	for _, s := range w.selected {
		n += s.segments
	}
	return n
}

// limitMatches decides which of the rules on many places fit.
func (r *Ruler) limitMatches() {
	var rules []*rule
	wanted, granted, all := map[string]int{}, map[string]int{}, 0
	for _, w := range r.rules {
		if w.retiredMS == 0 && w.WatchesMany() {
			rules = append(rules, w)
			wanted[w.Owner] += w.size()
		}
	}
	slices.SortFunc(rules, func(a, b *rule) int {
		return cmp.Or(cmp.Compare(wanted[a.Owner], wanted[b.Owner]), cmp.Compare(a.CreatedMS, b.CreatedMS), cmp.Compare(a.ID, b.ID))
	})
	for _, w := range rules {
		n, own := w.size(), MaxMatches
		if r.MatchesOf != nil {
			own = cmp.Or(r.MatchesOf(w.Owner), own)
		}
		w.overLimit = all+n > MaxMatches || granted[w.Owner]+n > own
		if !w.overLimit {
			all, granted[w.Owner] = all+n, granted[w.Owner]+n
		}
	}
}
