package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/trust"
)

const (
	// Prefix starts every key in an embedded etcd, and by default in an external one.
	Prefix = "gridline/"

	token = "gridline"
	// etcd's leader sends no heartbeat while it waits for a sync, and may share its disk with hundreds of stations.
	defaultElection = 1500 * time.Millisecond
)

var embeddedLimits = limits{rows: 2000, bytes: 4<<20 + 64<<10}

// A member preallocates two log segments when it starts, and by default each has 64 MB.
func init() { wal.SegmentSizeBytes = 8 << 20 }

// Config describes one member of an embedded etcd.
type Config struct {
	Name      string
	Dir       string
	Peers     map[string]string // every member's URL, by name: one or three
	Listen    string            // host:port for peers, if not that of the member's own URL
	ClientURL string            // for etcdctl; none if empty
	Election  time.Duration     // silence after which a member stands for election; 0 for the default
	Log       *slog.Logger

	// Three members need both of these.
	Witnesses  Witnesses
	RevisionOf func(Row) int64 // the revision that wrote a row

	// Identity, if set, makes the member talk to coordinators only. All URLs must then be https.
	Identity *trust.Identity
}

// Embedded is a member of an etcd cluster that runs in this process.
type Embedded struct {
	config    Config
	server    *http.Server
	http      *http.Client
	keepAlive *http.Client // for the calls that follow every write

	run        atomic.Uint64 // a random id that distinguishes this start from all others with the same name
	generation atomic.Uint64 // of the log on the disk
	fence      fence

	disk        sync.RWMutex // held to replace the member's files, or to start or stop on them
	running     atomic.Pointer[running]
	earlierRuns []uint64 // guarded by disk

	attempt    sync.Mutex // held during an attempt to recover
	recovered  func()     // nil unless the member is recovering; guarded by attempt
	waitingFor atomic.Pointer[string]

	obstacle      atomic.Pointer[string]
	forced        atomic.Bool
	announcements atomic.Uint64 // of in-sync sets
}

type running struct {
	*embed.Etcd
	client          *clientv3.Client
	raft            http.Handler
	run, generation uint64

	superseded, left atomic.Bool
}

// leave takes the member out of Raft. Campaign then starts it again.
func (r *running) leave() {
	r.left.Store(true)
	r.Server.HardStop()
}

// Embed opens the member's port, where it tells its peers the status of its log. It takes no part in Raft before Start.
func Embed(c Config) (*Embedded, error) {
	if n := len(c.Peers); n != 1 && n != 3 {
		return nil, fmt.Errorf("--etcd-peers: %d given; an embedded etcd has one member or three", n)
	}
	if c.Peers[c.Name] == "" {
		return nil, fmt.Errorf("--etcd-peers: there is no URL for %s", c.Name)
	}
	urls, err := types.NewURLsMapFromStringMap(c.Peers, ",")
	if err != nil {
		return nil, fmt.Errorf("--etcd-peers: %w", err)
	}
	security, err := c.security()
	if err != nil {
		return nil, err
	}
	c.Election = cmp.Or(c.Election, defaultElection)
	e := &Embedded{
		config:    c,
		http:      &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: security}},
		keepAlive: &http.Client{Transport: &http.Transport{IdleConnTimeout: time.Minute, TLSClientConfig: security}},
		fence:     fence{holders: map[string]incarnation{}, conns: map[net.Conn]string{}},
	}
	e.run.Store(rand.Uint64() | 1)
	if c.Listen == "" {
		c.Listen = urls[c.Name][0].Host
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("--etcd-peers: %w", err)
	}
	if security != nil {
		listener = tls.NewListener(listener, security)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statusPath, e.serveStatus)
	mux.HandleFunc("GET "+imagePath, e.serveImage)
	mux.HandleFunc("GET "+registerPath, e.serveRegister)
	mux.HandleFunc("GET "+syncPath, e.serveSync)
	mux.HandleFunc("GET "+resumePath, e.serveResume)
	mux.HandleFunc("/", e.serveRaft)
	e.server = &http.Server{Handler: mux, ConnContext: withConn, ReadHeaderTimeout: requestTimeout, ErrorLog: slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug)}
	go e.server.Serve(listener)
	return e, nil
}

