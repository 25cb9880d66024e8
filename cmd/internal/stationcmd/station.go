// Package stationcmd is the command that runs one station, in the programs gridline and gridline-station.
package stationcmd

import (
	"context"
	"math/rand/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/station"
	"github.com/gridline/gridline/internal/station/ingest"
)

// A Command is a station's flags.
type Command struct {
	process.Options `embed:""`
	ID              city.StationID `required:"" help:"The station's id in the city file, or a new one for a station that only helps others."`
	MQTT            string         `placeholder:"HOST:PORT" help:"Address on which to take readings over MQTT as well."`
}

// Run runs the station until ctx ends.
func (c *Command) Run(ctx context.Context) error {
	p, err := process.Open(c.Options, view.Node{Name: c.ID.Name(), Role: view.Station, Station: c.ID, Restored: isRestored(c.Dir)})
	if err == nil && p.Self.Restored {
		err = keepUntold(c.Dir)
	}
	if err != nil {
		return err
	}
	memory, err := p.FitMemory(process.LeastStationMB)
	if err != nil {
		return err
	}
	folder, err := disk.OS(c.Dir)
	if err != nil {
		return err
	}
	var senders *ingest.Server
	logic, err := station.Open(station.Config{
		ID: c.ID, Env: p, Disk: folder, Run: p.Self.Run, Secret: rand.Uint64(), Machine: p.MachineID, FateOf: p.FateOf, Log: p.Log, Metrics: p.Metrics,
		Collect: func(now node.Now) { senders.Collect(now) }, Nap: p.Nap, HeartbeatNow: p.HeartbeatNow,
		Usage: p.Usage, CPUTime: process.CPUTime, IdleTime: process.IdleClock(), Weigh: process.Weigher(),
		IndexMemory: min(memory/4, station.MostIndexMemory),
	})
	if err != nil {
		return err
	}
	senders = ingest.New(p.Do, logic)
	senders.Log, senders.Writers = p.Log, logic.Writers
	senders.FitMemory(memory)
	senders.Mount(p.Mux)
	senders.MountSources(p.Mux, logic.RenewLease)
	if c.MQTT != "" {
		listener, err := p.ListenForClients("--mqtt", c.MQTT)
		if err != nil {
			return err
		}
		go senders.ServeMQTT(ctx, listener, p.Mux.Keyring())
	}
	p.Ready(logic.Healthy)
	if p.Self.Restored {
		return p.Serve(ctx, removingUntold(logic, c.Dir))
	}
	return p.Serve(ctx, logic)
}
