package gateway

import (
	"maps"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	maxOrphanBytes = 64 << 20
	orphanOverhead = 40
	orphanLife     = limits.GatewayRetentionSeconds * time.Second
)

// orphans are the answers of queries that are not in the gateway's view. Either the merger got the view update first, and the
// query will appear soon, or the query was deleted, and its answers expire.
type orphans struct {
	byKey      map[uint64]*orphanList
	bytes      int
	nextExpiry time.Duration
}

// An orphanList is the orphans of one query.
type orphanList struct {
	answers []orphan
	bytes   int
	lastAt  time.Duration
}

type orphan struct {
	from   mergerID
	answer []byte
}

// keep copies an answer, unless there is no room. Its window will then be a gap.
func (o *orphans) keep(now node.Now, from mergerID, a *answer.Packed) {
	key := a.Query
	encoded := a.AppendAfter(nil, nil)
	size := len(encoded) + orphanOverhead
	if o.bytes+size > maxOrphanBytes {
		return
	}
	if o.byKey == nil {
		o.byKey = map[uint64]*orphanList{}
	}
	l := o.byKey[key]
	if l == nil {
		l = &orphanList{}
		o.byKey[key] = l
	}
	l.answers = append(l.answers, orphan{from, encoded})
	l.lastAt = now.Mono
	l.bytes += size
	o.bytes += size
}

func (o *orphans) take(key uint64) []orphan {
	l := o.byKey[key]
	if l == nil {
		return nil
	}
	delete(o.byKey, key)
	o.bytes -= l.bytes
	return l.answers
}

func (o *orphans) expire(now node.Now) {
	if now.Mono < o.nextExpiry {
		return
	}
	o.nextExpiry = now.Mono + 10*time.Second
	maps.DeleteFunc(o.byKey, func(_ uint64, l *orphanList) bool {
		old := now.Mono-l.lastAt > orphanLife
		if old {
			o.bytes -= l.bytes
		}
		return old
	})
}