// security returns the TLS settings among members, if they have any, and checks that every URL agrees.
func (c *Config) security() (security *tls.Config, _ error) {
	scheme, why := "http://", "without"
	if c.Identity != nil {
		scheme = "https://"
		why = "with"
		security = c.Identity.PeerConfig(view.Coordinator)
	}
	for _, u := range append(slices.Collect(maps.Values(c.Peers)), c.ClientURL) {
		if u != "" && !strings.HasPrefix(u, scheme) {
			return nil, fmt.Errorf("etcd's URL %s must begin with %s on a coordinator %s --tls-cert", u, scheme, why)
		}
	}
	return security, nil
}

// Start recovers a log that is safe to use (recover.go), and then starts etcd.
func (e *Embedded) Start(ctx context.Context) error {
	config, err := e.settings()
	if err != nil {
		return err
	}
	if err := e.recover(ctx); err != nil {
		return err
	}
	e.disk.Lock()
	defer e.disk.Unlock()
	folder := memberFolder(e.config.Dir)
	if _, err := disk.OS(string(folder)); err != nil {
		return err
	}
	if len(e.config.Peers) > 1 {
		if err := e.bootstrap(folder); err != nil {
			return fmt.Errorf("starting etcd: %w", err)
		}
		config.AdvertisePeerUrls[0].RawQuery = url.Values{runParameter: {fmt.Sprint(e.run.Load())}, generationParameter: {fmt.Sprint(e.generation.Load())}}.Encode()
	}
	member, err := embed.StartEtcd(config)
	if err != nil {
		return fmt.Errorf("starting etcd: %w", err)
	}
	if err := folder.sync(); err != nil {
		member.Close()
		return err
	}
	started := &running{
		Etcd: member, client: v3client.New(member.Server), raft: etcdhttp.NewPeerHandler(member.GetLogger(), member.Server),
		run: e.run.Load(), generation: e.generation.Load(),
	}
	e.running.Store(started)
	if len(e.config.Peers) > 1 {
		go e.watchPeers(started)
	}
	return nil
}

// restart makes a member that has left Raft recover as a new process would.
func (e *Embedded) restart(ctx context.Context, member *running) error {
	e.config.Log.Warn("leaving etcd's Raft group, to compare logs again")
	e.disk.Lock()
	member.client.Close()
	member.Close()
	e.earlierRuns = append(e.earlierRuns, member.run)
	e.run.Store(rand.Uint64() | 1)
	e.running.Store(nil)
	e.fence.reset()
	e.disk.Unlock()
	return e.Start(ctx)
}

