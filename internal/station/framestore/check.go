package framestore

import (
	"slices"

	"github.com/gridline/gridline/internal/platform/node"
)

// A segment's footer says which frames were written, and not which can still be read. A station often starts because its disk has
// had a fault, so it reads all its frames once after each start. Until it has read a series, no comparison of that series counts:
// neither for its own health, nor for another station's hand-off. The reads take turns with the replies, within the same throttle.

// isUnread reports whether a frame is known only from a footer.
func (e entry) isUnread() bool { return e.segment != 0 && e.storedSum == 0 && !e.damaged }

// checkUnread queues a read of the next frames that this process has not read yet, unless one is queued.
func (st *Store) checkUnread(now node.Now) {
	for _, idx := range st.indexes {
		if !idx.unread {
			continue
		}
		if st.reads.isReading || slices.ContainsFunc(st.reads.requests, func(r request) bool { return r.unread }) {
			return
		}
		if i := slices.IndexFunc(idx.entries, entry.isUnread); i >= 0 {
			st.request(now, request{series: idx.series, from: idx.entries[i].second, to: idx.newest, unread: true})
			return
		}
		idx.unread = false
		st.Hurry()
	}
}
