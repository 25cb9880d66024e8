package main

import (
	"errors"
)

type faultsCommand struct {
	Faults   int      `default:"20" help:"How many faults to inject."`
	Seed     uint64   `help:"Seed of the traffic and the faults. By default a new one."`
	Only     []string `placeholder:"NAME" help:"Inject only these faults. A * stands for anything, as in 'kill-*' or '*-leader'."`
	List     bool     `help:"List the faults, and stop."`
	Together int      `default:"3" help:"The most faults that are injected at once."`
	Timed    bool     `help:"Inject faults one at a time, and check the latency guarantees too. The machine needs cores to spare."`
	Calm     bool     `help:"Hold the surges off while a district's links fail, so that the uplinks have room for the backlog."`
	JSON     bool     `help:"Print the report as one line of JSON, and the progress to standard error."`

	Stations     int  `group:"Changing the cluster" default:"9" help:"Number of stations."`
	Mergers      int  `group:"Changing the cluster" default:"2" help:"Number of mergers. Each pair has a territory."`
	Coordinators int  `group:"Changing the cluster" default:"3" enum:"3,5" help:"Number of coordinators."`
	Rate         int  `group:"Changing the cluster" default:"1800" help:"Readings a second. A surge multiplies those of three stations by 50."`
	TLS          bool `name:"tls" group:"Changing the cluster" help:"Use TLS between nodes and with clients."`
	Archive      bool `group:"Changing the cluster" help:"Turn the archive of readings on, and check its answers too."`
	LateS        int  `group:"Changing the cluster" placeholder:"S" help:"The city's late_s. Some readings then come late, and the faults of a district's links last for that less 45 s, and may lose no reading."`
	nodeBinaryFlag
	Dir  string `group:"Changing the cluster" type:"existingdir" help:"Where to make the folder for the nodes' logs. By default among temporary files."`
	Keep bool   `group:"Changing the cluster" help:"Keep the logs even if no promise is broken."`
}

func (*faultsCommand) Help() string {
	return "Starts a cluster of its own, puts it under load, and kills, pauses and cuts off its nodes, cuts their power, and damages " +
		"their disks and clocks. All that clients send and get is recorded, and checked against each promise in docs/guarantees.md. " +
		"It needs Linux with user namespaces, /dev/fuse and /dev/net/tun, and touches nothing outside its own namespaces."
}

func (c *faultsCommand) Validate() error {
	switch {
	case c.Faults < 0 || c.Together < 1 || c.Together > 5:
		return errors.New("--faults cannot be negative, and --together is from 1 to 5")
	case c.Stations < 5 || c.Mergers < 2:
		return errors.New("at least 5 --stations and 2 --mergers are needed, so that some can be lost")
	case c.LateS != 0 && c.LateS < 60:
		return errors.New("--late-s: must be at least 60")
	case c.Rate < 100*c.Stations:
		return errors.New("--rate must be at least 100 for each station")
	}
	return nil
}
