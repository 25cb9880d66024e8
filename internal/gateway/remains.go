package gateway

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/view"
)

// remainsBytes is about what the remains of a query take.
const remainsBytes = 1000

// remains returns a ring with no answers and no area, which gives only the last gap.
func (q Query) remains(end ending) *windowRing {
	q.Area, q.Course, q.Request = nil, nil, nil
	r := newBareRing(q)
	r.deleted, r.ending = true, &end
	return r
}

func remainsOf(e *ended.Query) *windowRing {
	q := Query{Query: e.Row(), Digest: e.Digest, BBox: e.Bounds.Degrees()}
	q.SetLabels(e.Labels)
	q.prepareText()
	if e.Relabelled {
		return q.remains(ending{e.Until, Relabelled})
	}
	return q.remains(ending{e.Until, Deleted})
}

func (r *windowRing) isRemains() bool { return r.capacity == 0 }

// endedQueries is the remains of the queries that the coordinators remember.
type endedQueries struct {
	byRecord, byID map[string][]*windowRing // oldest first
}

// apply follows the coordinators' records, and returns the remains that are new.
func (e *endedQueries) apply(records *view.Changes[string, []byte]) (added []*windowRing) {
	for _, key := range records.Drop {
		for _, r := range e.byRecord[key] {
			e.byID[r.ID] = slices.DeleteFunc(e.byID[r.ID], func(other *windowRing) bool { return other == r })
			if len(e.byID[r.ID]) == 0 {
				delete(e.byID, r.ID)
			}
		}
		delete(e.byRecord, key)
	}
	for _, key := range ended.KeysOf(records.Put) {
		if e.byRecord[key] != nil {
			continue
		}
		for _, q := range ended.Decode(records.Put[key]) {
			r := remainsOf(&q)
			e.byRecord[key], e.byID[r.ID], added = append(e.byRecord[key], r), append(e.byID[r.ID], r), append(added, r)
		}
	}
	return added
}

// deletionOf returns the remains that the deletion of a query has left, in this generation or a later one, or nil.
func (e *endedQueries) deletionOf(r *windowRing) *windowRing {
	for _, last := range slices.Backward(e.byID[r.ID]) {
		if last.FirstKey() == r.FirstKey() && last.key >= r.key && last.ending.reason == Deleted {
			return last
		}
	}
	return nil
}

// offerUnseen gives subscribers the last gaps of generations that were made and deleted while this gateway was behind, so that it never had
// their rings. dropped has, by id, the rings that the same update has dropped.
func (g *Gateway) offerUnseen(remains []*windowRing, dropped map[string]*windowRing) {
	for _, r := range remains {
		if len(g.subscribers) == 0 || r.key <= g.maxKey || g.ended.deletionOf(r) != r {
			continue
		}
		if q := g.view.Queries[r.ID]; (q == nil || q.FirstKey() != r.FirstKey()) && !r.continues(dropped[r.ID]) {
			g.offer([]*windowRing{r})
		}
	}
}
