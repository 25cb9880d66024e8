package node

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// stagedQueries are the pieces of queries that have come ahead of their update, as differences from the view. They are void once the view changes.
type stagedQueries struct {
	wire.QueryTransfer
	asOf int64 // the latest of any piece

	put           map[string]*view.Query
	kept, dropped map[string]bool
	bytes         int // of the queries in put
}

// add takes a piece that continues the current transfer or begins a new transfer, and ignores any other piece.
func (s *stagedQueries) add(v *view.View, p *wire.QueryPiece) {
	switch {
	case p.AsOf <= v.Revision || p.Since > v.Revision:
		return
	case p.Continues(s.QueryTransfer) && s.put != nil:
		if p.After > s.Through || p.Through <= s.Through {
			return
		}
	case p.After == p.Since:
		*s = stagedQueries{put: map[string]*view.Query{}, kept: map[string]bool{}, dropped: map[string]bool{}}
	default:
		return
	}
	s.QueryTransfer, s.asOf = p.QueryTransfer, max(s.asOf, p.AsOf)
	for _, q := range p.Changes.Queries {
		if earlier := s.put[q.ID]; earlier != nil {
			s.bytes -= earlier.Bytes()
		}
		switch old := v.Row(q.ID); {
		case q.IsTombstone():
			delete(s.put, q.ID)
			delete(s.kept, q.ID)
			if old != nil {
				s.dropped[q.ID] = true
			}
		case old != nil && old.Key == q.Key:
			delete(s.put, q.ID)
			delete(s.dropped, q.ID)
			s.kept[q.ID] = true
		default:
			delete(s.kept, q.ID)
			delete(s.dropped, q.ID)
			s.put[q.ID] = q
			s.bytes += q.Bytes()
		}
	}
}

// checkFit refuses to take more pieces than a node's memory holds. A memory of 0 is no limit.
func (s *stagedQueries) checkFit(memory int) error {
	if memory > 0 && s.bytes > limits.MostForDefinitions(memory) {
		return fmt.Errorf("the first %d of the cluster's queries alone take %d MB, of this node's %d; raise --memory-mb, or delete queries", len(s.put), s.bytes>>20, memory>>20)
	}
	return nil
}

// complete reports whether the staged pieces have all the queries that an update needs, and if so puts them in the update.
func (s *stagedQueries) complete(u *view.Update, needs wire.QueryTransfer) bool {
	if s.Since != needs.Since || s.Began < needs.Began || s.Through < needs.Through || s.asOf > u.Revision {
		return false
	}
	u.SetRows(view.Changes[string, *view.Query]{Put: s.put, Drop: slices.Sorted(maps.Keys(s.dropped)), Kept: s.kept})
	return true
}
