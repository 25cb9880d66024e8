package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/gridline/gridline/internal/coordinator"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/process"
)

type coordinatorCommand struct {
	process.Options `embed:""`
	Name            string `required:"" help:"This coordinator's name, as in --coordinators."`
	City            string `required:"" type:"path" placeholder:"FILE" help:"The city file. It is fixed when the cluster is bootstrapped."`

	EtcdPeers  map[string]string `mapsep:"," placeholder:"NAME=URL,..." help:"Embed etcd: the URL at which each coordinator (one, or three to five) listens for its peers."`
	EtcdListen string            `placeholder:"HOST:PORT" help:"Address on which to listen for etcd's peers, if not that of this coordinator's URL."`
	EtcdClient string            `placeholder:"URL" help:"Also serve the embedded etcd to clients such as etcdctl."`
	Etcd       []string          `placeholder:"URL" help:"Use an outside etcd in place of an embedded one."`
	EtcdPrefix string            `default:"gridline/" help:"Start of every key in an outside etcd."`
	EtcdCA     string            `type:"path" placeholder:"FILE" help:"The authority of an outside etcd, if not that of --tls-ca."`
	EtcdCert   string            `type:"path" placeholder:"FILE" and:"etcd" help:"The certificate to show an outside etcd, if not that of --tls-cert."`
	EtcdKey    string            `type:"path" placeholder:"FILE" and:"etcd" help:"That certificate's key."`

	Plan           plan.Mode     `default:"full" enum:"off,fractions,full" env:"GRIDLINE_PLAN" help:"What may be done for a hot station or a narrow link: nothing (off), transferring slots to other stations and delivering compact exact frames (fractions), or delivering panes as well (full)."`
	ErrorBudget    float64       `default:"0.5" env:"GRIDLINE_ERROR_BUDGET" help:"The part of each query's bound that stations may spend when they deliver panes."`
	Form           string        `default:"auto" enum:"auto,plain,compact,panes" env:"GRIDLINE_FORM" help:"The form in which all stations deliver to the mergers, unless the planner is to choose (auto)."`
	ReplaceAfter   time.Duration `default:"30s" env:"GRIDLINE_REPLACE_AFTER" help:"Silence after which a station's or a merger's work goes to others. The same holds for a station that keeps restarting or cannot replicate."`
	Neighbourhood  int           `default:"32" env:"GRIDLINE_NEIGHBOURHOOD" help:"How many of its nearest neighbours a station hears of, in a city of over three times as many; 0 for all. It is fixed at bootstrap."`
	BootstrapAfter time.Duration `default:"60s" env:"GRIDLINE_BOOTSTRAP_AFTER" help:"Time without a new node after which the cluster is bootstrapped without the stations that are missing."`
}

func (c *coordinatorCommand) Validate() error {
	switch {
	case (len(c.EtcdPeers) == 0) == (len(c.Etcd) == 0):
		return errors.New("give either --etcd-peers or --etcd")
	case c.Coordinators[c.Name] == "":
		return errors.New("--name must be one of --coordinators")
	case !(c.ErrorBudget > 0 && c.ErrorBudget <= 1):
		return errors.New("--error-budget must be above 0 and at most 1")
	case c.Neighbourhood < 0:
		return errors.New("--neighbourhood must not be negative")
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
	memory, err := p.FitMemory(process.LeastCoordinatorMB)
	if err != nil {
		return err
	}
	process.LimitGarbage(100)
	backend, err := c.backend(p)
	if err != nil {
		return err
	}
	settings := plan.Settings{Mode: c.Plan, ErrorBudget: c.ErrorBudget}
	if form, forced := view.ParseForm(c.Form); forced {
		settings.Form = &form
	}
	return coordinator.Run(ctx, p, coordinator.Config{
		Self: p.Self, City: place, ClusterID: newClusterID(), Log: p.Log, Addresses: c.Coordinators,
		Plan: settings, Neighbourhood: c.Neighbourhood, ReplaceAfter: c.ReplaceAfter, BootstrapAfter: c.BootstrapAfter, Dir: c.Dir, Memory: memory,
	}, backend)
}

func (c *coordinatorCommand) backend(p *process.Process) (etcd.Backend, error) {
	if len(c.Etcd) > 0 {
		security, err := c.toOutsideEtcd()
		if err != nil {
			return nil, fmt.Errorf("--etcd: %w", err)
		}
		return etcd.Dial(c.Etcd, c.EtcdPrefix, c.Name, security)
	}
	for flag, address := range map[string]string{"--etcd-peers": cmp.Or(c.EtcdListen, hostOf(c.EtcdPeers[c.Name])), "--etcd-client": hostOf(c.EtcdClient)} {
		if err := p.CheckExposure(address); address != "" && err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
	}
	return etcd.Embed(etcd.Config{
		Name: c.Name, Dir: filepath.Join(c.Dir, "etcd"), Log: p.Log, Identity: p.Identity,
		Peers: c.EtcdPeers, Addresses: c.Coordinators, Listen: c.EtcdListen, ClientURL: c.EtcdClient,
		ClusterKey: state.ClusterKey, ClusterOf: state.ClusterOf,
	})
}

// toOutsideEtcd returns no settings for an etcd without TLS, which has to be on this machine.
func (c *coordinatorCommand) toOutsideEtcd() (*tls.Config, error) {
	plain := slices.DeleteFunc(slices.Clone(c.Etcd), func(u string) bool { return strings.HasPrefix(u, "https://") })
	if len(plain) == 0 {
		return transport.TLSInfo{
			TrustedCAFile: cmp.Or(c.EtcdCA, c.TLS.CA), CertFile: cmp.Or(c.EtcdCert, c.TLS.Cert), KeyFile: cmp.Or(c.EtcdKey, c.TLS.Key),
		}.ClientConfig()
	}
	if len(plain) < len(c.Etcd) {
		return nil, errors.New("either all URLs are https, or none")
	}
	for _, u := range plain {
		if address, err := net.ResolveTCPAddr("tcp", hostOf(u)); !c.InsecureNetwork && (err != nil || !address.IP.IsLoopback()) {
			return nil, fmt.Errorf("%s is not on this machine: use https, or give --insecure-network", u)
		}
	}
	return nil, nil
}

// hostOf returns the host and port of a URL, which may lack a scheme.
func hostOf(address string) string {
	if u, err := url.Parse(address); err == nil && u.Host != "" {
		return u.Host
	}
	return address
}

func newClusterID() string { return strings.ToLower(rand.Text()[:16]) }

var clusterID = regexp.MustCompile(`^[a-z2-7]{16}/?$`)
