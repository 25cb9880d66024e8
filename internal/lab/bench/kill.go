package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// KillOutage is how long a node of Options.Kill stays away.
const KillOutage = 10 * time.Second

// A Recovery is how soon after a node was killed a new query was acknowledged, and had a complete answer.
type Recovery struct {
	Killed   string         `json:"killed"`
	Changed  latency.Millis `json:"changed_ms"`
	Answered latency.Millis `json:"answered_ms"`
}

func (r Recovery) print(w io.Writer) {
	fmt.Fprintf(w, "Killed:    %s; a new query was acknowledged after %v, and answered after %v\n", r.Killed, r.Changed, r.Answered)
}

// killOne kills the busiest station, the leading coordinator or the first node of another role, and later starts it again.
func killOne(ctx context.Context, running *cluster.Cluster, runner *Runner, role view.Role, second reading.Second) (r Recovery) {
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
	if role == view.Coordinator && load.SleepUntil(ctx, at.Add(-time.Second)) {
		if status, err := runner.queryLoad.client(0).Status(ctx); err == nil && status.Leader != "" {
			name = status.Leader
		} else {
			return Recovery{"no coordinator, since none led", latency.Endless, latency.Endless}
		}
	}
	load.SleepUntil(ctx, at)
	killed := time.Now()
	running.Kill(name)
	var probing sync.WaitGroup
	probing.Go(func() { r = probeChange(ctx, runner, name, killed) })
	if load.SleepUntil(ctx, at.Add(KillOutage)) {
		running.Restart(name) // a node that is not running at the end makes the run void
	}
	probing.Wait()
	return r
}

// probeChange registers a query, waits for its answer, and deletes it.
func probeChange(ctx context.Context, runner *Runner, name string, killed time.Time) Recovery {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	r := Recovery{name, latency.Endless, latency.Endless}
	c, id := runner.queryLoad.client(0), "after-"+name
	var ack api.Registered
	if retry(ctx, func() (err error) {
		ack, err = c.PutQuery(ctx, id, runner.model.Query(0, traffic.Mix{Cells: 1, Window: 1, Refresh: 1}).Request())
		return err
	}) != nil {
		return r
	}
	defer c.DeleteQuery(ctx, id)
	r.Changed = latency.Millis(time.Since(killed).Milliseconds())
	answers, err := c.Watch(ctx, client.WatchOptions{Queries: []string{id}, AfterMS: ack.FirstEndMS - 1})
	for a := (api.Answer{}); err == nil; a, err = answers.Next() {
		if a.Status == api.OK || a.Status == api.Empty {
			r.Answered = latency.Millis(time.Since(killed).Milliseconds())
			break
		}
	}
	return r
}
