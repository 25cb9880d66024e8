package sim_test

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history/compactor"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/mutants"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// In a cluster with a store, each gateway also runs its compactor.

// simPace has everything happen several times in a run. Files do not settle at all: bins are merged before their hour is over.
var simPace = compactor.Pace{Release: 2 * s, Masks: 10 * s, Bins: 15 * s, Settle: -time.Hour, Archive: 5 * s, Span: 20}

var compactorBugs = map[string][]mutants.Bug{
	"TheArchiveHoldsThroughAnyFaults": {
		bug("a-backfill-passes-what-is-not-archived-yet", "history/ask", "ends[q.HistoryKey()] = end", "ends[q.HistoryKey()] = to"),
	},
	"BinsThatMergersGaveUpAreMadeFromTheArchive": {
		bug("a-span-that-failed-counts-as-mended", "history/ask", "s.mendDeleted(ctx, kept, queries, from, from+span))", "err = nil"),
	},
	"TheCompactorMovesOffAGatewayThatHasLostTheStore": {
		bug("a-lost-store-is-not-reported", "history/compactor", "func (c *Compactor) StoreFails() bool {", "return false;"),
	},
	"ADeletedQueryGetsTheAdditionsThatArrivedByItsEnd": {
		bug("a-deleted-query-gets-no-additions", "history", "for start := max(firstBin, l.oldest[i]); start <= arrival && start < end; start += l.length {",
			"if end < arrival+1e6 && start != arrival { continue }"),
	},
}

// A compactingGateway is a gateway with its compactor, and is the compactor's Env.
//
// Work waits for the leader in the midst of its calls to the store. So each runs as a coroutine, a step at a time, and faults strike between steps.
type compactingGateway struct {
	node.Role
	env       node.Env
	cluster   *cluster
	machine   *machine
	gateway   *gateway.Gateway
	compactor *compactor.Compactor
	now       node.Now

	// wait suspends the work that is running. It gives start the function that resumes it, and reports false if the run is over.
	wait func(start func(resume func())) bool
}

func (c *cluster) withCompactor(m *machine, env node.Env) node.Role {
	g := &compactingGateway{Role: m.gateway, env: env, cluster: c, machine: m, gateway: m.gateway}
	handle := &compactor.Handle{Name: m.Name, Store: mount{c.files, c, m}, Log: c.logOf(m), Gateway: m.gateway, Env: g, Mergers: noMergers{}}
	g.compactor = compactor.New(context.Background(), handle, simPace)
	return g
}

func (g *compactingGateway) Advance(now node.Now) time.Duration {
	g.now = now
	return min(g.Role.Advance(now), g.compactor.Advance(now))
}

func (g *compactingGateway) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	g.Role.FillHeartbeat(now, h)
	h.StoreFails = g.compactor.StoreFails()
}

func (g *compactingGateway) Go(work, then func()) {
	c := g.cluster
	c.tally["works of compactors"]++
	var wait func(func(resume func())) bool
	next, stop := iter.Pull(func(yield func(func(resume func())) bool) {
		wait, g.wait = yield, yield
		work()
	})
	c.stopWorks = append(c.stopWorks, func() {
		g.wait = func(func(func())) bool { return false }
		stop()
	})
	var step func()
	step = func() {
		var start func(resume func())
		g.env.Background(func() {
			g.wait, c.inCompactor = wait, true
			start, _ = next()
			c.inCompactor = false
		}, func(now node.Now) {
			g.now = now
			if start == nil {
				then()
			} else {
				start(step)
			}
		})
	}
	step()
}

func (g *compactingGateway) Locked(f func(node.Now) error) error { return f(g.now) }

func (g *compactingGateway) WithMemory(work func(bytes int)) { work(1 << 20) }

func (g *compactingGateway) Call(ctx context.Context, r *control.Request) (*control.Reply, error) {
	var reply *control.Reply
	if ctx.Err() == nil {
		g.wait(func(resume func()) {
			g.cluster.callFrom(g.machine, *r, g.gateway.View().Revision, false, func(got *control.Reply) {
				reply = got
				resume()
			})
		})
	}
	switch {
	case reply == nil:
		return nil, control.ErrUnavailable
	case reply.Stale:
		return g.Call(ctx, r)
	case reply.Failure != nil:
		return nil, reply.Failure
	case r.ReleaseDeleted != nil:
		g.cluster.tally["rows released"]++
	}
	return reply, nil
}

