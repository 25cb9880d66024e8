package sim_test

import (
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A query is what was asked, in both its forms, and what became of it.
type query struct {
	row        view.Query
	asked      api.Query
	acked      *audit.Query // nil until it is acknowledged
	ackedAt    int64
	deleted    bool           // or about to be
	lastBinEnd reading.Second // of a deleted one: that of the last which was sealed a second before
	footprint  *footprint
	last       api.Answer // the last that was complete

	replaces, replacedBy *query // by a change
}

// call puts a request to one coordinator after another, as a gateway would, until one gives a definite reply.
func (c *cluster) call(r control.Request, then func(*control.Reply)) {
	waiting := true
	take := func(reply *control.Reply) {
		switch {
		case !waiting:
		case reply == nil || reply.Failure != nil && reply.Failure.Is(control.ErrUnavailable):
			c.After(100*ms, func() { c.call(r, then) })
		default:
			then(reply)
		}
		waiting = false
	}
	m := pick(c, c.leader(), pick(c, c.all(view.Coordinator)...))
	m.Do(func(node.Now) {
		m.coordinator.Handle(&r, func(reply *control.Reply) {
			// A reply dies with its sender.
			c.After(c.Delay, func() { m.Do(func(node.Now) { c.After(0, func() { take(reply) }) }) })
		})
	})
	c.After(s, func() { take(nil) })
}

// drawQuery makes up a standing query.
func (c *cluster) drawQuery() api.Query {
	q := api.Query{
		Area: c.drawArea(), Quantiles: pick(c, []float64{0.5}, []float64{0, 0.85, 1}),
		WindowS: pick(c, 1, 1, 2, 3, 5, 12), RefreshS: pick(c, 1, 1, 1, 2, 5), Epsilon: pick(c, 0.01, 0.05, 0.05, 0.3),
		PatienceS: new(5.0), MinSpeedMPS: pick(c, 0, 0, 0, 2.5), MinCount: pick[uint64](c, 0, 0, 0, 20),
	}
	if c.Chance(0.1) {
		q.Epsilon = 0
	}
	if c.impatient {
		q.PatienceS = new(pick(c, 0.0, 2, 5, 5, 9))
	}
	q.GraceMS = c.drawGrace()
	return q
}

var everywhere = api.Box(west-1, south-1, west+1, south+1)

func (c *cluster) drawArea() api.Geometry {
	x := west + side*c.Random.Float64()
	y := south + side*c.Random.Float64()
	r := side * pick(c, 0.04, 0.15, 0.3, 0.6)
	ring := func(r float64) (ring [][2]float64) {
		for i := range 7 {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / 7)
			reach := r * (0.6 + 0.4*c.Random.Float64())
			ring = append(ring, [2]float64{x + reach*cos, y + reach*sin})
		}
		return append(ring, ring[0])
	}
	return pick(c, api.Polygon(ring(r)), api.Polygon(ring(r), ring(r/3)), api.Box(x-r, y-r, x+r, y+r), everywhere)
}

// create registers a query: a standing one, or with an end a question about that one window.
func (c *cluster) create(asked api.Query, end reading.Second) *query {
	return c.createAs(fmt.Sprint("q", len(c.queries)), asked, end)
}

func (c *cluster) createAs(id string, asked api.Query, end reading.Second) *query {
	q := c.newQuery(id, asked, end)
	c.queries = append(c.queries, q)
	askedAt := c.Millis()
	c.call(control.Request{PutQueries: []view.Query{q.row}}, func(reply *control.Reply) { c.acknowledge(q, reply.Puts[0], askedAt) })
	return q
}

func (c *cluster) newQuery(id string, asked api.Query, end reading.Second) *query {
	request := fmt.Append(nil, len(c.queries))
	minSpeed, _ := reading.SpeedOf(asked.MinSpeedMPS)
	q := &query{asked: asked, row: view.Query{
		ID: id, FirstEnd: end, Request: request,
		Spec: view.Spec{Quantiles: asked.Quantiles, Window: asked.WindowS, Refresh: asked.RefreshS, Epsilon: asked.Epsilon, Patience: int64(*asked.PatienceS * 1000), Filter: reading.Filter{MinSpeed: minSpeed}, MinCount: asked.MinCount, Once: end != 0},
	}}
	q.row.Delay = reading.SecondOf(int64(max(0, asked.GraceMS-c.city.GraceMS)))
	q.row.BackfillFrom = reading.SecondOf(asked.BackfillFromMS)
	compileAreaAndMeasures(&q.row, asked)
	return q
}

func (c *cluster) acknowledge(q *query, put control.PutResult, askedAt int64) {
	if put.Failure != nil {
		panic(put.Failure)
	}
	q.row.Key = put.Key
	q.row.Created = put.Created
	q.row.FirstEnd = put.FirstEnd
	q.ackedAt = c.Millis()
	var err error
	q.acked, err = audit.NewQuery(q.asked, api.Registered{ID: q.row.ID, FirstEndMS: put.FirstEnd.Millis()})
	must(err)
	c.logf("%s is acknowledged: %d s every %d s from %.0f, bound %v, patience %v s",
		q.row.ID, q.row.Window, q.row.Refresh, at(q.acked.FirstEndMS), q.row.Epsilon, *q.asked.PatienceS)
	if old := q.replaces; old != nil && old.row.Refresh%q.row.Refresh == 0 { // It takes over the windows that still wait.
		askedAt -= old.row.Delay.Millis()
	}
	if fault := q.acked.CheckFirstEnd(askedAt, c.Millis()); fault != nil && !q.row.Once {
		c.violation("%v", fault)
	}
	if q.row.Once || c.Chance(0.5) {
		c.subscribe(q.row.ID)
	}
}

// deleteAny deletes a query, if there are enough.
func (c *cluster) deleteAny() {
	if standing := c.standing(); len(standing) > 3 {
		c.delete(pick(c, standing...), func() {})
	}
}

func (c *cluster) delete(q *query, then func()) {
	q.deleted, q.lastBinEnd = true, c.city.Schedule.Open(c.Millis()-1000)/binS*binS
	c.call(control.Request{DeleteQueries: []control.QueryRef{{ID: q.row.ID, Key: q.row.Key}}}, func(*control.Reply) {
		c.logf("%s is deleted", q.row.ID)
		then()
	})
}

// standing returns the acknowledged queries that must go on getting answers.
func (c *cluster) standing() []*query {
	return slices.DeleteFunc(slices.Clone(c.queries), func(q *query) bool { return q.acked == nil || q.deleted || q.row.Once })
}

// lives reports whether a query goes on, changed or not.
func (q *query) lives() bool {
	return q.acked != nil && (!q.deleted || q.replacedBy != nil && q.replacedBy.lives())
}

// query finds a query by its request, since an id may be used again.
func (c *cluster) query(request []byte) *query {
	return c.queries[slices.IndexFunc(c.queries, func(q *query) bool { return slices.Equal(q.row.Request, request) })]
}
