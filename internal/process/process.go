// Package process runs a node's logic on a real machine: its sockets, clocks and HTTP server.
package process

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/view"
)

// Options are the flags that every node has.
type Options struct {
	Dir          string            `required:"" type:"path" help:"Folder for this node's data."`
	Listen       string            `default:"127.0.0.1:0" help:"Address on which to listen for other nodes."`
	HTTP         string            `default:"127.0.0.1:0" help:"Address on which to listen for clients, /metrics and /healthz."`
	Advertise    string            `help:"Host name by which others reach this node, if not that of --listen."`
	Coordinators map[string]string `required:"" mapsep:"," placeholder:"NAME=HOST:PORT,..." help:"Each coordinator's name and --listen address."`
	Machine      string            `help:"Name of this machine, to keep copies apart. By default the host name."`
	Zone         string            `help:"Name of this machine's zone, to keep copies apart."`
	UplinkMbit   float64           `help:"Limit on what this node sends to other nodes, in Mbit/s."`
}

// A Process is one node. It is the node.Env of its logic.
type Process struct {
	node.Env
	Self    view.Node
	Log     *slog.Logger
	Mux     *http.ServeMux       // already serves /metrics and /healthz
	Metrics *prometheus.Registry // served at /metrics
}

// Open locks the node's folder and binds its ports. Self needs only a name, a role and a station's id.
func Open(o Options, self view.Node) (*Process, error) { panic("soon") }

// Do calls f as it would a method of the logic, and returns when f has. It is how HTTP handlers reach the logic.
func (p *Process) Do(f func(node.Now)) { panic("soon") }

// Ready sets the test by which /healthz says 200 or 503. It is called as a method of the logic.
func (p *Process) Ready(test func(node.Now) error) { panic("soon") }

// Serve attaches role to the coordinators, and runs it until ctx ends or it fails.
// It fills in the CPU and uplink figures of a station's reports.
func (p *Process) Serve(ctx context.Context, role node.Role) error { panic("soon") }

// Run runs logic that needs no briefing: a coordinator's. It can send to the other coordinators,
// and to any node that is connected to it.
func (p *Process) Run(ctx context.Context, logic node.Logic) error { panic("soon") }
