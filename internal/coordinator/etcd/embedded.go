package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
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
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/trust"
)

const (
	// Prefix starts every key in an embedded etcd, and by default in an external one.
	Prefix = "gridline/"

	token = "gridline"
	// defaultElection is longer than etcd's own default. etcd's leader sends no heartbeat while it waits for a sync, and may
	// share its disk with hundreds of stations.
	defaultElection = 1500 * time.Millisecond
	// entryBytes is the most that an entry of the log holds on average. So the 1,000 between two snapshots take 64 MB.
	entryBytes = 64 << 10
)

var embeddedLimits = limits{rows: 2000, bytes: 4<<20 + 64<<10}

// A member preallocates two log segments when it starts, and etcd's default of 64 MB each would waste the disk.
func init() { wal.SegmentSizeBytes = 8 << 20 }

// Config describes one member of an embedded etcd.
type Config struct {
	Name      string
	Dir       string
	Peers     map[string]string // every member's URL, by name: one, or three to five
	Addresses map[string]string // where nodes reach each coordinator, by name, for the Roster
	Listen    string            // host:port for peers, if not that of the member's own URL
	ClientURL string            // for etcdctl; none if empty
	Election  time.Duration     // silence after which a member stands for election; 0 for the default
	Log       *slog.Logger

	// ClusterKey and ClusterOf are required if there are several members.
	ClusterKey string           // the key of the row that creates a cluster
	ClusterOf  func(Row) string // returns the cluster's id in that row, or "" if only a newer program can use the cluster

	// Identity, if set, makes the member talk to coordinators only. All URLs must then be https.
	Identity *trust.Identity
}

// Embedded is a member of an etcd cluster that runs in this process.
type Embedded struct {
	config  Config
	server  *http.Server
	serving sync.WaitGroup
	http    *http.Client
	began   time.Time

	mu     sync.Mutex
	member *quorum.Member
	conns  map[net.Conn]string // the connections with a Raft request in flight, and the member at the other end

	disk    sync.RWMutex // held to replace the member's files, or to start or stop on them
	running atomic.Pointer[running]

	unwritable atomic.Pointer[string] // why the member cannot save a vote, while it cannot
	misnamed   sync.Map               // by a peer's name, the other name that answers at its URL

	life   context.Context // ends when the member has stopped for good, with the reason
	end    context.CancelCauseFunc
	tasks  sync.WaitGroup
	warned time.Time // when a failed step or an alarm was last logged
}

// running is the etcd server, from when the member enters the Raft group until it leaves.
type running struct {
	*embed.Etcd
	client          *clientv3.Client
	raft            http.Handler
	run, generation uint64
}

func (r *running) stopped() bool {
	select {
	case <-r.Server.StoppingNotify():
		return true
	default:
		return false
	}
}

// Embed opens the member's port, where it tells its peers the status of its log. It takes no part in Raft before Start.
func Embed(c Config) (*Embedded, error) {
	if n := len(c.Peers); n != 1 && (n < quorum.MinVoters || n > quorum.MaxVoters) {
		return nil, fmt.Errorf("--etcd-peers: %d given; an embedded etcd has one member, or three to five", n)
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
		config: c,
		http:   &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: security}},
		began:  time.Now(),
		member: quorum.NewMember(c.Name, c.flags(), c.Election),
		conns:  map[net.Conn]string{},
	}
	e.life, e.end = context.WithCancelCause(context.Background())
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
	mux.HandleFunc("GET "+commitPath, e.serveCommit)
	mux.HandleFunc("POST "+echoPath, serveEcho)
	mux.HandleFunc("/", e.serveRaft)
	e.server = &http.Server{
		Handler: refuseBrowsers(mux), ConnContext: withConn, ConnState: new(newcomers).stateChanged,
		ReadHeaderTimeout: requestTimeout, MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
	}
	e.serving.Go(func() { e.server.Serve(listener) })
	return e, nil
}

func (c *Config) scheme() string {
	if c.Identity != nil {
		return "https://"
	}
	return "http://"
}

