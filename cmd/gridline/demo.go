package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/demo"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/streets"
)

type demoCommand struct {
	Dir string `default:"gridline-data" type:"path" help:"Folder for the demo's data, which is deleted at the end. If it is taken, one beside it is used."`
	jsonFlag
}

func (c *demoCommand) Run(ctx context.Context) error {
	town, err := demo.NewTown(ctx)
	if err != nil {
		return err
	}
	folder, err := demo.ClaimFolder(c.Dir)
	if err != nil {
		return err
	}
	defer folder.Remove()
	streetsFile := filepath.Join(folder.Path, "streets.geojson")
	if err := streets.Save(streetsFile, town.Streets); err != nil {
		return err
	}
	socket, err := listenPrivately()
	if err != nil {
		return err
	}
	defer os.RemoveAll(filepath.Dir(socket.Addr().String()))

	running, err := startCluster(ctx, cluster.Config{
		City: town.City, Streets: streetsFile, Dir: folder.Path, APIPort: defaultAPIPort, MQTT: true,
		Args: func(n cluster.Node) []string {
			return map[view.Role][]string{
				view.Station: {"--uplink-mbit", fmt.Sprint(demo.UplinkMbit)},
				view.Merger:  {"--history-mb", "100"},
				view.Gateway: {"--demo-controls", socket.Addr().String()},
			}[n.Role]
		},
	})
	if err != nil {
		return unlessInterrupted(ctx, err)
	}
	defer running.Stop()
	stadium := &load.Stadium{}
	controls := &http.Server{Handler: demo.Controls(town, stadium, running, running.Manifest().API...)}
	go controls.Serve(socket)
	defer controls.Close()
	return unlessInterrupted(ctx, c.drive(ctx, town, stadium, running))
}

// listenPrivately makes a socket that only this user can open. It is not in the demo's folder, since a socket's path must be short.
func listenPrivately() (net.Listener, error) {
	dir, err := os.MkdirTemp("", "gridline-demo")
	if err != nil {
		return nil, err
	}
	return net.Listen("unix", filepath.Join(dir, "controls"))
}

func unlessInterrupted(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// drive registers the town's queries, and sends its traffic until ctx ends.
func (c *demoCommand) drive(ctx context.Context, town demo.Town, stadium *load.Stadium, running *cluster.Cluster) error {
	options, err := (&flags.Cluster{Dir: running.Dir()}).Options()
	if err != nil {
		return err
	}
	apiClient, err := client.New(options)
	if err != nil {
		return err
	}
	defer apiClient.Close()
	if err := town.Ask(ctx, apiClient); err != nil {
		return err
	}
	sender, err := load.Dial(ctx, options)
	if err != nil {
		return err
	}
	defer sender.Close()
	if err := c.welcome(running); err != nil {
		return err
	}
	var importing sync.WaitGroup
	defer importing.Wait()
	importing.Go(func() {
		hasBins := func() { fmt.Fprintf(os.Stderr, historyNote, demo.HistoryDays, demo.CalmedStreet) }
		hasArchive := func() { fmt.Fprintln(os.Stderr, archiveNote) }
		if err := unlessInterrupted(ctx, town.MakeUpHistory(ctx, apiClient, hasBins, hasArchive)); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	})
	context.AfterFunc(ctx, sender.Close) // nobody needs the last acks
	sender.Run(ctx, load.Load{Source: town.Traffic(stadium), First: soon() - 1, End: load.Forever})
	return nil
}

const demoBanner = `
%d made-up cars and some buses are driving through central Helsinki. The buses report up to 20 s late.
Days and hours are those of %[7]s. Open the live map:

    %[2]s

There you can draw an area, empty the stadium, or kill a station. Or, in another terminal in this folder:

    %[3]s watch downtown%[4]s
    %[3]s query list --search unioninkatu%[4]s
    %[3]s travel %[8]q %[9]q%[4]s
    %[3]s bottlenecks%[4]s
    %[3]s status%[4]s
    curl -H "Authorization: Bearer %[6]s" %[5]s/v1/queries/downtown/latest

docs/tutorial.md goes on from here. Ctrl-C stops the demo and deletes its data.`

const historyNote = `
The last %d days now have history. It is made up, and is marked as imported. In it, %s became slower a week ago.
`

const archiveNote = "The archive now has a made-up sample of those days, so a place that you draw from now on gets its past."

func (c *demoCommand) welcome(running *cluster.Cluster) error {
	serving := describeServing(running)
	where := ""
	if defaultDir, _ := filepath.Abs("gridline-data"); running.Dir() != defaultDir {
		where = " --dir " + running.Dir()
	}
	token := running.Manifest().Token // which ends with the demo, so it may be printed anywhere
	serving.Page = serving.API[0] + "/#token=" + token
	return c.say(serving, demoBanner, demo.Cars, serving.Page, invocation(), where, serving.API[0], token, demo.TimeZone, demo.Trip[0], demo.Trip[1])
}

// invocation is what to type in order to run this program.
func invocation() string {
	if slices.ContainsFunc(strings.Split(os.Args[0], string(filepath.Separator)), func(dir string) bool { return strings.HasPrefix(dir, "go-build") }) {
		return "go run ./cmd/gridline"
	}
	return os.Args[0]
}
