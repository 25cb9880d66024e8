package router

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// An Asked reading is one that a group may have saved.
type Asked struct {
	Second reading.Second
	Record packed.Record
}

// Ask has a group look up some readings of a block, without waiting for a round. through is the last second in which the group
// may have been their home, or 0. Ask calls done exactly once, with ownership.NotTaken for each reading that the group has not
// saved, and never will.
func (r *Router) Ask(now node.Now, group city.GroupID, through reading.Second, block packed.Block, readings []Asked, done func([]reading.Status)) {
	req := r.requests.add(&request{statuses: make([]reading.Status, len(readings)), offered: now.Mono, own: true, asks: true, done: done})
	key := batchKey{lane: r.laneOf(group, block), lent: true, through: through, delayed: true}
	for _, asked := range readings {
		key.second = max(key.second, asked.Second)
	}
	for i, asked := range readings {
		if !r.add(now, key, asked.Second, asked.Record, req, int32(i)) {
			req.statuses[i] = reading.Unknown
		}
	}
	if b := *key.slot(); b != nil && b.batchKey == key {
		r.close(b)
	}
	r.wake = now.Mono
	r.answerIfDone(now, req)
}