// security returns the TLS settings among members, if they have any, and checks that every URL agrees.
func (c *Config) security() (security *tls.Config, _ error) {
	scheme, why := c.scheme(), "without"
	if c.Identity != nil {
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

// Start returns when the member has a log that is safe to use (package quorum), and has entered Raft.
// From then until Close, it leaves Raft and recovers again whenever it has to.
func (e *Embedded) Start(ctx context.Context) error {
	if _, err := e.settings(); err != nil {
		return err
	}
	e.tasks.Go(func() { e.keepRoom(e.life) })
	if len(e.config.Peers) == 1 {
		return e.startAlone(ctx)
	}
	e.tasks.Go(func() { e.watchPeers(e.life) })
	e.tasks.Go(func() {
		e.end(e.takeSteps(e.life))
		if member := e.running.Load(); member != nil && errors.Is(context.Cause(e.life), ErrSuperseded) {
			member.Server.HardStop()
		}
	})
	_, err := e.awaitRunning(ctx)
	return err
}

func (e *Embedded) awaitRunning(ctx context.Context) (*running, error) {
	for e.life.Err() == nil && ctx.Err() == nil {
		if member := e.running.Load(); member != nil && !member.stopped() {
			return member, nil
		} else if len(e.config.Peers) == 1 {
			return nil, ErrStopped
		}
		time.Sleep(e.stepInterval())
	}
	return nil, cmp.Or(context.Cause(e.life), ctx.Err())
}

// enterRaft starts etcd's server on the member's files. The URL that it advertises has the member's run and generation, by which
// peers admit its requests.
func (e *Embedded) enterRaft(own quorum.Status) error {
	config, err := e.settings()
	if err != nil {
		return err
	}
	e.disk.Lock()
	defer e.disk.Unlock()
	folder := memberFolder(e.config.Dir)
	if _, err := disk.OS(string(folder)); err != nil {
		return err
	}
	if len(e.config.Peers) > 1 {
		config.AdvertisePeerUrls[0].RawQuery = url.Values{runParameter: {fmt.Sprint(own.Run)}, generationParameter: {fmt.Sprint(own.Generation)}}.Encode()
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
		run: own.Run, generation: own.Generation,
	}
	started.hangUpWhenStopping(config.AdvertisePeerUrls[0].Scheme)
	e.running.Store(started)
	return nil
}

// leaveRaft stops etcd's server, and returns where its log ended in memory.
func (e *Embedded) leaveRaft() quorum.Position {
	e.config.Log.Warn("leaving etcd's Raft group, to compare logs again")
	e.disk.Lock()
	defer e.disk.Unlock()
	member := e.running.Swap(nil)
	e.closeStreams()
	member.Server.HardStop()
	member.client.Close()
	member.Close()
	return member.lastInMemory()
}

// bootstrap makes etcd write the first entries of a new log, which list the members, and returns its end. This needs a separate short
// run: without a log, etcd must advertise the member's URL with no run parameter, and the peers' fences reject such requests.
func (e *Embedded) bootstrap() (last quorum.Position, err error) {
	config, err := e.settings()
	if err != nil {
		return last, err
	}
	config.ListenClientUrls = nil
	e.disk.Lock()
	defer e.disk.Unlock()
	member, err := embed.StartEtcd(config)
	if err != nil {
		return last, fmt.Errorf("starting etcd: %w", err)
	}
	for starting := (&running{Etcd: member}); member.Server.AppliedIndex() < uint64(len(e.config.Peers)) && !starting.stopped(); {
		time.Sleep(time.Millisecond)
	}
	member.Close()
	log, _ := e.inspect()
	return log.Last, nil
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
			CertFile: id.Cert, KeyFile: id.Key, TrustedCAFile: id.CA, ClientCertAuth: true, AllowedCNs: slices.Collect(maps.Keys(e.status().PlacesWith(e.config.flags()))),
		}
		c.ClientTLSInfo = c.PeerTLSInfo
	}
	election := e.config.Election
	c.ElectionMs = uint(election.Milliseconds())
	c.TickMs = uint(election.Milliseconds() / 10)

	c.MaxTxnOps = uint(2 * embeddedLimits.rows)
	c.MaxRequestBytes = uint(2 * embeddedLimits.bytes)
	c.QuotaBackendBytes = quotaBytes
	c.AutoCompactionMode = embed.CompactorModePeriodic
	c.AutoCompactionRetention = "1m"
	c.SnapshotCount = 1000 // Entries are large, and stay in memory until a snapshot.
	c.SnapshotCatchUpEntries = 500
	c.BackendBatchInterval = time.Second // The database may be synced rarely, since the log is what makes a write durable.

	output := zapcore.NewCore(zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig()), os.Stderr, zap.DPanicLevel)
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(output))
	return c, nil
}

