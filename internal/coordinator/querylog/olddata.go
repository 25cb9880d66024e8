package querylog

import (
	"cmp"
	"slices"
	"strings"
)

// SinglePrefix begins the key of a row with one query, as versions before 0.8.0 wrote them. Its id follows.
const SinglePrefix = "query/"

// adopt packs the rows with a single query into segments, skipping queries that an unfinished commit has
// packed already. Nothing else is written to the log until all single rows are gone.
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
