package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"reflect"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/area"
)

// How much of each kind of work at a merger adds 1 to a query's cost. They are rough: 1 is meant to be at most about 100 kB, or
// some tens of microseconds a second.
const (
	crossingsPerCost = 25      // of an edge through a cell, each of which is tested against that cell's readings
	speedsPerCost    = 2000    // in the pane that is made each second
	keptPerCost      = 40_000  // speeds in all the panes of a window
	quantilesPerCost = 8       // in each answer
	bytesPerCost     = 100_000 // at each gateway
	textPerCost      = 10_000  // bytes of its body, which the coordinators hold several times
)

// costOf is what a query counts against its token's limit. It ignores traffic, so it is the same at every gateway, and bounds the
// busiest hour too.
func costOf(q *view.Query, crossings int) int {
	speeds := int(min(1/q.Epsilon, float64(reading.MaxSpeed)))
	// A window that waits keeps the seconds that come meanwhile.
	seconds := heldSeconds(q) + int(q.Delay) + int(q.Patience/1000)
	return 1 + crossings/crossingsPerCost + speeds/speedsPerCost + speeds*seconds/keptPerCost + len(q.Quantiles)/quantilesPerCost +
		q.Kept/bytesPerCost + len(q.Request)/textPerCost
}

// heldSeconds returns for how many seconds a merger holds a query's panes. Bins also need the seconds between the query's windows.
func heldSeconds(q *view.Query) int {
	if q.KeepsHistory() {
		return max(q.Window, q.Refresh)
	}
	return q.Window
}

// memoryOf estimates the bytes that a query will take at a merger, in a busy city.
func memoryOf(q *view.Query, cover *area.Cover, c *city.City) int {
	const (
		state, sum, perPane, perSpeed = 2000, 6000, 32, 2
		readingsInCell, commonSpeeds  = 100, 5000
	)
	fixed, step := state+sum, 1
	if long := q.Step(reading.Second(c.HistoryBinS)); long > 1 && cover.Small() {
		fixed, step = state, int(long)
	}
	speeds := min(1/q.Epsilon, commonSpeeds, float64(step*readingsInCell*cellsUnder(&c.Grid, cover.Bounds())))
	if q.Weight == reading.ByDistance && speeds < 1/q.Epsilon {
		speeds *= 3 // greater weights take longer entries
	}
	panes := heldSeconds(q) + int(q.Delay)
	return fixed + area.Size(q.Area) + 2*cover.Size() + cover.IndexSize() + panes/step*(perPane+perSpeed*int(speeds))
}

// usageOf is a query's measured cost as the API shows it.
func usageOf(u *wire.QueryUsage) *api.Usage {
	if u == nil {
		return nil
	}
	shown := &api.Usage{Service: api.ServicePrompt, Cores: u.Work.Seconds(), MemoryBytes: u.Bytes, FullMemoryBytes: u.FullBytes}
	switch u.Service {
	case answer.Deferred:
		shown.Service = api.ServiceDeferred
		shown.Reason = "it takes long, so it is answered after the other queries"
	case answer.Suspended:
		shown.Service = api.ServiceSuspended
		shown.Reason = string(gateway.ReasonFor(u.Shortage))
	}
	return shown
}

