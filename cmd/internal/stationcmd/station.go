// Package stationcmd is the command that runs one station, in the programs gridline and gridline-station.
package stationcmd

import (
	"context"
	"math/rand/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/station"
	"github.com/gridline/gridline/internal/station/ingest"
	"github.com/gridline/gridline/internal/station/paired"
)

// A Command is a station's flags.
type Command struct {
	process.Options `embed:""`
	ID              city.StationID `required:"" help:"The station's id in the city file, or a new one for a station that only helps others."`
	MQTT            string         `placeholder:"HOST:PORT" help:"Address on which to take readings over MQTT as well."`
}

// Run runs the station until ctx ends.
func (c *Command) Run(ctx context.Context) error {
	p, err := process.Open(c.Options, view.Node{Name: c.ID.Name(), Role: view.Station, Station: c.ID})
	if err != nil {
		return err
	}
	p.FitMemory()
	folder, err := disk.OS(c.Dir)
	if err != nil {
		return err
	}
	either := &either{replication: replicationOf(c.Dir), dir: c.Dir, fail: p.Fail}
	senders := ingest.New(p.Do, either)
	senders.Log = p.Log
	senders.Mount(p.Mux)
	either.open = func(replication string) (logic, error) {
		if replication == city.Pair {
			return paired.Open(paired.Config{
				ID: c.ID, Env: p, Disk: folder, Run: p.Self.Run, Secret: rand.Uint64(), Machine: p.MachineID, Log: p.Log, Metrics: p.Metrics,
				Collect: senders.Collect, HeartbeatNow: p.HeartbeatNow, Usage: p.Usage, CPUTime: process.CPUTime, IdleTime: process.IdleClock(),
			})
		}
		return station.Open(station.Config{
			ID: c.ID, Collect: senders.Collect, Env: p, Disk: folder, Run: rand.Uint64(), Secret: rand.Uint64(), Log: p.Log, Metrics: p.Metrics,
			Usage: p.Usage, CPUTime: process.CPUTime, IdleTime: process.IdleClock(), HeartbeatNow: p.HeartbeatNow, Leased: p.Leased, LeaseAge: p.LeaseAge,
			HomeTime: p.HomeTime, Site: p.Self.Site, ReplacedSite: p.ReplacedSite, Notary: p.Notary(),
		})
	}
	if either.replication != "" {
		if err := either.choose(either.replication); err != nil {
			return err
		}
	}
	if c.MQTT != "" {
		listener, err := p.ListenForClients("--mqtt", c.MQTT)
		if err != nil {
			return err
		}
		go senders.ServeMQTT(ctx, listener, p.Mux.Keyring())
	}
	p.Ready(either.Healthy)
	return p.Serve(ctx, either)
}
