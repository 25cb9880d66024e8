package querylog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// leftOver is the cleaning up that the first commit of a term must do, in the order of the fields.
type leftOver struct {
	replaced []string   // the keys of segments whose place another has taken
	unsaved  []*segment // the segments that were made from an earlier release's rows of single queries
	singles  []string   // the keys of those rows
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

// Load makes the log from the rows of its segments, any single queries that an earlier release stored, and the Horizon of the
// last commit.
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