// bootstrap makes etcd write the first entries of a new log, which list the members. This needs a separate short run:
// without a log, etcd must advertise the member's URL with no run parameter, and the peers' fences reject such requests.
func (e *Embedded) bootstrap(f folder) error {
	if !f.empty() {
		return nil
	}
	config, err := e.settings()
	if err != nil {
		return err
	}
	config.ListenClientUrls = nil
	member, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	defer member.Close()
	for member.Server.AppliedIndex() < uint64(len(e.config.Peers)) {
		select {
		case <-member.Server.StoppingNotify():
			return ErrStopped
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

func (e *Embedded) settings() (*embed.Config, error) {
	c := embed.NewConfig()
	c.Name = e.config.Name
	c.Dir = e.config.Dir
	c.InitialClusterToken = token
	urls, _ := types.NewURLsMapFromStringMap(e.config.Peers, ",")
	c.InitialCluster = urls.String()
	c.AdvertisePeerUrls = urls[c.Name]
	c.ListenPeerUrls, c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil, nil
	if e.config.ClientURL != "" {
		u, err := url.Parse(e.config.ClientURL)
		if err != nil {
			return nil, fmt.Errorf("--etcd-client: %w", err)
		}
		c.ListenClientUrls = []url.URL{*u}
		c.AdvertiseClientUrls = []url.URL{*u}
		c.EnableGRPCGateway = false
	}
	if id := e.config.Identity; id != nil {
		c.PeerTLSInfo = transport.TLSInfo{
			CertFile: id.Cert, KeyFile: id.Key, TrustedCAFile: id.CA, ClientCertAuth: true, AllowedCNs: slices.Collect(maps.Keys(e.config.Peers)),
		}
		c.ClientTLSInfo = c.PeerTLSInfo
	}
	election := e.config.Election
	c.ElectionMs = uint(election.Milliseconds())
	c.TickMs = uint(election.Milliseconds() / 10)

	c.MaxTxnOps = uint(2 * embeddedLimits.rows)
	c.MaxRequestBytes = uint(2 * embeddedLimits.bytes)
	c.QuotaBackendBytes = 8 << 30
	c.AutoCompactionMode = embed.CompactorModePeriodic
	c.AutoCompactionRetention = "1m"
	c.SnapshotCount = 1000 // entries are large, and stay in memory until then
	c.SnapshotCatchUpEntries = 500
	c.BackendBatchInterval = time.Second // the log is what makes a write durable

	output := zapcore.NewCore(zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig()), os.Stderr, zap.DPanicLevel)
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(output))
	return c, nil
}

// Close implements Backend. A member that leads first transfers etcd's leadership to another.
func (e *Embedded) Close() {
	if member := e.running.Load(); member != nil {
		member.client.Close()
		// When the others are stopping too, etcd would wait seven seconds for one to take over.
		forceStop := time.AfterFunc(time.Second, member.Server.HardStop)
		member.Close()
		forceStop.Stop()
	}
	e.server.Close()
	e.keepAlive.CloseIdleConnections()
}

// ReadLocal implements Backend. It must follow Start.
func (e *Embedded) ReadLocal(ctx context.Context, prefix string) ([]Row, error) {
	member := e.running.Load()
	if member == nil {
		return nil, ErrStopped
	}
	return readLocal(ctx, member.client, Prefix+rowsKey, prefix)
}

// ErrStopped means that the embedded member has stopped.
var ErrStopped = errors.New("the embedded etcd has stopped")

// Campaign implements Backend. It must follow Start.
func (e *Embedded) Campaign(ctx context.Context, follow func(leader string)) (*Term, error) {
	member := e.running.Load()
	for {
		if member == nil {
			return nil, ErrStopped
		}
		if member.superseded.Load() {
			return nil, ErrSuperseded
		}
		if member.left.Load() {
			follow("")
			if err := e.restart(ctx, member); err != nil {
				return nil, errors.Join(ErrStopped, err)
			}
			member = e.running.Load()
		}
		leader := member.Server.Leader()
		if leader == member.Server.MemberID() {
			break
		}
		follow(member.nameOf(leader))
		if err := member.awaitOtherLeader(ctx, leader); err != nil && !member.superseded.Load() && !member.left.Load() {
			return nil, err
		}
	}
	try, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r, err := member.client.Put(try, Prefix+leaderKey, e.config.Name)
	if err != nil {
		return nil, err
	}
	term := newTerm(ctx, member.client, Prefix, embeddedLimits, r.Header.Revision)
	if len(e.config.Peers) > 1 {
		set := &inSyncSet{e: e, member: member, term: r.Header.RaftTerm}
		term.awaitInSync = set.await
		go set.readmit(term.ctx)
	}
	go func() {
		member.awaitOtherLeader(term.ctx, member.Server.MemberID())
		term.cancel(errors.New("this member no longer leads etcd"))
	}()
	return term, nil
}

func (r *running) nameOf(id types.ID) string {
	if m := r.Server.Cluster().Member(id); m != nil {
		return m.Name
	}
	return ""
}

func (r *running) awaitOtherLeader(ctx context.Context, leader types.ID) error {
	// etcd announces a new leader, but not the loss of one.
	poll := time.NewTicker(250 * time.Millisecond)
	defer poll.Stop()
	for {
		changed := r.Server.LeaderChangedNotify()
		if r.Server.Leader() != leader {
			return nil
		}
		select {
		case <-changed:
		case <-poll.C:
		case <-r.Server.StoppingNotify():
			return ErrStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
