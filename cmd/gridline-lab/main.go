// Command gridline-lab measures and tests Gridline: it is the benchmark and the fault injector.
// It is a program of its own so that the product contains none of this.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/gridline/gridline/cmd/internal/program"
)

// commands has a field for each command. Each is in the file of its name.
type commands struct {
	Bench  benchCommand  `cmd:"" help:"Measure latency and cost under a standard load, and check the answers."`
	Faults faultsCommand `cmd:"" help:"Inject faults into a cluster under load, and check that it keeps its guarantees."`
}

// errReported is a failure that a report has already explained. Nothing more is printed,
// so that a JSON report stays the last line even where both output streams go to one place.
var errReported = errors.New("see the report")

func main() {
	command := kong.Parse(&commands{},
		kong.Name("gridline-lab"),
		program.RefuseRepeats(),
		kong.Description("The benchmark and the fault injector of Gridline."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.BindTo(ctx, (*context.Context)(nil))
	err := command.Run()
	if errors.Is(err, errReported) {
		command.Exit(1)
	}
	command.FatalIfErrorf(err)
}
