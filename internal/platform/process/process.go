// Package process runs a node's logic (its state machine) on a real machine: its sockets, clocks and HTTP server.
//
// There is no event loop. Whichever goroutine has something for the logic (the mesh's
// reader, an HTTP handler, the timer) takes one lock and calls it, so an event costs no goroutine switch.
package process

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/mesh"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
)

// A Process is one node. It implements node.Env, through which its state machine sends messages and starts background work.
type Process struct {
	Self    view.Node
	Log     *slog.Logger
	Mux     *access.Router       // already serves /metrics and /healthz
	Metrics *prometheus.Registry // served at /metrics

	// MachineID lets a later process prove that this one has ended.
	MachineID machine.ID

	Identity  *trust.Identity // nil without TLS
	clientTLS *tls.Config
	rootToken string // empty if the node knows only its digest

	options   Options
	memory    int // bytes, or 0 unless LimitMemory has been called
	folder    *folder
	clients   net.Listener
	mesh      *mesh.Mesh
	startedAt time.Time
	failure   chan error
	failed    atomic.Bool
	attached  *node.Attached // the link to the coordinators, which holds the view; nil for a coordinator
	ready     func(node.Now) error

	mu           sync.Mutex // held while the logic runs
	logic        node.Logic // nil before Run and after it
	coordinators coordinatorAddresses
	meter        meter
	zoneBytes    *prometheus.CounterVec // by kind of message
	timer        alarm
	wake         time.Duration // when the timer fires
	naps         bool          // messages may wait in their sockets until then
	readAt       time.Duration // when they were last read

	oneThread       atomic.Bool
	waiting         atomic.Int32  // callers of Do that wait for the lock
	advanced        time.Duration // when the last Advance ended
	noAdvanceBefore time.Duration // there is no Advance before this time
}

// headerTimeout is how long a client may take over a handshake, and over a request's header.
const headerTimeout = 10 * time.Second

// Open locks the node's folder and binds its ports. Self needs only a name, a role and a station's id.
func Open(o Options, self view.Node) (_ *Process, err error) {
	level := slog.LevelInfo
	if o.Verbose {
		level = slog.LevelDebug
	}
	p := &Process{
		Self:         self,
		Log:          slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("node", self.Name),
		Metrics:      prometheus.NewRegistry(),
		options:      o,
		startedAt:    time.Now(),
		coordinators: newCoordinatorAddresses(o.Coordinators),
		failure:      make(chan error, 1),
	}
	p.meter.threads.elastic = os.Getenv(elasticVariable) != ""
	p.oneThread.Store(runtime.GOMAXPROCS(0) == 1)
	if err := p.loadSecrets(); err != nil {
		return nil, err
	}
	if p.folder, err = openFolder(o.Dir, self.Name); err != nil {
		return nil, err
	}
	if err := p.bind(); err != nil {
		p.folder.close()
		return nil, err
	}
	p.Self.Run, p.Self.Versions = rand.Uint64()|1, version.Program
	p.Self.Machine, p.Self.Zone = o.Machine, o.Zone
	if o.Machine == "" {
		p.Self.Machine, _ = os.Hostname()
	}
	p.addOperatorRoutes()
	p.publishCapacity()
	return p, nil
}

// bind opens the ports for nodes and for clients.
func (p *Process) bind() error {
	o := &p.options
	nodes, err := p.listen("--listen", o.Listen)
	if err != nil {
		return err
	}
	p.Self.Address = advertised(o.Advertise, nodes)
	p.MachineID = machineID(*o, nodes, p.folder.dir)
	p.Self.Boot = p.MachineID.Boot
	if p.clients, err = p.listen("--http", o.HTTP); err != nil {
		nodes.Close()
		return err
	}
	if err := p.identify(); err != nil {
		return errors.Join(err, nodes.Close(), p.clients.Close())
	}
	if p.mesh, err = mesh.New(p.Self.Name, nodes, o.uplink(), (*meshHandler)(p), p.Log); err != nil {
		return errors.Join(err, nodes.Close(), p.clients.Close())
	}
	scheme := "http://"
	if p.Identity != nil {
		scheme = "https://"
		p.mesh.TLS, p.mesh.MaySend = p.Identity.PeerConfig(), maySend
	}
	p.Self.HTTP = scheme + advertised(o.Advertise, p.clients)
	return nil
}

