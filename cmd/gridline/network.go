package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/streets"
)

type networkCommand struct {
	Put  networkPutCommand    `cmd:"" help:"Make a road network, or give it a new map."`
	List networkListCommand   `cmd:"" aliases:"ls" help:"List the networks."`
	Save networkSaveCommand   `cmd:"" help:"Write a network's streets to a file."`
	Rm   networkRemoveCommand `cmd:"" help:"Delete networks that no query is on."`
}

// mapFlags are what a network needs to know besides its streets.
type mapFlags struct {
	Accuracy float64 `placeholder:"METRES" help:"The standard deviation of the readings' positions, from 1 to 50. By default the network's own, or 8."`
	LeftHand *bool   `negatable:"" help:"Whether traffic keeps left. By default as the network has it, or as in the city's time zone."`
}

// put gives a network some streets. What the flags leave out stays as it is.
func (f mapFlags) put(ctx context.Context, apiClient *client.Client, name string, roads api.Streets) (n api.Network, err error) {
	n, err = apiClient.Network(ctx, name)
	if client.StatusOf(err) == http.StatusNotFound {
		var zone string
		zone, err = apiClient.TimeZone(ctx)
		n.LeftHand = streets.KeepsLeft(zone)
	}
	if err != nil {
		return n, err
	}
	defer showWaiting("Checking the map")()
	return apiClient.PutNetwork(ctx, name, api.NetworkMap{Streets: roads, AccuracyM: cmp.Or(f.Accuracy, n.AccuracyM), LeftHand: *cmp.Or(f.LeftHand, &n.LeftHand)})
}

var errNoStreets = errors.New(`this cluster has no streets: "gridline init" makes them, and "gridline up" looks for them beside the city file`)

type networkPutCommand struct {
	Name    string `arg:"" help:"The network's name, such as city."`
	Streets string `type:"existingfile" placeholder:"FILE" help:"The streets, as \"gridline init\" writes them. By default the network's own, or for a new network those that the cluster was started with."`
	mapFlags
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (*networkPutCommand) Help() string {
	return `The queries on a network take up its new map without missing a window, and keep their history. Examples:

  gridline network put city
  gridline network put city --streets newer.streets.geojson --accuracy 5
  gridline query add roads --network city --window 5m --refresh 10s --weight distance`
}

func (c *networkPutCommand) Run(ctx context.Context, apiClient *client.Client) error {
	err := c.chooseZone(ctx, apiClient)
	var roads api.Streets
	if err == nil && c.Streets != "" {
		roads, err = streets.ReadFile(c.Streets)
	} else if err == nil {
		roads, err = presentStreets(ctx, apiClient, c.Name)
	}
	if err != nil || len(roads.Features) == 0 {
		return cmp.Or(err, errNoStreets)
	}
	n, err := c.put(ctx, apiClient, c.Name, roads)
	if err != nil {
		return err
	}
	return c.say(n, "Network %s has %s, in version %s. Traffic keeps %s, and positions are taken to be %g m off.\nEarlier queries use it for the windows that start from %s on.%s",
		n.Name, counted(n.Segments, "segment", "segments"), n.Version, sideOf(n), n.AccuracyM, timeOfDay(n.SinceMS), wordsOfLost(n.Lost))
}

// presentStreets returns a network's streets, or the cluster's if there is no such network.
func presentStreets(ctx context.Context, apiClient *client.Client, name string) (api.Streets, error) {
	m, err := apiClient.NetworkMap(ctx, name)
	if client.StatusOf(err) == http.StatusNotFound {
		return apiClient.Streets(ctx, client.Search{})
	}
	return m.Streets, err
}

func wordsOfLost(lost *api.Lost) string {
	if lost == nil {
		return ""
	}
	const mostShown = 10
	return fmt.Sprintf("\nThe map lacks %s that rules name, such as %q. These rules raise GridlineNoData until you give them the new ids: %q",
		counted(len(lost.Segments), "segment", "segments"), lost.Segments[:min(len(lost.Segments), mostShown)], lost.Rules)
}

func sideOf(n api.Network) string {
	if n.LeftHand {
		return "left"
	}
	return "right"
}

type networkListCommand struct {
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *networkListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	networks, err := apiClient.Networks(ctx)
	if err != nil {
		return err
	}
	list := api.Networks{Networks: networks}
	if len(networks) == 0 {
		return c.say(list, "There are no networks. To make one of the city's streets: gridline network put city")
	}
	return c.print(list, func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "NAME\tSEGMENTS\tACCURACY\tTRAFFIC KEEPS\tVERSION\tSINCE")
		for _, n := range networks {
			fmt.Fprintf(w, "%s\t%d\t%g m\t%s\t%s\t%s\n", n.Name, n.Segments, n.AccuracyM, sideOf(n), n.Version, localTime(n.SinceMS).Format(time.DateTime))
		}
	})
}

type networkSaveCommand struct {
	Name string `arg:"" help:"The network's name."`
	Out  string `short:"o" required:"" type:"path" placeholder:"FILE" help:"The GeoJSON file to write. It must not exist."`
	jsonFlag
	flags.Cluster
}

func (c *networkSaveCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if _, err := os.Lstat(c.Out); err == nil {
		return fmt.Errorf("--out: %s exists already; remove it, or choose another name", c.Out)
	}
	m, err := apiClient.NetworkMap(ctx, c.Name)
	if err == nil {
		err = streets.Save(c.Out, m.Streets)
	}
	if err != nil {
		return err
	}
	return c.say(map[string]any{"file": c.Out, "streets": m.Streets.Total}, "Wrote %s to %s.", counted(m.Streets.Total, "street", "streets"), c.Out)
}

type networkRemoveCommand struct {
	Names []string `arg:"" name:"name" help:"The networks' names."`
	jsonFlag
	flags.Cluster
}

func (c *networkRemoveCommand) Run(ctx context.Context, apiClient *client.Client) error {
	return c.deleteEach(ctx, c.Names, apiClient.DeleteNetwork)
}
