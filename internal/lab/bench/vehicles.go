package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/fleet"
)

// connectFleet has the readings go by the profile's way, if it has one.
func (p *Runner) connectFleet(ctx context.Context) (err error) {
	c := fleet.Config{Way: p.Profile.Way, Vehicles: p.Profile.Vehicles, AtOne: p.Profile.AtOne, Token: p.Cluster.Token, TLS: p.Cluster.TLS}
	if c.Way == "" && c.Vehicles <= 0 {
		return nil
	}
	if p.Profile.Streets > 0 || p.Target.City.LateS > 0 {
		return errors.New("--way and --vehicles send no headings or classes, and learn no ages: use them without streets and late_s")
	}
	for _, url := range p.Target.URLs {
		i := slices.IndexFunc(p.Nodes, func(n cluster.Node) bool { return n.HTTP == url })
		if i < 0 {
			return errors.New("--way and --vehicles need all stations to be on this machine")
		}
		c.Stations = append(c.Stations, p.Nodes[i])
	}
	began := time.Now()
	if p.fleet, err = fleet.Connect(ctx, c); err == nil {
		p.sender.SendFirstBy(p.fleet.Submit)
		fmt.Fprintf(p.Progress, "The senders have connected after %.1f s.\n", time.Since(began).Seconds())
	}
	return err
}
