package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/view"
)

// usualAPIPort is the first gateway's port when it is free.
const usualAPIPort = 8410

type upCommand struct {
	City         string `required:"" type:"path" help:"The city file: its box, its stations and any settings."`
	Dir          string `default:"gridline-data" type:"path" help:"Folder for all the nodes' data. The same folder again resumes."`
	Coordinators int    `default:"3" help:"Number of coordinators."`
	Mergers      int    `default:"2" help:"Number of mergers. Each pair has a territory."`
	Gateways     int    `default:"2" help:"Number of gateways."`
	MQTT         bool   `help:"Give each station an MQTT port too. They are listed in cluster.json."`

	WebhookAllow []string `placeholder:"URL" help:"Prefixes of the URLs to which alerts may be posted. By default none."`
}

func (c *upCommand) Run(ctx context.Context) error {
	if min(c.Coordinators, c.Mergers, c.Gateways) < 1 {
		return fmt.Errorf("--coordinators, --mergers and --gateways must each be at least 1")
	}
	place, err := city.Load(c.City)
	if err != nil {
		return err
	}
	running, err := startCluster(ctx, cluster.Config{
		City: place, Dir: c.Dir, APIPort: usualAPIPort, MQTT: c.MQTT,
		Coordinators: c.Coordinators, Mergers: c.Mergers, Gateways: c.Gateways, Args: c.nodeFlags,
	})
	if err != nil {
		return err
	}
	defer running.Stop()
	fmt.Println("Press Ctrl-C to stop.")
	<-ctx.Done()
	return nil
}

func (c *upCommand) nodeFlags(n cluster.Node) []string {
	if n.Role != view.Gateway || len(c.WebhookAllow) == 0 {
		return nil
	}
	return []string{"--webhook-allow", strings.Join(c.WebhookAllow, ",")}
}

// startCluster starts a cluster, and tells the person who is waiting for it.
func startCluster(ctx context.Context, config cluster.Config) (*cluster.Cluster, error) {
	fmt.Printf("Starting %d stations over %d cells in %s ...\n", len(config.City.Stations), config.City.Grid.Cells(), config.Dir)
	began := time.Now()
	running, err := cluster.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	fmt.Printf("Serving after %.1f s.\n  API:   %s\n  Nodes: %s\n", time.Since(began).Seconds(),
		strings.Join(running.Manifest().API, "  "), filepath.Join(running.Dir(), cluster.ManifestFile))
	return running, nil
}
