package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/demo"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
)

// partFlags say which nodes a machine runs.
type partFlags struct {
	City         string           `required:"" type:"path" help:"The city file, the same on every machine."`
	Coordinators []string         `required:"" placeholder:"HOST" help:"The coordinators' hosts (one, or three to five), in the same order on every machine. A machine that is listed runs one. They are named coordinator-0 and so on at first, and then keep their names. NAME=HOST states a name."`
	Host         string           `help:"The name or address by which others reach this machine. By default its host name."`
	MachineID    string           `placeholder:"ID" help:"An id that no other machine has, and that is not copied with the disk. By default the firmware's UUID, or a network card's address."`
	Zone         string           `help:"This machine's zone. Copies are kept in different zones where that is possible."`
	Part         string           `placeholder:"I/N" help:"Run part I (from 0) of the city's stations, divided among N machines."`
	Stations     []city.StationID `placeholder:"ID" help:"Run these stations. In a data centre, give any ids that no other machine has. At the roadside, one that the city file lacks is a spare."`
	Mergers      int              `help:"Number of mergers to run here."`
	Gateways     int              `help:"Number of gateways to run here, from port 8410."`
}

type machineCommands struct {
	Start  machineCommand       `cmd:"" default:"withargs" help:"Start this machine's part of a cluster, and restart nodes that die."`
	Remove machineRemoveCommand `cmd:"" help:"Move a machine's work to the others, and then stop and forget its nodes."`
}

type machineCommand struct {
	partFlags
	Dir      string `default:"gridline-data" type:"path" help:"Folder for this machine's data. The same folder again resumes."`
	VolumeID string `placeholder:"ID" help:"The storage's own id of the volume that holds --dir, if only one machine at a time can write to it. A station then keeps its readings when the volume moves after a crash. A clone or a restored snapshot must get another id."`
	MQTT     bool   `help:"Give each station an MQTT port too. They are listed in cluster.json."`

	Secrets         string `type:"existingdir" placeholder:"DIR" help:"This machine's folder from \"gridline certs machine\". With --insecure-network it may hold just a file root-token, for tokens without TLS."`
	InsecureNetwork bool   `help:"Do without TLS, and without tokens too unless --secrets has one. Whoever can reach the nodes can then read and change everything."`

	NodeFlags map[string]string `mapsep:"none" placeholder:"ROLE=FLAGS" help:"Further flags for the nodes of a role, such as station='--uplink-mbit 50'."`
	storeFlag
	jsonFlag
}

func (*machineCommand) Help() string {
	return `It writes cluster.json in --dir once its nodes serve, and removes that file when it stops. It waits 15 s at most for a node that stays unhealthy,
if another of the same role is healthy. Beyond loopback, a machine with a merger or a gateway needs --history-store.
It exits with status 3 once other processes have taken its nodes' names, or if it is started after its removal. A removed node stays stopped until you delete NODE.removed in --dir.`
}

func (c *machineCommand) Run(ctx context.Context) error {
	if err := demo.CheckNotADemos(c.Dir); err != nil {
		return err
	}
	config, err := c.config()
	if err != nil {
		return err
	}
	if err := c.checkStore(config.Part); err != nil {
		return err
	}
	config.Dir, config.Part.VolumeID = c.Dir, c.VolumeID
	config.Tolerant = true
	config.APIPort = defaultAPIPort
	config.MQTT = c.MQTT
	config.HistoryStore = c.HistoryStore
	config.Secrets = trust.Secrets(c.Secrets)
	config.Insecure = c.InsecureNetwork
	config.Args = func(n cluster.Node) []string { return strings.Fields(c.NodeFlags[string(n.Role)]) }
	config.Waiting = func(node string, why error) { slog.Info("not ready yet", "node", node, "why", why) }
	running, err := cluster.Launch(config)
	if err != nil {
		return err
	}
	defer running.Stop()
	if len(running.Nodes()) == 0 {
		return fmt.Errorf("%s has nothing to run: give --part, --stations, --mergers or --gateways, or list it in --coordinators", config.Part.Host)
	}
	slog.Info("started", "nodes", len(running.Nodes()), "dir", running.Dir())
	supervising, stop := context.WithCancel(ctx)
	var announcing sync.WaitGroup
	announcing.Go(func() { c.announceServing(supervising, running) })
	running.Supervise(ctx, slog.Default())
	stop()
	announcing.Wait()
	if ctx.Err() == nil {
		return running.CheckMayRestart()
	}
	return nil
}

// checkStore refuses the default store beyond loopback. That folder would be the only copy of history, and other machines would each have their own.
func (c *machineCommand) checkStore(part *cluster.Part) error {
	lacks := func(nodes int, role view.Role) bool {
		return nodes > 0 && c.HistoryStore == "" && !strings.Contains(c.NodeFlags[string(role)], "--history-store")
	}
	remote := func(host string) bool { return host != "localhost" && !net.ParseIP(host).IsLoopback() }
	hosts := []string{part.Host}
	for i := range part.Coordinators {
		_, host := cluster.CoordinatorAt(part.Coordinators, i)
		hosts = append(hosts, host)
	}
	if !lacks(c.Mergers, view.Merger) && !lacks(c.Gateways, view.Gateway) || !slices.ContainsFunc(hosts, remote) {
		return nil
	}
	return fmt.Errorf("--history-store is needed: give all machines with a merger or a gateway the same bucket, or a folder that all have mounted. "+
		"To keep the only copy of history on this machine's disk, give --history-store %s", filepath.Join(c.Dir, "history"))
}

// announceServing has no deadline, because the other machines may be started much later.
func (c *machineCommand) announceServing(ctx context.Context, running *cluster.Cluster) {
	for ctx.Err() == nil {
		if running.AwaitServing(ctx) == nil {
			s := describeServing(running)
			c.say(s, "Serving. The nodes are listed in %s.", s.Manifest)
			return
		}
		time.Sleep(time.Second)
	}
}

func (c *partFlags) config() (cluster.Config, error) {
	place, err := city.Load(c.City)
	if err != nil {
		return cluster.Config{}, err
	}
	part := &cluster.Part{Host: c.Host, Zone: c.Zone, MachineID: c.MachineID, Coordinators: c.Coordinators, Stations: c.Stations}
	if part.Host == "" {
		if part.Host, err = os.Hostname(); err != nil {
			return cluster.Config{}, fmt.Errorf("--host is needed: %w", err)
		}
	}
	if c.Part != "" && place.InDataCentre() {
		return cluster.Config{}, errors.New("--part: this city file lists no stations, so give this machine's ids, such as --stations 0,1")
	}
	if c.Part != "" {
		var index, count int
		if _, err := fmt.Sscanf(c.Part, "%d/%d", &index, &count); err != nil || index < 0 || index >= count {
			return cluster.Config{}, errors.New("--part: want I/N with I from 0 to N-1, such as 3/40")
		}
		for _, s := range place.Part(index, count) {
			part.Stations = append(part.Stations, s.ID)
		}
	}
	config := cluster.Config{City: place, Part: part, Mergers: c.Mergers, Gateways: c.Gateways}
	if c.Gateways > 0 {
		config.Streets, err = streetsOf(c.City)
	}
	return config, err
}
