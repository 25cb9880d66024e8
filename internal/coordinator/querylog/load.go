package querylog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// SinglePrefix begins the key of a row with one query, as versions before 0.8.0 wrote them. Its id follows.
const SinglePrefix = "query/"

// leftOver is what the first commit of a term puts right, in this order.
type leftOver struct {
	replaced []string   // the keys of segments whose place another has taken
	unsaved  []*segment // made of single rows
	singles  []string   // the keys of those
}

func (o leftOver) rows() (rows []etcd.Row) {
	for _, key := range o.replaced {
		rows = append(rows, etcd.Row{Key: key})
	}
	for _, s := range o.unsaved {
		rows = append(rows, s.row())
	}
	for _, key := range o.singles {
		rows = append(rows, etcd.Row{Key: key})
	}
	return rows
}

// Load makes the log from the rows of its segments, any single rows, and the Horizon of the last commit.
func Load(rows []etcd.Row, singles []Change, horizon int64) (*Log, error) {
	const workers = 8
	slices.SortFunc(rows, func(a, b etcd.Row) int { return strings.Compare(a.Key, b.Key) })
	segments, failures := make([]*segment, len(rows)), make([]error, len(rows))
	parallel.For(workers, len(rows), func(i int) { segments[i], failures[i] = readSegment(rows[i]) })
	entries := len(singles)
	for i, err := range failures {
		if err != nil {
			return nil, fmt.Errorf("stored row %q: %w", rows[i].Key, err)
		}
		entries += len(segments[i].entries)
	}
	l := &Log{newest: make(map[string]place, entries), costs: map[string]int{}, once: map[string]Dates{}, unconfirmed: map[string]Dates{}, horizon: horizon}
	for _, s := range segments {
		if n := len(l.segments); n > 0 && s.first <= l.segments[n-1].through {
			l.leftOver.replaced = append(l.leftOver.replaced, s.key())
		} else {
			l.append(s)
		}
	}
	l.adopt(singles)
	return l, nil
}

// adopt appends the single rows, but for those that an unfinished commit has packed already.
// Nothing else is written to the log until they are all gone.
func (l *Log) adopt(singles []Change) {
	for _, c := range singles {
		l.leftOver.singles = append(l.leftOver.singles, SinglePrefix+c.Query.ID)
	}
	singles = slices.DeleteFunc(singles, func(c Change) bool {
		_, packed := l.newest[c.Query.ID]
		return packed || c.Query.IsTombstone() && c.Revision <= l.horizon
	})
	slices.SortFunc(singles, func(a, b Change) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Query.Key, b.Query.Key), strings.Compare(a.Query.ID, b.Query.ID))
	})
	l.leftOver.unsaved = packAfter(l.segments, singles)
	for _, s := range l.leftOver.unsaved {
		l.append(s)
	}
}