func (g *compactingGateway) CatchUp(ctx context.Context) error {
	reply, err := g.Call(ctx, &control.Request{})
	for tries := 0; err == nil && g.gateway.View().Revision < reply.Revision; tries++ {
		if tries == 40 || !g.wait(func(resume func()) { g.cluster.After(100*ms, resume) }) {
			return control.ErrUnavailable
		}
	}
	return err
}

// A mount is the store as one gateway has it.
type mount struct {
	store.Store
	cluster *cluster
	machine *machine
}

func (m mount) Write(ctx context.Context, name string, data []byte) error {
	if m.cluster.readOnlyAt == m.machine {
		return errors.New("the store is mounted read-only")
	}
	return m.Store.Write(ctx, name, data)
}

// holderOfCompactor returns nil until a gateway has been given the duty.
func (c *cluster) holderOfCompactor() *machine {
	if holder := view.DecodeHolder(c.gatewayView.Records[view.CompactorDuty.Key()]); holder.Term != 0 {
		return c.machine(holder.Gateway)
	}
	return nil
}

// disturbCompactor aims at whichever gateway has the duty, and gives it work.
func (c *cluster) disturbCompactor() {
	switch {
	case c.healed || c.storeQuiet || c.mayBeIncomplete != nil || c.view.Cluster.First == 0:
	case c.Chance(0.3):
		asked := c.drawQuery()
		asked.BackfillFromMS = (c.view.Cluster.First/binS*binS + binS).Millis()
		c.create(asked, 0)
	case c.Chance(0.2) && c.holderOfCompactor() != nil:
		c.tally["faults of compactors"]++
		c.inject(pick[fault](c, crash, pause, cutFrom(view.Coordinator)), c.holderOfCompactor(), c.Between(s, 15*s))
	}
}

// checkBackfill demands each old bin of a query that the archive can give, given its answers for the bins of a request.
func (c *cluster) checkBackfill(q *query, r api.HistoryRequest, archived []api.Answer) {
	var lacking *api.Answer
	lacks := func() bool {
		for step, a := range c.historyOf(q, r) {
			// The archive's answer may have an earlier cut-off, and then says nothing of the later additions.
			if a.Status == api.Incomplete && archived[step].Status != api.Incomplete && archived[step].Final && a.StartMS >= q.asked.BackfillFromMS && a.EndMS <= q.row.FirstBin(binS).Millis() {
				lacking = &a
				return true
			}
		}
		return false
	}
	for end := c.Elapsed() + binLimit; lacks() && c.violated == ""; c.Run(2 * s) {
		if c.Elapsed() > end {
			c.violation("%s is not backfilled before %.0f", q.row.ID, at(lacking.EndMS))
		}
	}
	c.auditSteps(q, r, c.historyOf(q, r), "backfills")
}

func TestTheCompactorMovesOffAGatewayThatHasLostTheStore(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		q, _ := c.recordWithoutArchive()
		c.tally["stores failed"]++
		c.readOnlyAt = c.holderOfCompactor()
		c.delete(q, func() {})
		c.Run(5 * s)
		if !c.await(60*s, func() bool { return c.rowsOfDeleted() == 0 }) || c.holderOfCompactor() == c.readOnlyAt {
			c.violation("%s has the duty, and the coordinators keep %d deleted queries", c.holderOfCompactor().Name, c.rowsOfDeleted())
		}
	}, []string{"rows released"})
}

func TestBinsThatMergersGaveUpAreMadeFromTheArchive(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.ArchiveDays, f.HistoryHoldS = 1, 5 })
		q, from := c.recordWithoutArchive()
		c.tally["stores failed"]++
		c.binsFail = true
		c.Run(150 * s)
		c.powerOff(c.all(view.Merger)...)() // with the bins that waited in their memory
		c.inject(crash, c.holderOfCompactor(), 5*s)
		c.binsFail = false
		c.Run(3 * time.Minute)
		if a := c.auditHistory(q, api.HistoryRequest{FromMS: from.Millis(), ToMS: (from + 150).Millis()})[0]; a.Status == api.Incomplete {
			c.violation("%s has only %.2f of its bins", q.row.ID, a.Covered)
		}
	}, []string{"steps of history"})
}
