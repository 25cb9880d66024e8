package state

import "slices"

// A store that has gone back gives the numbers of its lost revisions to new ones. So a revision is also known by its author:
// the term that committed it, which has a random number.

// keptAuthors is how many terms are remembered.
const keptAuthors = 64

// An author is a term that has committed the revisions from From on, up to the next author's first.
type author struct {
	_    struct{} `cbor:",toarray"`
	Term uint32
	From int64
}

// Sign names the term that commits a batch.
func (b *Batch) Sign(term uint32) {
	if all := b.head.Authors; len(all) == 0 || all[len(all)-1].Term != term {
		b.head.Authors = append(slices.Clone(all[max(0, len(all)+1-keptAuthors):]), author{Term: term, From: b.Revision})
	}
}

// AuthorOf returns the term that committed a revision, or 0 if that is not remembered.
func (s *State) AuthorOf(revision int64) uint32 {
	for _, a := range slices.Backward(s.head.Authors) {
		if a.From <= revision {
			return a.Term
		}
	}
	return 0
}

// Lacks reports whether a revision that a node has seen is known to be no part of this store's past: it is newer than the store,
// or another term wrote the store's revision of that number. author may be 0 if it is not known.
func (s *State) Lacks(revision int64, author uint32) bool {
	own := s.AuthorOf(revision)
	return revision > s.View.Revision || author != 0 && own != 0 && author != own
}
