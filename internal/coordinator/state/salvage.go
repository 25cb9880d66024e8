package state

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/view"
)

// A gateway's view may have users' changes that the store has lost (terms.go). Every view lists the terms that led to it, which shows the last
// revision that it shares with the store. Where the two differ in a row that the store has not changed since, the view has the later one.

// termsRecord is the key of that list.
const termsRecord = "cluster/terms"

// keptSalvages is how many of the commits that took changes back are remembered.
const keptSalvages = 16

// A salvage says what has been taken back.
type salvage struct {
	Newest  int64   // the revision of the newest view that was used
	Commits []int64 // the revisions at which that was done
}

// Salvage adds to b the standing queries, records and removals of a gateway's view that the store has lost. No other query or record may be in b.
// A token is only ever removed, since it may have been revoked after that view.
// A node that has come back loses its tombstone. Its row is not taken, since it writes that again if it is running.
func (s *State) Salvage(b *Batch, lost *view.Update) {
	earlier := s.head.Salvage
	shared, related := s.lastShared(lost)
	if !related || lost.Revision < earlier.Newest {
		return
	}
	b.head.Salvage = salvage{lost.Revision, append(slices.Clone(earlier.Commits[max(0, len(earlier.Commits)-keptSalvages+1):]), b.Revision)}
	untouched := func(t Topic, id string) bool {
		return !s.MayHaveChanged(t, id, shared) || slices.Contains(earlier.Commits, s.RevisionOf(t, id))
	}
	b.returned = map[string]bool{}
	for name := range lost.Nodes.Put {
		if s.Forgotten(name) && s.RevisionOf(NodeTopic, name) <= shared {
			b.returned[name] = true
		}
	}
	for _, id := range keysOfBoth(s.View.Queries, lost.Queries.Put) {
		switch q, has := lost.Queries.Put[id]; {
		case q.Key == s.View.Queries[id].Key || q.Once || s.View.Queries[id].Once || !untouched(QueryTopic, id):
		case has:
			Put(&b.Queries, id, q)
		default:
			Drop(&b.Queries, id)
		}
	}
	for _, key := range keysOfBoth(s.View.Records, lost.Records.Put) {
		switch value, t := lost.Records.Put[key], TopicOfRecord(key); {
		case key == termsRecord || bytes.Equal(value, s.View.Records[key]) || !untouched(t, key):
		case len(value) > 0 && t == recordTopic:
			Put(&b.Records, key, value)
		case len(s.View.Records[key]) > 0:
			Drop(&b.Records, key)
		}
	}
}

// ReaffirmQuery writes a query again, unless this term has. A user has asked for it as it is, which no older change may undo.
func (s *State) ReaffirmQuery(b *Batch, id string) {
	if q, exists := LookUp(s.View.Queries, &b.Queries, id); exists && s.inherited(b, QueryTopic, id) {
		Put(&b.Queries, id, q)
	}
}

// ReaffirmRecord does the same for a record. A token is never made twice, so its revocation always stands.
func (s *State) ReaffirmRecord(b *Batch, key string) {
	if value, exists := LookUp(s.View.Records, &b.Records, key); exists && TopicOfRecord(key) == recordTopic && s.inherited(b, recordTopic, key) {
		Put(&b.Records, key, value)
	}
}

// ReaffirmAbsence removes again a query or a record that is not there. A user has been told so, and a gateway may still have it.
func (s *State) ReaffirmAbsence(b *Batch, query, record string) {
	if _, exists := s.View.Queries[query]; query != "" && !exists && !Touches(&b.Queries, query) && s.inherited(b, QueryTopic, query) {
		Drop(&b.Queries, query)
	}
	absent := record != "" && len(s.View.Records[record]) == 0 && !Touches(&b.Records, record)
	if absent && TopicOfRecord(record) == recordTopic && s.inherited(b, recordTopic, record) {
		Drop(&b.Records, record)
	}
}

// inherited reports whether a row was last written in an earlier term, or was taken from a view.
func (s *State) inherited(b *Batch, t Topic, id string) bool {
	revision := s.RevisionOf(t, id)
	return revision < b.head.TermStart || slices.Contains(b.head.Salvage.Commits, revision)
}

// lastShared returns the last revision that both the store and a view have been through, unless they remember no term in common.
func (s *State) lastShared(u *view.Update) (revision int64, related bool) {
	terms := []span{{Last: view.TermGap}} // the cluster's first term writes no list
	if text, listed := u.Records.Put[termsRecord]; listed && json.Unmarshal(text, &terms) != nil {
		return 0, false
	} else if !listed && u.Revision >= view.TermGap {
		return 0, false
	}
	for _, theirs := range slices.Backward(terms) {
		for _, ours := range append(slices.Clip(s.head.EarlierTerms), s.presentTerm()) {
			if ours.First == theirs.First {
				return min(ours.Last, theirs.Last, u.Revision), true
			}
		}
	}
	return 0, false
}

// listTerms writes the list, in the first commit of a term.
func (b *Batch) listTerms() {
	text, _ := json.Marshal(append(slices.Clip(b.head.EarlierTerms), span{First: b.Revision, Last: b.Revision + view.TermGap}))
	Put(&b.Records, termsRecord, text)
}

func keysOfBoth[V any](a, b map[string]V) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(keys)
	return slices.Compact(keys)
}
