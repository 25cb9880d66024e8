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

// A town is the cluster's clients, and the record of all that they sent and were told.
type town struct {
	run     *run
	model   *traffic.Model
	record  audit.Record
	clients []*client.Client // each starts with another gateway
	single  []*client.Client // each knows only one

	vehicles  *vehicles
	standing  []*standing
	regulars  []*regular
	historyMS int64 // up to here, what the stations keep has been checked or given up

	leave   context.Context // ends when the clients are to go home
	dismiss context.CancelFunc
	present sync.WaitGroup

	mu        sync.Mutex
	owedMS    int64 // every window that ends by then has reached the regular subscribers
	newcomers int   // that have come
	visiting  int   // that have not left
	lent      map[grid.Cell]time.Time
	lastLoan  time.Time
}

func newTown(r *run) *town {
	gateways := r.options.API
	t := &town{run: r, model: traffic.New(r.city, r.Rate, r.Seed), lent: map[grid.Cell]time.Time{}}
	for i, url := range gateways {
		t.clients = append(t.clients, t.connect(slices.Concat(gateways[i:], gateways[:i])...))
		t.single = append(t.single, t.connect(url))
	}
	return t
}

func (t *town) connect(gateways ...string) *client.Client {
	o := t.run.options
	o.API = gateways
	c, _ := client.New(o) // the URLs are the cluster's own
	return c
}

// open sets everybody to work.
func (t *town) open(ctx context.Context) (err error) {
	t.leave, t.dismiss = context.WithCancel(ctx)
	t.historyMS = time.Now().UnixMilli()
	if t.vehicles, err = newVehicles(t); err != nil {
		return err
	}
	t.present.Go(t.vehicles.drive)
	t.present.Go(t.vehicles.askAgain)
	t.present.Go(t.watchLoans)
	if err := t.askStanding(); err != nil {
		return err
	}
	for _, c := range t.clients {
		t.regulars = append(t.regulars, t.newRegular(c))
	}
	t.present.Go(t.comeAndGo)
	t.present.Go(t.welcomeNewcomers)
	return nil
}

// watchLoans notes when each cell was last seen in the plan.
func (t *town) watchLoans() {
	for sleep(t.leave, 500*time.Millisecond) {
		plan, _ := t.clients[0].Plan(t.leave)
		t.mu.Lock()
		for _, c := range plan.Cells {
			if len(c.Fractions) > 1 {
				t.lent[c.Cell], t.lastLoan = time.Now(), time.Now()
			}
		}
		t.mu.Unlock()
	}
}

func (t *town) owed() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.owedMS
}

func (t *town) close() {
	t.dismiss()
	t.present.Wait()
}
