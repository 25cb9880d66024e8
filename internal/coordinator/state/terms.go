package state

import (
	"slices"

	"github.com/gridline/gridline/internal/model/view"
)

// The store can lose its newest commits: an operator lets two coordinators go on without the third, or puts back a backup. A leader cannot
// tell, and the nodes may have seen those commits. Their revisions and query keys must not be used again, or a node would take
// a new query for a lost one. So every term skips a random distance, far more than any term uses, and the store remembers which
// revisions were used. A view at any other revision has changes that were lost, and is replaced as a whole.

// keptTerms is how many terms are remembered. A node that has missed more gets a full view.
const keptTerms = 16

// A span is the revisions of one term.
type span struct {
	_           struct{} `cbor:",toarray"`
	First, Last int64
}

// Skip makes b the first commit of a term, with numbers beyond the store's and beyond a revision that a node has.
// Numbers stay below 2^53, which JavaScript can hold, for a million terms.
func (s *State) Skip(b *Batch, nodeRevision int64, random uint64) {
	earlier := s.head.EarlierTerms[max(0, len(s.head.EarlierTerms)-keptTerms+1):]
	b.head.EarlierTerms = append(slices.Clone(earlier), s.presentTerm())
	b.Revision = max(s.View.Revision, int64(s.head.LastKey), nodeRevision) + view.TermGap + int64(random%view.TermGap)
	b.head.TermStart = b.Revision
	b.head.LastKey = uint64(b.Revision)
	b.listTerms()
}

// Knows reports whether a view at a revision is known to hold only changes that the store has too.
func (s *State) Knows(revision int64) bool {
	has := func(term span) bool { return term.First <= revision && revision <= term.Last }
	return revision == 0 || has(s.presentTerm()) || slices.ContainsFunc(s.head.EarlierTerms, has)
}

func (s *State) presentTerm() span { return span{First: s.head.TermStart, Last: s.View.Revision} }
