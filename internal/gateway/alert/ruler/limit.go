package ruler

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/platform/node"
)

// A rule follows later matches, so the limits that were checked when it was made can be passed by a new query, label or map. The rules that
// no longer fit then judge no segments and only as many queries as fit, and raise their alerts for missing data. Those are the newest of the owners that have most.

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

// judgeOverLimit takes a query's event for a rule that does not fit. Once its room is used, only one more query gets a match, which lacks data.
func (w *rule) judgeOverLimit(now node.Now, e *gateway.Event) {
	id := e.Query.ID
	isNew := w.shardOf(id).matches[id] == nil && !w.hasRoom()
	if w.shardOf(w.standIn).matches[w.standIn] == nil && isNew {
		w.standIn = id
	}
	if id == w.standIn {
		w.judgeAsGap(now, e)
	} else if !isNew {
		w.judge(now, e, w.ruler.converter.Answer(e))
	}
}

func (w *rule) hasRoom() bool {
	n := 0
	for _, s := range w.shards {
		n += len(s.matches)
	}
	return n < w.room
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
	left := func(owner string) int {
		own := MaxMatches
		if r.MatchesOf != nil {
			own = cmp.Or(r.MatchesOf(owner), own)
		}
		return min(MaxMatches-all, own-granted[owner])
	}
	for _, w := range rules {
		n := w.size()
		w.overLimit = n > left(w.Owner)
		if !w.overLimit {
			all, granted[w.Owner] = all+n, granted[w.Owner]+n
		}
	}
	for _, w := range rules { // A new owner has no matches of quiet queries, and would otherwise judge none of them.
		if w.overLimit {
			w.room = min(max(w.queries-len(w.selected), 0), left(w.Owner))
			all, granted[w.Owner] = all+w.room, granted[w.Owner]+w.room
		}
	}
}
