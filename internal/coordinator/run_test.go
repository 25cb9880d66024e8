package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/founding"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A realCluster is three coordinators with real sockets, disks and etcd, and nodes that only listen to them.
type realCluster struct {
	testing.TB
	city                *city.City
	dir                 string
	edits               []func(*Config)
	nodes, peers, hosts map[string]string
	stops               map[string]func()
	client              *control.Client
	withView            atomic.Int64 // nodes that have a view
}

func freeAddress(t testing.TB) string {
	address, release, err := cluster.ReserveAddress()
	must(t, err)
	t.Cleanup(release)
	return address
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRealCluster(t testing.TB, stations int, edits ...func(*Config)) *realCluster {
	r := &realCluster{
		TB: t, edits: edits, city: testCity(t, stations), dir: t.TempDir(), stops: map[string]func(){},
		nodes: map[string]string{}, peers: map[string]string{}, hosts: map[string]string{},
	}
	var urls []string
	for _, name := range coordinatorNames {
		r.nodes[name], r.hosts[name], r.peers[name] = freeAddress(t), freeAddress(t), "http://"+freeAddress(t)
		urls = append(urls, "http://"+r.hosts[name])
	}
	r.client = control.NewClient(urls...)
	for _, name := range coordinatorNames {
		r.startCoordinator(name)
	}
	must(t, founding.SayFirst(filepath.Join(r.dir, coordinatorNames[0])))
	return r
}

func (r *realCluster) open(self view.Node, listen, clients string) *process.Process {
	p, err := process.Open(process.Options{Dir: filepath.Join(r.dir, self.Name), Listen: listen, HTTP: clients, Coordinators: r.nodes}, self)
	must(r, err)
	p.Log = slog.New(slog.DiscardHandler)
	return p
}

func (r *realCluster) launch(name string, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(r.Context())
	done := make(chan error)
	go func() { done <- run(ctx) }()
	r.stops[name] = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			r.Errorf("%s: %v", name, err)
		}
	})
	r.Cleanup(r.stops[name])
}

func (r *realCluster) startCoordinator(name string) {
	p := r.open(view.Node{Name: name, Role: view.Coordinator}, r.nodes[name], r.hosts[name])
	backend, err := etcd.Embed(etcd.Config{
		Name: name, Dir: filepath.Join(r.dir, name, "etcd"), Peers: r.peers, Election: 500 * time.Millisecond, Log: p.Log,
		ClusterKey: state.ClusterKey, ClusterOf: state.ClusterOf,
	})
	must(r, err)
	config := Config{
		Self: p.Self, City: r.city, ClusterID: name, Dir: filepath.Join(r.dir, name), Log: p.Log,
		Plan: plan.Settings{Mode: plan.Off}, ReplaceAfter: time.Minute, BootstrapAfter: time.Minute,
	}
	for _, edit := range r.edits {
		edit(&config)
	}
	r.launch(name, func(ctx context.Context) error { return Run(ctx, p, config, backend) })
}

// A listener is a role that does nothing but count its queries.
type listener struct {
	withView *atomic.Int64
	seen     bool
	queries  atomic.Int64
}

func (*listener) Receive(node.Now, string, wire.Message)  {}
func (*listener) Lost(node.Now, string)                   {}
func (*listener) Advance(node.Now) time.Duration          { return time.Hour }
func (*listener) FillHeartbeat(node.Now, *wire.Heartbeat) {}
func (l *listener) ApplyView(_ node.Now, v *view.View, _ *view.Update) {
	l.queries.Store(int64(len(v.Queries)))
	if !l.seen {
		l.seen = true
		l.withView.Add(1)
	}
}

func (r *realCluster) startListener(self view.Node) *listener {
	p, l := r.open(self, "127.0.0.1:0", "127.0.0.1:0"), &listener{withView: &r.withView}
	r.launch(self.Name, func(ctx context.Context) error { return p.Serve(ctx, l) })
	return l
}

// bootstrap starts the stations and a pair of mergers, and returns one of those when all have their views.
func (r *realCluster) bootstrap() *listener {
	merger := r.startListener(view.Node{Name: "merger-0", Role: view.Merger})
	r.startListener(view.Node{Name: "merger-1", Role: view.Merger})
	for _, s := range r.city.Stations {
		r.startListener(view.Node{Name: s.ID.Name(), Role: view.Station, Station: s.ID})
	}
	r.await("the bootstrap", func() bool { return int(r.withView.Load()) == len(r.city.Stations)+2 })
	return merger
}

func (r *realCluster) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("still waiting for %s", what)
		}
	}
}

func (r *realCluster) leader() string {
	status, err := r.client.Status(r.Context())
	must(r, err)
	return status.Leader
}

func TestAcknowledgedQueriesSurviveFailoversAndEmptiedDisks(t *testing.T) {
	r := newRealCluster(t, 3)
	merger := r.bootstrap()

	var acknowledged []view.Query
	var count atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			q := testQuery(fmt.Sprint(i))
			if _, err := r.client.PutQuery(t.Context(), &q); err != nil {
				t.Error(err)
				return
			}
			acknowledged = append(acknowledged, q)
			count.Add(1)
			time.Sleep(10 * time.Millisecond)
		}
	})
	progress := func() {
		from := count.Load()
		r.await("more queries", func() bool { return count.Load() > from+5 || t.Failed() })
	}
	for range 3 {
		progress()
		leader := r.leader()
		r.stops[leader]()
		progress()
		must(t, os.RemoveAll(filepath.Join(r.dir, leader)))
		r.startCoordinator(leader)
		r.await("its return", func() bool { return healthy(r.hosts[leader]) })
	}
	stop()
	writer.Wait()

	for _, want := range acknowledged {
		if got, err := r.client.GetQuery(t.Context(), want.ID); err != nil || got.Key != want.Key || got.FirstEnd != want.FirstEnd {
			t.Fatalf("acknowledged %+v, and found %+v: %v", want, got, err)
		}
	}
	must(t, r.client.DeleteQuery(t.Context(), "0"))
	if err := r.client.DeleteQuery(t.Context(), "0"); !errors.Is(err, control.ErrNotFound) {
		t.Error(err)
	}
	r.await("the merger", func() bool { return int(merger.queries.Load()) == len(acknowledged)-1 })
}

func healthy(host string) bool {
	response, err := http.Get("http://" + host + "/healthz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}
