//go:build linux

package faults

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/grid"
)

// A workload is the cluster's clients, and the record of all that they sent and received.
type workload struct {
	run     *run
	model   *traffic.Model
	record  audit.Record
	clients []*client.Client // each starts with another gateway
	single  []*client.Client // each knows only one

	vehicles     *vehicles
	standing     []*standingQuery
	steady       []*steadySubscriber
	historyMS    int64 // up to here, what the stations keep has been checked or given up
	registeredMS int64 // by when the standing queries were acknowledged

	clientContext context.Context // ends when the clients are to stop
	stopClients   context.CancelFunc
	present       sync.WaitGroup

	mu           sync.Mutex
	dueMS        int64 // every window that ends by then has reached the steady subscribers
	shortStarted int   // short-lived queries that were started
	shortRunning int   // those of them that have not ended
	transferred  map[grid.Cell]time.Time
	lastTransfer time.Time
}

func newWorkload(r *run) *workload {
	gateways := r.options.API
	t := &workload{run: r, model: traffic.New(r.city, r.Rate, r.Seed), transferred: map[grid.Cell]time.Time{}}
	t.model.Attributes = true
	t.record.Times = audit.TimesOf(r.city.GraceMS, r.city.LateS)
	for i, url := range gateways {
		t.clients = append(t.clients, t.connect(slices.Concat(gateways[i:], gateways[:i])...))
		t.single = append(t.single, t.connect(url))
	}
	return t
}

func (t *workload) connect(gateways ...string) *client.Client {
	o := t.run.options
	o.API = gateways
	c, _ := client.New(o) // the URLs are the cluster's own
	return c
}

// open starts all the clients.
func (t *workload) open(ctx context.Context) (err error) {
	t.clientContext, t.stopClients = context.WithCancel(ctx)
	t.historyMS = time.Now().UnixMilli()
	if t.vehicles, err = newVehicles(t); err != nil {
		return err
	}
	t.present.Go(t.vehicles.drive)
	t.present.Go(t.vehicles.resendSample)
	t.present.Go(t.watchTransfers)
	if err := t.addStandingQueries(); err != nil {
		return err
	}
	t.registeredMS = time.Now().UnixMilli()
	for _, c := range t.clients {
		t.steady = append(t.steady, t.newSteadySubscriber(c))
	}
	t.present.Go(t.resubscribeRepeatedly)
	t.present.Go(t.startShortQueries)
	return nil
}

// watchTransfers notes when each cell was last seen in the plan. It asks as often as the plan can change, since a
// transfer that is withdrawn at once still lends some seconds.
func (t *workload) watchTransfers() {
	for sleep(t.clientContext, 20*time.Millisecond) {
		plan, _ := t.clients[0].Plan(t.clientContext)
		t.mu.Lock()
		for _, c := range plan.Cells {
			if len(c.Fractions) > 1 {
				t.transferred[grid.Cell(c.Cell)] = time.Now()
				t.lastTransfer = time.Now()
			}
		}
		t.mu.Unlock()
	}
}

func (t *workload) due() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.dueMS
}

func (t *workload) close() {
	t.stopClients()
	t.present.Wait()
}