// advertised is the address by which others reach a listener.
func advertised(host string, l net.Listener) string {
	address := l.Addr().(*net.TCPAddr)
	switch {
	case host != "":
	case address.IP.IsUnspecified():
		host, _ = os.Hostname()
	default:
		host = address.IP.String()
	}
	return net.JoinHostPort(host, fmt.Sprint(address.Port))
}

// Ready sets the check that decides whether /healthz returns 200 or 503. It runs under the logic's lock.
func (p *Process) Ready(test func(node.Now) error) { p.ready = test }

// Folder returns the node's data folder.
func (p *Process) Folder() disk.Folder { return p.folder.files }

// Serve connects role (a station, merger or gateway) to the coordinators, and runs it until ctx ends or it fails.
// It fills in the CPU and uplink figures of a station's heartbeats.
func (p *Process) Serve(ctx context.Context, role node.Role) error {
	coordinators := slices.Collect(maps.Keys(p.options.Coordinators))
	if len(coordinators) == 0 {
		return errors.New("--coordinators: none given")
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	logic := &viewWatcher{Role: newMetered(role, p), process: p}
	if p.Self.Role == view.Station {
		logic.neighbours = newNeighbours(p.Self.Station)
		go logic.neighbours.keepConnected(ctx, p.mesh.Connect)
	}
	p.attached = node.Attach(logic, p, p.Self, p.folder.Cluster, coordinators)
	p.mesh.FoundOther = p.findCoordinator
	p.attached.Memory = p.memory
	p.attached.OnVersion = p.folder.raiseFormat
	p.attached.KeepWitnessIn(p.folder.files)
	p.mesh.SetCluster(p.folder.Cluster)
	p.attached.OnFirstJoin = func(cluster string) error {
		p.mesh.SetCluster(cluster)
		return p.folder.join(cluster)
	}
	go p.warnWhileWaiting(ctx)
	return p.Run(ctx, p.attached)
}

// Run runs logic that needs no view from the coordinators: a coordinator's. It can send to the other coordinators,
// and to any node that is connected to it.
func (p *Process) Run(ctx context.Context, logic node.Logic) error {
	p.mu.Lock()
	p.logic = logic
	p.naps = p.Self.Role == view.Station
	if p.naps {
		p.timer = meshAlarm{p.mesh}
		p.timer.Reset(0)
	} else {
		p.timer = time.AfterFunc(0, func() { p.Do(func(node.Now) { p.wake = 0 }) })
	}
	p.mu.Unlock()

	server := &http.Server{
		Handler:           p.onceStarted(p.Mux),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(p.Log.Handler(), slog.LevelDebug),
	}
	if p.Self.Role == view.Gateway {
		if err := access.StampArrivals(p.clients); err != nil {
			p.Log.Warn("cannot tell when requests arrive, so changes should name a revision", "error", err)
		}
	}
	if p.clientTLS != nil {
		server.Handler = requireTLSExceptProbes(server.Handler)
		p.clients = newOptionalTLSListener(p.clients, p.clientTLS)
	}
	p.clients = access.NewAuthenticator(server, p.clients)
	go p.mesh.Accept()
	go func() { p.Fail(server.Serve(p.clients)) }()
	p.Log.Info("listening", "nodes", p.Self.Address, "clients", p.Self.HTTP)

	var err error
	select {
	case <-ctx.Done():
	case err = <-p.failure:
	}
	p.mu.Lock()
	p.logic = nil
	p.timer.Stop()
	p.mu.Unlock()
	server.Close()
	p.mesh.Close()
	p.noteLeft()
	p.folder.close()
	return err
}
