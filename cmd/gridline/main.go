// Command gridline is every node of a Gridline cluster, and the tools for the people who use one.
package main

import (
	"os"

	"github.com/alecthomas/kong"

	"github.com/gridline/gridline/cmd/internal/program"
	"github.com/gridline/gridline/cmd/internal/stationcmd"
)

// commands has a field for each command. Each is in the file of its name.
type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	// Running a cluster.
	Demo    demoCommand     `cmd:"" group:"Running a cluster" help:"Start a small town with traffic, queries and a live map."`
	Init    initCommand     `cmd:"" group:"Running a cluster" help:"Make a city file and its streets from an OpenStreetMap extract."`
	Up      upCommand       `cmd:"" group:"Running a cluster" help:"Start a whole cluster on this machine, each node a process."`
	Found   foundCommand    `cmd:"" group:"Running a cluster" help:"Say that a new cluster is the city's first, so that the time before it is empty."`
	Machine machineCommands `cmd:"" group:"Running a cluster" help:"Start this machine's part of a cluster, and restart nodes that die; or remove a machine."`

	// Using a cluster.
	Query       queryCommand       `cmd:"" group:"Using a cluster" help:"Add, list, show, change and remove standing queries, or ask once."`
	Network     networkCommand     `cmd:"" group:"Using a cluster" help:"Put, list, save and remove road networks."`
	Apply       applyCommand       `cmd:"" group:"Using a cluster" help:"Make the queries and alert rules agree with a folder of files."`
	Dump        dumpCommand        `cmd:"" group:"Using a cluster" help:"Write the queries and alert rules as a folder for apply."`
	Watch       watchCommand       `cmd:"" group:"Using a cluster" help:"Print answers as they come."`
	Worst       worstCommand       `cmd:"" group:"Using a cluster" help:"Rank the worst jams, now or in a period."`
	Travel      travelCommand      `cmd:"" group:"Using a cluster" help:"Estimate a route's travel time now, or how it has varied."`
	Bottlenecks bottlenecksCommand `cmd:"" group:"Using a cluster" help:"Rank the bottlenecks of a road network, now or in a period."`
	History     historyCommand     `cmd:"" group:"Using a cluster" help:"Print, save, compare, import and remove the history of queries."`
	Alert       alertCommand       `cmd:"" group:"Using a cluster" help:"Add, list and remove alert rules."`
	Export      exportCommand      `cmd:"" group:"Using a cluster" help:"Record answers in a CSV or Parquet file."`
	Status      statusCommand      `cmd:"" group:"Using a cluster" help:"Show the nodes, their load and their lag."`
	Plan        planCommand        `cmd:"" group:"Using a cluster" help:"Show the cells that are split and the forms of delivery, and why."`

	// Administering a cluster.
	Token        tokenCommand        `cmd:"" group:"Administering a cluster" help:"Make, list and revoke tokens."`
	Audit        auditCommand        `cmd:"" group:"Administering a cluster" help:"List who changed what."`
	Certs        certsCommand        `cmd:"" group:"Administering a cluster" help:"Make the certificates and the root token of a cluster on several machines."`
	Late         lateCommand         `cmd:"" group:"Administering a cluster" help:"Say how late readings may be, or allow later ones."`
	Graces       gracesCommand       `cmd:"" hidden:"" help:"The same as late, with lengths from a second's end."`
	TimeZone     timeZoneCommand     `cmd:"" group:"Administering a cluster" help:"Show the city's time zone, or set it."`
	Upgrade      upgradeCommand      `cmd:"" group:"Administering a cluster" help:"Show how far an upgrade has got, or finalize it."`
	Drain        drainCommand        `cmd:"" group:"Administering a cluster" help:"Move a node's work to others, so that it can be stopped."`
	Forget       forgetCommand       `cmd:"" group:"Administering a cluster" help:"Remove a node that is drained and stopped, or a source that has ended."`
	Coordinators coordinatorsCommand `cmd:"" group:"Administering a cluster" help:"List the coordinators, or add, move and remove some."`
	Ban          banCommand          `cmd:"" group:"Administering a cluster" help:"Refuse a station that may have been stolen."`
	Mask         maskCommand         `cmd:"" group:"Administering a cluster" help:"Make some seconds of groups incomplete, or undo that."`
	Backup       backupCommand       `cmd:"" group:"Administering a cluster" help:"Save the queries and alert rules in a file."`
	Restore      restoreCommand      `cmd:"" group:"Administering a cluster" help:"Register the queries and alert rules of a backup."`
	GTFS         gtfsCommand         `cmd:"" name:"gtfs" group:"Using a cluster" help:"Poll a GTFS-realtime feed of vehicle positions, and send them as readings."`
	Kafka        kafkaCommand        `cmd:"" group:"Using a cluster" help:"Send the readings in Kafka topics: JSON, or J2735 safety messages from an ODE."`

	// Testing.
	Load loadCommand `cmd:"" group:"Testing" help:"Send made-up vehicles, or replay a file, to a running cluster."`

	// Single nodes.
	Merger      mergerCommand      `cmd:"" group:"Single nodes" help:"Run one merger, which answers the queries of a territory."`
	Station     stationcmd.Command `cmd:"" group:"Single nodes" help:"Run one station."`
	Coordinator coordinatorCommand `cmd:"" group:"Single nodes" help:"Run one coordinator."`
	Gateway     gatewayCommand     `cmd:"" group:"Single nodes" help:"Run a gateway, which serves the API and streams answers."`
}

func main() {
	program.Run(&commands{}, protectLongitudes(os.Args[1:]), parserOptions()...)
}

func parserOptions() []kong.Option {
	return []kong.Option{
		kong.Description("Standing percentile queries over live vehicle speeds, with guaranteed bounds."),
		kong.Vars{"version": describeVersion()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	}
}
