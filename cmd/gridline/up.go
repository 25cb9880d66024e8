package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/demo"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/founding"
	"github.com/gridline/gridline/internal/streets"
)

// defaultAPIPort is the first gateway's port when it is free.
const defaultAPIPort = 8410

type upCommand struct {
	City         string `required:"" type:"path" help:"The city file: its box, its stations and any settings. Streets are taken from NAME.streets.geojson beside it, if that exists."`
	Dir          string `default:"gridline-data" type:"path" help:"Folder for all the nodes' data. The same folder again resumes."`
	Coordinators int    `default:"3" enum:"1,3,5" help:"Number of coordinators: 1, 3 or 5."`
	Stations     int    `help:"Number of stations, if the city file has shards in their place. By default 3."`
	Mergers      int    `default:"2" help:"Number of mergers. Each pair has a territory."`
	Gateways     int    `default:"2" help:"Number of gateways."`
	MQTT         bool   `help:"Give each station an MQTT port too. The first few are printed, and all are in cluster.json."`
	TLS          bool   `help:"Use TLS on every connection, with a certificate authority of the cluster's own. The folder then always uses TLS."`
	Replaces     bool   `help:"The city has had a cluster before, whose folder is lost. Windows that reach back before this one are then incomplete, and not empty."`

	WebhookAllow []string `placeholder:"URL" help:"Prefixes of the URLs to which alerts may be posted. By default none."`
	storeFlag
	signInFlag
	jsonFlag
}

func (c *upCommand) Run(ctx context.Context) error {
	if min(c.Mergers, c.Gateways) < 1 {
		return fmt.Errorf("--mergers and --gateways must each be at least 1")
	}
	if err := demo.CheckNotADemos(c.Dir); err != nil {
		return err
	}
	place, err := city.Load(c.City)
	if err != nil {
		return err
	}
	if c.Stations != 0 && (!place.InDataCentre() || c.Stations < city.GroupSize) {
		return fmt.Errorf("--stations: want at least %d, and a city file that has shards in place of stations", city.GroupSize)
	}
	streetsFile, err := streetsOf(c.City)
	if err != nil {
		return err
	}
	if _, err := c.provider(); err != nil {
		return err
	}
	running, err := startCluster(ctx, cluster.Config{
		City: place, Streets: streetsFile, Dir: c.Dir, APIPort: defaultAPIPort, MQTT: c.MQTT, Security: cluster.Security{TLS: c.TLS},
		Coordinators: c.Coordinators, Stations: c.Stations, Mergers: c.Mergers, Gateways: c.Gateways, HistoryStore: c.HistoryStore, Args: c.nodeFlags, Tolerant: true,
		MayReplace: func(used bool) bool { return !c.claimCity(used) || c.mayReplace(ctx) },
	})
	if err != nil {
		return err
	}
	defer running.Stop()
	s := describeServing(running)
	addresses := fmt.Sprintf("  Page:  %s\n  API:   %s\n", s.Page, strings.Join(s.API, "  "))
	if len(s.MQTT) > 0 {
		addresses += fmt.Sprintf("  MQTT:  %s\n", strings.Join(s.MQTT[:min(3, len(s.MQTT))], "  "))
	}
	if err := c.say(s, "%s  Nodes: %s, which also has the root token\nPress Ctrl-C to stop.", addresses, s.Manifest); err != nil {
		return err
	}
	return reportTrouble(ctx, running, os.Stderr)
}

// claimCity reports whether this is the first cluster to start from the city file.
func (c *upCommand) claimCity(folderUsed bool) bool {
	first := founding.ClaimCity(c.City)
	if !first && !folderUsed {
		fmt.Fprintf(os.Stderr, "The city may have had another cluster, since %s exists or cannot be made. Windows that reach back before this one are incomplete.\n"+
			"If no readings were saved before, run: gridline found first --dir %s\n", founding.MarkOf(c.City), c.Dir)
	}
	return first
}

// mayReplace reports whether the city may have had a cluster that has left no trace among the nodes' folders. A store that cannot be read may hide one.
func (c *upCommand) mayReplace(ctx context.Context) bool {
	s, err := store.Open(cmp.Or(c.HistoryStore, filepath.Join(c.Dir, "history")))
	if c.Replaces || err != nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	used := make(chan bool, 1)
	go func() { // A folder that hangs heeds no deadline.
		entries, err := s.List(ctx, "")
		used <- err != nil || slices.ContainsFunc(entries, func(e store.Entry) bool { return clusterID.MatchString(e.Name) })
	}()
	select {
	case is := <-used:
		return is
	case <-ctx.Done():
		return true
	}
}

// streetsOf checks the streets file beside a city file, and returns its path, or "" if there is no such file.
func streetsOf(cityFile string) (string, error) {
	path := streets.FileOf(cityFile)
	_, err := streets.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return path, err
}

func (c *upCommand) nodeFlags(n cluster.Node) (flags []string) {
	if n.Role == view.Gateway && len(c.WebhookAllow) > 0 {
		flags = append(flags, "--webhook-allow", strings.Join(c.WebhookAllow, ","))
	}
	if n.Role == view.Gateway && c.SignIn != "" {
		flags = append(flags, "--sign-in", c.SignIn)
	}
	return flags
}

// startCluster starts a cluster, and tells the person who is waiting for it.
func startCluster(ctx context.Context, config cluster.Config) (*cluster.Cluster, error) {
	fmt.Fprintf(os.Stderr, "Starting %d stations over %d cells in %s ...\n", len(config.LocalStations()), config.City.Grid.Cells(), config.Dir)
	began := time.Now()
	config.Waiting = func(node string, why error) {
		fmt.Fprintf(os.Stderr, "  %3.0f s: %s is not ready: %v\n", time.Since(began).Seconds(), node, why)
	}
	running, err := cluster.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(os.Stderr, "Serving after %.1f s.\n", time.Since(began).Seconds())
	return running, nil
}

// serving is what a command that starts nodes prints once they serve.
type serving struct {
	Page     string   `json:"page,omitempty"`
	API      []string `json:"api"`
	MQTT     []string `json:"mqtt,omitempty"`
	Dir      string   `json:"dir"`
	Manifest string   `json:"manifest"`
}

func describeServing(running *cluster.Cluster) serving {
	m := running.Manifest()
	s := serving{API: m.API, Dir: running.Dir(), Manifest: filepath.Join(running.Dir(), cluster.ManifestFile)}
	for _, n := range m.Nodes {
		if n.MQTT != "" {
			s.MQTT = append(s.MQTT, n.MQTT)
		}
	}
	if len(m.API) > 0 {
		s.Page = m.API[0] + "/"
	}
	if s.Page != "" && m.Token != "" && terminal() {
		s.Page += "#token=" + m.Token // a browser sends no server what follows the #
	}
	return s
}

// terminal reports whether a person reads what is printed. Otherwise it may go to a log, which is no place for the root token.
func terminal() bool { return isTerminal(os.Stdout) }

func isTerminal(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