// Close implements Backend. A member that leads first transfers etcd's leadership to another.
func (e *Embedded) Close() {
	e.end(ErrStopped)
	e.tasks.Wait()
	if member := e.running.Load(); member != nil {
		member.client.Close()
		// When the others are stopping too, etcd would wait seven seconds for one to take over.
		forceStop := time.AfterFunc(time.Second, member.Server.HardStop)
		member.Close()
		forceStop.Stop()
	}
	e.server.Close()
	e.serving.Wait() // A server that had not yet begun to serve closes its port only when Serve returns.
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
	member, err := e.awaitLead(ctx, follow)
	if err != nil {
		return nil, err
	}
	try, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r, err := member.client.Put(try, Prefix+leaderKey, e.config.Name)
	if err != nil {
		e.stepAsideIfStalled(ctx, member, err)
		return nil, err
	}
	term := newTerm(ctx, member.client, Prefix, embeddedLimits, r.Header.Revision)
	term.entryBytes = entryBytes
	go func() {
		member.awaitOtherLeader(term.ctx, member.Server.MemberID())
		term.cancel(errors.New("this member no longer leads etcd"))
		e.stepAsideIfStalled(ctx, member, term.Err())
	}()
	go e.watchPaths(term)
	return term, nil
}

// awaitLead returns when the member leads etcd.
func (e *Embedded) awaitLead(ctx context.Context, follow func(leader string)) (*running, error) {
	for {
		member, err := e.awaitRunning(ctx)
		if err != nil {
			return nil, errors.Join(ErrStopped, err)
		}
		leader := member.Server.Leader()
		if leader == member.Server.MemberID() {
			return member, nil
		}
		follow(member.nameOf(leader))
		if member.awaitOtherLeader(ctx, leader) != nil {
			follow("")
		}
	}
}

// HandOver implements Backend. It goes round the members in order of id, so that each gets a turn.
func (e *Embedded) HandOver(ctx context.Context) bool {
	member := e.running.Load()
	if member == nil {
		return false
	}
	all := member.Server.Cluster().Members()
	own := slices.IndexFunc(all, func(m *membership.Member) bool { return m.ID == member.Server.MemberID() })
	for _, peer := range slices.Concat(all[own+1:], all[:own]) {
		if status, err := e.fetchStatus(ctx, peer.Name, nil); err != nil || !status.Running {
			continue
		}
		try, cancel := context.WithTimeout(ctx, e.config.Election)
		err := member.Server.MoveLeader(try, uint64(member.Server.MemberID()), uint64(peer.ID))
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}

// Obstacle implements Backend.
func (e *Embedded) Obstacle() (sentence string) {
	if why := e.unwritable.Load(); why != nil {
		return *why
	}
	if len(e.config.Peers) > 1 {
		e.decide(func(m *quorum.Member, _ time.Duration) { sentence = m.Obstacle() })
	}
	for _, peer := range e.peers() {
		if found, is := e.misnamed.Load(peer); is && sentence != "" {
			return fmt.Sprintf(`%s runs in the place of %s. Start whichever machine has the wrong list with --coordinators as NAME=HOST, and the names that "gridline coordinators" shows. %s`, found, peer, sentence)
		}
	}
	return sentence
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
