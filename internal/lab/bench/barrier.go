package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// startLead is the seconds between the announcement and the start. In them every part learns of the start, subscribes,
	// and reads the answers that it has missed.
	startLead = 15

	barrierTimeout = 15 * time.Minute
)

// AwaitStart returns the second at which the benchmark starts. A benchmark can run as several parts, each with some of the
// stations and queries, and they agree on that second through the cluster itself. The first part waits until all have
// registered their queries, and then registers one more. All parts look up that query's first window, and start startLead after it.
func (p *Runner) AwaitStart(ctx context.Context) (reading.Second, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	c, err := client.New(p.Cluster)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	if p.leads() {
		if err := p.announceStart(ctx, c); err != nil {
			return 0, err
		}
	}
	signal, err := awaitQuery(ctx, c, p.startQueryID())
	return reading.SecondOf(signal.FirstEndMS) + startLead, err
}

func (p *Runner) leads() bool { return p.Part.Count > 0 && p.Part.Index == 0 }

func (p *Runner) startQueryID() string { return fmt.Sprintf("%016x-start", p.Profile.Seed) }

func (p *Runner) announceStart(ctx context.Context, c *client.Client) error {
	// The standing queries are assigned to the parts in turn and registered in order, so
	// the last Part.Count of them include the last query of every part.
	standing := p.Profile.lifetimes()[:p.Profile.standing()]
	for _, last := range standing[max(0, len(standing)-p.Part.Count):] {
		if _, err := awaitQuery(ctx, c, p.Profile.query(p.model, last.number).ID); err != nil {
			return err
		}
	}
	signal := p.Profile.query(p.model, 0).Request()
	signal.WindowS = 1
	signal.RefreshS = 1
	return retry(ctx, func() error {
		_, err := c.PutQuery(ctx, p.startQueryID(), signal)
		return err
	})
}

func awaitQuery(ctx context.Context, c *client.Client, id string) (api.Registered, error) {
	for {
		q, err := c.Query(ctx, id)
		if status := client.StatusOf(err); err == nil || status == http.StatusUnauthorized || status == http.StatusForbidden {
			return q, err
		}
		if !load.SleepUntil(ctx, time.Now().Add(2*time.Second)) {
			return q, fmt.Errorf("waiting for another part to register query %s: %w", id, err)
		}
	}
}
