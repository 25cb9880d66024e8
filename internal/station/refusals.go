package station

import (
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/router"
)

// refusals counts the readings that were turned away in the last one to two minutes, for
// the cluster's status. A rate alone would miss a feed that is polled.
type refusals struct {
	undecoded atomic.Int64 // readings that ingest has called invalid, and that are not counted below yet

	since         time.Duration // of newer
	newer, before wire.Refusals
}

// add takes a router's counts. It returns how many readings have been refused since the last call.
func (r *refusals) add(now node.Now, routed router.Counts) int {
	if now.Mono-r.since >= time.Minute {
		r.since, r.newer, r.before = now.Mono, wire.Refusals{}, r.newer
	}
	undecoded := int(r.undecoded.Swap(0))
	r.newer.Add(wire.Refusals{
		Received: routed.Received + undecoded, Late: routed.Late, Misdated: routed.Misdated, Invalid: routed.Outside + undecoded, LateAgeMS: routed.LateAgeMS,
	})
	return routed.Late + routed.Misdated + routed.Outside + undecoded
}

func (r *refusals) recent() wire.Refusals {
	sum := r.before
	sum.Add(r.newer)
	return sum
}
