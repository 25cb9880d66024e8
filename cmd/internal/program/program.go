// Package program parses a command line and runs its command.
package program

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/gridline/gridline/internal/platform/node"
)

// Run gives the chosen command a context that SIGINT and SIGTERM end. If the command fails, it exits.
func Run(commands any, args []string, options ...kong.Option) {
	options = append([]kong.Option{
		kong.Name("gridline"),
		kong.WithHyphenPrefixedParameters(true), // a longitude may be negative
		RefuseRepeats(),
	}, options...)
	unsetEmptyVariables()
	parser := kong.Must(commands, options...)
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)

	// Not before parsing: a station may then run another program, which would lose a signal that had been caught.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.BindTo(ctx, (*context.Context)(nil))
	err = command.Run()
	if errors.Is(err, node.ErrSuperseded) {
		command.Errorf("%s", err)
		command.Exit(node.ExitSuperseded)
	}
	command.FatalIfErrorf(err)
}

// unsetEmptyVariables is for Compose files and units, which leave a setting out by making it empty.
// Kong would take that for a value, and an empty path for the present folder.
func unsetEmptyVariables() {
	for _, entry := range os.Environ() {
		if name, value, _ := strings.Cut(entry, "="); value == "" && strings.HasPrefix(name, "GRIDLINE_") {
			_ = os.Unsetenv(name)
		}
	}
}
