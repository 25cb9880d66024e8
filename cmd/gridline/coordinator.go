package main

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/coordinator"
	"github.com/gridline/gridline/internal/etcd"
	"github.com/gridline/gridline/internal/plan"
	"github.com/gridline/gridline/internal/process"
	"github.com/gridline/gridline/internal/view"
)

type coordinatorCommand struct {
	process.Options `embed:""`
	Name            string `required:"" help:"This coordinator's name, as in --coordinators."`
	City            string `required:"" type:"path" placeholder:"FILE" help:"The city file. It is fixed when the cluster is founded."`

	EtcdPeers  map[string]string `mapsep:"," placeholder:"NAME=URL,..." help:"Embed etcd: the URL at which each coordinator (one or three) listens for its peers."`
	EtcdListen string            `placeholder:"HOST:PORT" help:"Address on which to listen for etcd's peers, if not that of this coordinator's URL."`
	EtcdClient string            `placeholder:"URL" help:"Also serve the embedded etcd to clients such as etcdctl."`
	Etcd       []string          `placeholder:"URL" help:"Use an outside etcd in place of an embedded one."`
	EtcdPrefix string            `default:"gridline/" help:"Start of every key in an outside etcd."`

	Plan         plan.Mode     `default:"full" enum:"off,fractions,full" env:"GRIDLINE_PLAN" help:"What may be done for a hot station: nothing (off), lending fractions of its cells (fractions), or thinning them as well (full)."`
	Allowance    float64       `default:"0.5" env:"GRIDLINE_ALLOWANCE" help:"The part of each query's bound that a thinned cell may spend."`
	ReplaceAfter time.Duration `default:"30s" env:"GRIDLINE_REPLACE_AFTER" help:"Silence after which a station's or a merger's work goes to others."`
	FoundAfter   time.Duration `default:"60s" env:"GRIDLINE_FOUND_AFTER" help:"Time without a new node after which the cluster is founded without the stations that are missing."`
}

func (c *coordinatorCommand) Validate() error {
	switch {
	case (len(c.EtcdPeers) == 0) == (len(c.Etcd) == 0):
		return errors.New("give either --etcd-peers or --etcd")
	case c.Coordinators[c.Name] == "":
		return errors.New("--name must be one of --coordinators")
	case !(c.Allowance > 0 && c.Allowance <= 1):
		return errors.New("--allowance must be above 0 and at most 1")
	case c.ReplaceAfter < 3*time.Second:
		return errors.New("--replace-after must be at least 3s, for nodes report only once a second")
	}
	return nil
}

func (c *coordinatorCommand) Run(ctx context.Context) error {
	place, err := city.Load(c.City)
	if err != nil {
		return err
	}
	p, err := process.Open(c.Options, view.Node{Name: c.Name, Role: view.Coordinator})
	if err != nil {
		return err
	}
	backend, err := c.backend(p)
	if err != nil {
		return err
	}
	return coordinator.Run(ctx, p, coordinator.Config{
		Self: p.Self, City: place, ClusterID: strings.ToLower(rand.Text()[:16]), Log: p.Log,
		Plan: plan.Settings{Mode: c.Plan, Allowance: c.Allowance}, ReplaceAfter: c.ReplaceAfter, FoundAfter: c.FoundAfter,
	}, backend)
}

func (c *coordinatorCommand) backend(p *process.Process) (etcd.Backend, error) {
	if len(c.Etcd) > 0 {
		return etcd.Dial(c.Etcd, c.EtcdPrefix, c.Name, nil)
	}
	return etcd.Embed(etcd.Config{
		Name: c.Name, Dir: filepath.Join(c.Dir, "etcd"), Log: p.Log,
		Peers: c.EtcdPeers, Listen: c.EtcdListen, ClientURL: c.EtcdClient,
	})
}
