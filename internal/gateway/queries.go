package gateway

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// An arrival is a query that is new to the gateway.
type arrival struct {
	key      uint64
	row      *view.Query
	old      *windowRing // the ring of the query that had its id before, if any
	capacity int

	ring   *windowRing
	listed Listed
}

// updateQueries drops and adds rings. What ends comes first, so that subscribers read the generations of an id in order.
func (g *Gateway) updateQueries(now node.Now, u *view.Update) {
	remains, dropped := g.ended.apply(&u.Records), map[string]*windowRing{}
	for _, id := range u.Queries.Drop {
		if _, back := g.view.Queries[id]; !back && g.byID[id] != nil {
			dropped[id] = g.byID[id]
			g.dropRing(now, dropped[id], nil)
		}
	}
	arrivals := make([]arrival, 0, len(u.Queries.Put))
	for id, q := range u.Queries.Put {
		if old := g.byID[id]; old == nil || old.Key != q.Key {
			arrivals = append(arrivals, arrival{key: q.Key, row: q, old: old})
		}
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.key, b.key) })
	for _, a := range arrivals {
		if a.old != nil {
			dropped[a.old.ID] = a.old
			g.dropRing(now, a.old, a.row)
		}
	}
	g.offerUnseen(remains, dropped)
	for _, r := range remains {
		g.noteKnown(r)
	}
	g.putQueries(now, arrivals)
}

// noteKnown makes offsets cover a query, and all older ones.
func (g *Gateway) noteKnown(r *windowRing) {
	g.maxKey, g.lastMade = max(g.maxKey, r.key), max(g.lastMade, reading.SecondOf(r.created))
}

// putQueries adds the queries that are new, in order of key. A gateway that starts is given all at once, so their rings are made side by side.
func (g *Gateway) putQueries(now node.Now, arrivals []arrival) {
	for i := range arrivals {
		arrivals[i].capacity = g.reserve(arrivals[i].row)
	}
	const perWorker = 1000
	parallel.For(min(runtime.GOMAXPROCS(0), 1+len(arrivals)/perWorker), len(arrivals), func(i int) {
		a, times := &arrivals[i], g.view.City.Schedule
		a.ring = newWindowRing(newQuery(*a.row, times), times, a.capacity)
		a.ring.clusterFirst, a.ring.hasSources = g.view.Cluster.First, &g.hasSources
		a.ring.inherit(a.old)
		a.listed = listed(&a.ring.Query)
	})
	var added []*windowRing
	var relabelled []*arrival
	for i := range arrivals {
		a := &arrivals[i]
		g.addRing(now, a.ring, a.listed)
		if !a.ring.continues(a.old) {
			added = append(added, a.ring)
		} else if a.ring.Labels != a.old.Labels {
			relabelled = append(relabelled, a)
		}
	}
	g.offer(added)
	g.offerRelabelled(relabelled)
}

// reserve returns how many of a new query's windows will be kept, and counts their memory.
func (g *Gateway) reserve(q *view.Query) (capacity int) {
	capacity = q.WindowsKept(limits.GatewayRetentionSeconds, g.view.City.Schedule)
	// This gateway has less memory than the gateways that were up when the query was accepted. Keeping fewer answers is better than dying.
	if g.Memory > 0 && g.ringBytes+capacity*entrySize(q) > g.Memory {
		const fewest = 16
		capacity = min(capacity, fewest)
	}
	g.ringBytes += capacity * entrySize(q)
	return capacity
}

func (g *Gateway) addRing(now node.Now, r *windowRing, listed Listed) {
	r.index = int32(len(g.rings))
	g.rings, g.checkAt = append(g.rings, r), append(g.checkAt, 0)
	*g.listing.row(r.index) = listed
	if r.tables != nil {
		g.networkRings, g.nextTick = append(g.networkRings, r), 0
		for _, s := range g.sources {
			s.nextSubscribe = 0
		}
	}
	g.byID[r.ID] = r
	g.byKey.set(r.key, r)
	g.noteKnown(r)
	for _, o := range g.orphans.take(r.key) {
		g.applyBatch(now, o.from, o.answer)
	}
}

// dropRing ends a ring. Next is the query that takes its id, or nil.
func (g *Gateway) dropRing(now node.Now, r *windowRing, next *view.Query) {
	r.ending = &ending{max(reading.SecondOf(g.clock.Millis(now)), r.newest), Deleted}
	if next != nil {
		r.ending.until = reading.SecondOf(next.Created)
	}
	if next != nil && next.FirstKey() == r.FirstKey() {
		r.ending.reason = Relabelled
	} else if last := g.ended.deletionOf(r); last != nil {
		r.ending.until = max(last.ending.until, r.newest)
	}
	g.rings[len(g.rings)-1].index = r.index
	g.rings, g.checkAt = swapOut(g.rings, r.index), swapOut(g.checkAt, r.index)
	g.listing.swapOut(r.index, int32(len(g.rings)))
	if r.tables != nil {
		g.networkRings = slices.DeleteFunc(g.networkRings, func(other *windowRing) bool { return other == r })
	}
	delete(g.byID, r.ID)
	g.byKey.set(r.Key, nil)
	g.ringBytes -= r.reservedBytes()
	r.deleted = true
	g.unread += r.unreadBytes()
	r.wakeCursors()
}

// limitUnread frees the unread answers of deleted queries, once they take over a quarter of the memory. The coordinators have given those
// queries' room to new ones, so a subscriber that reads nothing could otherwise hold any amount. Subscribers first lose the answers and
// keep the last gaps. If that is not enough, they lose the gaps too.
func (g *Gateway) limitUnread() {
	isOver := func() bool { return g.Memory > 0 && g.unread > g.Memory/4 }
	if isOver() {
		g.keepOnlyRemains()
		for _, s := range g.subscribers {
			s.skip(func(r *windowRing) bool { return r.deleted && !r.isRemains() })
		}
	}
	if isOver() {
		for _, s := range g.subscribers {
			s.skip((*windowRing).isRemains)
		}
	}
}

// checkFit refuses a first view whose queries the coordinators would not have admitted with this gateway's memory.
func (g *Gateway) checkFit(v *view.View) error {
	needed := 0
	for _, q := range v.Queries {
		needed += q.Kept
	}
	for _, d := range v.Deleted {
		needed += d.Kept
	}
	if g.Memory > 0 && needed > g.Memory {
		return fmt.Errorf("the cluster's queries and their answers take %d MB of a gateway, and this one has %d for them, which is half of its memory; raise --memory-mb, or delete queries", needed>>20, g.Memory>>20)
	}
	return nil
}
