package main

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/station"
	"github.com/gridline/gridline/internal/station/ingest"
)

type stationCommand struct {
	process.Options `embed:""`
	ID              city.StationID `required:"" help:"The station's id in the city file, or a new one for a station that only helps others."`
	MQTT            string         `placeholder:"HOST:PORT" help:"Address on which to take readings over MQTT as well."`
}

func (c *stationCommand) Run(ctx context.Context) error {
	p, err := process.Open(c.Options, view.Node{Name: c.ID.Name(), Role: view.Station, Station: c.ID})
	if err != nil {
		return err
	}
	folder, err := disk.OS(c.Dir)
	if err != nil {
		return err
	}
	logic, err := station.Open(station.Config{ID: c.ID, Env: p, Disk: folder, Run: rand.Uint64(), Log: p.Log, Metrics: p.Metrics, Usage: p.Usage, HeartbeatNow: p.HeartbeatNow})
	if err != nil {
		return err
	}
	senders := ingest.New(p.Do, logic)
	senders.Mount(p.Mux)
	logic.Collect = senders.Collect
	senders.Backpressure = logic.Backpressure
	if c.MQTT != "" {
		listener, err := p.ListenForClients("--mqtt", c.MQTT)
		if err != nil {
			return err
		}
		go senders.ServeMQTT(ctx, listener, p.Mux.Keyring())
	}
	p.Ready(logic.Healthy)
	return p.Serve(ctx, logic)
}

// AfterApply, which the parser calls, sets up Go's runtime, unless the environment already has.
func (*stationCommand) AfterApply() error {
	process.CoarsenTimers()
	// The logic runs on one thread, and idle ones would only spin looking for work.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	// The heap is mostly a minute of readings, with no pointers in it, so collecting it often is cheap.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(40)
	}
	return nil
}
