// Command gridline-station is "gridline station" without the other roles and tools. Their libraries cost
// each process some megabytes even if it never uses them, and a city has hundreds of stations.
//
// "gridline station" runs this program in its own place if it is in the same folder, so nobody needs to call it by name.
package main

import (
	"os"

	"github.com/alecthomas/kong"

	"github.com/gridline/gridline/cmd/internal/program"
	"github.com/gridline/gridline/cmd/internal/stationcmd"
)

func main() {
	args := os.Args[1:]
	if len(args) > 0 && args[0] == "station" { // gridline passes on its whole command line
		args = args[1:]
	}
	program.Run(&stationcmd.Command{}, args, kong.Description("Run one station."))
}
