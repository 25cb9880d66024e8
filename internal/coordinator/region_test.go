package coordinator

import (
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/mesh"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A fakeStation sends heartbeats over a real connection and keeps nothing of its view, so that thousands fit in a process.
type fakeStation struct {
	*realCluster
	revision, leader atomic.Int64
	snapshots        *atomic.Int64
}

func (e *fakeStation) Lost(string) { e.leader.Store(rand.Int64N(3)) }

func (e *fakeStation) Receive(arrivals []mesh.Arrival) {
	for _, in := range arrivals {
		switch b := in.Message.(*wire.ViewUpdate); {
		case b.Update != nil:
			if b.Update.Since == 0 {
				e.snapshots.Add(1)
			}
			if e.revision.Swap(b.Update.Revision) == 0 {
				e.withView.Add(1)
			}
		case b.Leader != "":
			e.leader.Store(int64(slices.Index(coordinatorNames, b.Leader)))
		}
	}
}

func (e *fakeStation) run(id city.StationID, unused net.Listener) {
	m, err := mesh.New(id.Name(), unused, 0, e, slog.New(slog.DiscardHandler))
	must(e, err)
	defer m.Close()
	self := &view.Node{Name: id.Name(), Role: view.Station, Station: id, Address: "192.0.2.1:40000", HTTP: "http://192.0.2.1:40001", Machine: "machine-123"}
	for wait := rand.N(time.Second); ; wait = time.Second {
		select {
		case <-time.After(wait):
		case <-e.Context().Done():
			return
		}
		to := coordinatorNames[e.leader.Load()]
		m.Send(to, e.nodes[to], &wire.Heartbeat{Node: self, Revision: e.revision.Load(), Clock: time.Now().UnixMilli()})
	}
}

// BenchmarkRegion has 4,000 stations start at once, registers 100,000 queries of 32 vertices, and stops the leader.
// All nodes share this process, so most of the bootstrap's time is their decoding of 4,000 views.
func BenchmarkRegion(b *testing.B) {
	queries := testQueries("q", 100_000)
	for i := range queries {
		queries[i].Area[0][0] = slices.Repeat(queries[i].Area[0][0], 11)[:32]
		queries[i].Request = make([]byte, 900)
	}
	timed := func(unit string, f func()) {
		start := time.Now()
		f()
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}
	for b.Loop() {
		r := newRealCluster(b, 4000)
		merger := r.startListener(view.Node{Name: "merger-0", Role: view.Merger})
		r.startListener(view.Node{Name: "merger-1", Role: view.Merger})
		unused, err := net.Listen("tcp", "127.0.0.1:0")
		must(b, err)
		var snapshots atomic.Int64
		timed("bootstrap-s", func() {
			for _, s := range r.city.Stations {
				go (&fakeStation{realCluster: r, snapshots: &snapshots}).run(s.ID, unused)
			}
			r.await("the bootstrap", func() bool { return int(r.withView.Load()) == len(r.city.Stations)+2 })
		})
		timed("registering-s", func() {
			_, err := r.client.PutQueries(b.Context(), queries)
			must(b, err)
			r.await("the merger", func() bool { return int(merger.queries.Load()) == len(queries) })
		})
		timed("one-query-s", func() {
			_, err := r.client.PutQuery(b.Context(), new(testQuery("one")))
			must(b, err)
			r.await("the merger", func() bool { return int(merger.queries.Load()) > len(queries) })
		})
		timed("new-gateway-s", func() {
			gateway := r.startListener(view.Node{Name: "gateway-0", Role: view.Gateway})
			r.await("the gateway", func() bool { return gateway.queries.Load() > 0 })
		})
		timed("failover-s", func() {
			r.stops[r.leader()]()
			r.leader()
		})
		time.Sleep(3 * time.Second)
		b.ReportMetric(float64(snapshots.Load()), "full-views")
	}
}