// compileWithinLimits is compile within the limits of the caller's token, which becomes the query's owner.
func (b *backend) compileWithinLimits(ctx context.Context, id string, q api.Query, areaField string, c *city.City) (compiled view.Query, err error) {
	principal := access.PrincipalOf(ctx)
	vertices := positionsIn(q.Area.Coordinates)
	for _, member := range q.Area.Geometries {
		vertices += positionsIn(member.Coordinates)
	}
	if principal.Limited() && vertices > principal.Limits.Vertices {
		return compiled, invalid(areaField, "it has %d vertices, and token %q may have %d", vertices, principal.Name, principal.Limits.Vertices)
	}
	if err := b.checkBackfill(id, &q); err != nil {
		return compiled, err
	}
	if _, unknown := delayOf(q.GraceMS, c.Schedule); unknown != nil { // late_s may just have been raised, through another gateway.
		if err := b.catchUpToWrite(ctx); err != nil {
			return compiled, err
		}
		if c, err = b.city(); err != nil {
			return compiled, err
		}
	}
	least := b.leastCount(ctx)
	principal.RunExpensive(func() {
		if err = ctx.Err(); err == nil {
			compiled, err = compile(id, q, areaField, c)
			compiled.AsAsked = true
			compiled.RaiseToFloor(least) // its request keeps the min_count that was asked for
			b.recognize(&compiled)
		}
	})
	compiled.Owner = principal.Name
	if err != nil {
		return compiled, err
	}
	return compiled, reserve(ctx, compiledBytes(&compiled))
}

// compiledBytes is what a request holds for each query that it makes. A collection's settings, or a line, can be far shorter.
func compiledBytes(q *view.Query) int {
	const copies = 3 // the query, the message to the leader, and the reply
	return copies * (len(q.Request) + area.Size(q.Area))
}

// recognize gives a query the request of the one with its id, if they differ only in asking for min_counts that come to the same.
func (b *backend) recognize(q *view.Query) {
	if q.MinCount == 0 {
		return
	}
	old, _ := inspect(b, func(node.Now) *gateway.Query { return b.standingQuery(q.ID) })
	var was, is api.Query
	if old == nil || old.MinCount != q.MinCount || json.Unmarshal(old.Request, &was) != nil || json.Unmarshal(q.Request, &is) != nil {
		return
	}
	is.MinCount = was.MinCount
	if reflect.DeepEqual(was, is) {
		q.Request = old.Request
	}
}

// positionsIn counts the innermost arrays of some JSON.
func positionsIn(coordinates []byte) (n int) {
	for array := range bytes.SplitSeq(coordinates, []byte("[")) {
		if bytes.IndexByte(array, ']') >= 0 {
			n++
		}
	}
	return n
}

// chargeHistory charges the caller's token for the cell-seconds that mergers will read to backfill the new ones among some
// queries. Queries that come together share one scan, so the charge is at most that for the entire city.
// It also charges for the record that the store of history will keep of each new query when that is deleted.
func (b *backend) chargeHistory(ctx context.Context, queries ...view.Query) error {
	principal := access.PrincipalOf(ctx)
	if !principal.Limited() {
		return nil
	}
	boxes := make([]grid.Box, len(queries))
	for i := range queries {
		boxes[i] = area.Bounds(queries[i].Area)
	}
	return b.do(func(now node.Now) error {
		g := &b.View().City.Grid
		each := 0
		longest := 0
		stored := 0
		for i, q := range queries {
			old := b.Query(q.ID)
			fresh := old == nil || q.Changed == nil && !bytes.Equal(old.Request, q.Request)
			if fresh || q.Changed != nil {
				each = each + cellsUnder(g, boxes[i])*q.Window
				longest = max(longest, q.Window)
			}
			if fresh && q.KeepsHistory() {
				stored += max(len(q.Request), history.LeastFileBytes) + b.backfillBytes(now, &q)
			}
		}
		if err := b.mayStore(principal); err != nil && stored > 0 {
			return err
		}
		if err := principal.ReadHistory(min(each, g.Cells()*longest)); err != nil {
			return err
		}
		principal.ChargeStore(stored)
		return nil
	})
}

// cellsUnder is about how many of the city's cells a box touches.
func cellsUnder(g *grid.Grid, box grid.Box) int {
	across := func(least, most, cityLeast, cityMost int32, size int64) int {
		return int(max(0, int64(min(most, cityMost))-int64(max(least, cityLeast)))/size) + 1
	}
	return across(box.Min.X, box.Max.X, g.Box.Min.X, g.Box.Max.X, int64(g.Width)) * across(box.Min.Y, box.Max.Y, g.Box.Min.Y, g.Box.Max.Y, int64(g.Height))
}
