package store

import (
	"context"
	"sync/atomic"
	"time"
)

// markWait is how long a call waits for the cluster's first mark. A new cluster's gateway sets that within moments of its start.
const markWait = 5 * time.Second

// A gate implements Demand and Shut. The zero value is open.
type gate struct{ unmarked, shut atomic.Value }

type reason struct{ error }

func reasonIn(v *atomic.Value) error {
	r, _ := v.Load().(reason)
	return r.error
}

// Demand implements Marked.
func (g *gate) Demand(unmarked error) { g.unmarked.Store(reason{unmarked}) }

// Shut implements Marked.
func (g *gate) Shut(why error) { g.shut.Store(reason{why}) }

// pass returns nil if a call of the store may be made. verify reports whether the store has the cluster's mark. If a mark is demanded
// and the cluster has none yet, pass waits for it up to markWait.
func (g *gate) pass(ctx context.Context, verify func() (marked bool, _ error)) error {
	for deadline := time.Now().Add(markWait); ; {
		if err := reasonIn(&g.shut); err != nil {
			return err
		}
		marked, err := verify()
		unmarked := reasonIn(&g.unmarked)
		if err != nil || marked || unmarked == nil {
			return err
		}
		if time.Now().After(deadline) {
			return unmarked
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return unmarked
		}
	}
}
