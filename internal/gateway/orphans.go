package gateway

import (
	"maps"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	maxOrphanBytes = 64 << 20
	orphanOverhead = 40
	orphanLife     = keepSeconds * time.Second
)

// orphans are the answers of queries that the gateway's view does not show. A merger
// may be briefed sooner than a gateway; or the query was deleted, and nobody will come for them.
type orphans struct {
	byKey      map[uint64]*litter
	bytes      int
	nextExpiry time.Duration
}

// A litter is the orphans of one query.
type litter struct {
	answers []orphan
	bytes   int
	lastAt  time.Duration
}

type orphan struct {
	from   voice
	answer []byte
}

// keep copies an answer, unless there is no room. Its window will then be a gap.
func (o *orphans) keep(now node.Now, from voice, a *answer.Answer) {
	key, encoded := a.Query, a.Append(nil)
	size := len(encoded) + orphanOverhead
	if o.bytes+size > maxOrphanBytes {
		return
	}
	if o.byKey == nil {
		o.byKey = map[uint64]*litter{}
	}
	l := o.byKey[key]
	if l == nil {
		l = &litter{}
		o.byKey[key] = l
	}
	l.answers, l.lastAt = append(l.answers, orphan{from, encoded}), now.Mono
	l.bytes += size
	o.bytes += size
}

func (o *orphans) adopt(key uint64) []orphan {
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
	maps.DeleteFunc(o.byKey, func(_ uint64, l *litter) bool {
		old := now.Mono-l.lastAt > orphanLife
		if old {
			o.bytes -= l.bytes
		}
		return old
	})
}
