package bench

import (
	"context"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// KillOutage is how long a node of Options.Kill stays away.
const KillOutage = 10 * time.Second

// killOne kills the busiest station, or the first node of another role, and later starts it again.
func killOne(ctx context.Context, running *cluster.Cluster, runner *Runner, role view.Role, second reading.Second) {
	name := firstOf(running, role)
	if role == view.Station {
		busiest := 0
		for station := range runner.Profile.Stations {
			if runner.model.Rate(station) > runner.model.Rate(busiest) {
				busiest = station
			}
		}
		name = city.StationID(busiest).Name()
	}
	at := time.UnixMilli(second.Millis() + int64(runner.Profile.Seed%1000))
	load.SleepUntil(ctx, at)
	running.Kill(name)
	if load.SleepUntil(ctx, at.Add(KillOutage)) {
		running.Restart(name) // a node that is not running at the end makes the run void
	}
}
