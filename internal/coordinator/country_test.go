package coordinator

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// roads returns a function that makes the benchmark's roads from one number to another, as a gateway compiles them.
func roads(t testing.TB, c *city.City) func(from, to int) []view.Query {
	const different = 50_000
	model := traffic.New(c, 1000*len(c.Stations), 1)
	compiled := make([]view.Query, different)
	for n := range compiled {
		q := model.RoadQuery("avenue", n, traffic.Mix{})
		var err error
		compiled[n], err = httpapi.Compile(q.ID, q.Request(), c)
		must(t, err)
	}
	return func(from, to int) (some []view.Query) {
		for n := from; n < to; n++ {
			q := compiled[n%different]
			q.ID, q.Memory = fmt.Sprint(n/different, "-", q.ID), 8000
			some = append(some, q)
		}
		return some
	}
}

func liveHeap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCountry puts roads through three coordinators with real sockets and etcd, all in this process. Run it with -benchtime 1x.
func BenchmarkCountry(b *testing.B) {
	for _, queries := range []int{300_000, 1_000_000} {
		b.Run(fmt.Sprint(queries), func(b *testing.B) {
			for b.Loop() {
				r := newRealCluster(b, 16)
				r.bootstrap()
				r.stops["merger-0"]()
				r.stops["merger-1"]()
				some := roads(b, r.city)
				phase := func(name string, f func()) {
					heap, cpu, began := liveHeap(), processCPU(), time.Now()
					f()
					fmt.Printf("%-12s %6.2f s, %6.2f s of CPU, %+6.0f MB of heap\n", name, time.Since(began).Seconds(), (processCPU() - cpu).Seconds(), (liveHeap()-heap)/1e6)
				}
				phase("registering", func() {
					var calls errgroup.Group
					calls.SetLimit(4)
					for n := 0; n < queries; n += 2000 {
						calls.Go(func() error { _, err := r.client.PutQueries(b.Context(), some(n, n+2000)); return err })
					}
					must(b, calls.Wait())
				})
				for _, role := range []view.Role{view.Merger, view.Gateway} {
					phase("new "+string(role), func() {
						l := r.startListener(view.Node{Name: string(role) + "-0", Role: role})
						r.await("its view", func() bool { return int(l.queries.Load()) == queries })
					})
				}
				phase("failover", func() {
					r.stops[r.leader()]()
					r.leader()
				})
				phase("restart", func() { // of all three, one with an empty disk
					for _, name := range coordinatorNames {
						r.stops[name]()
					}
					must(b, os.RemoveAll(filepath.Join(r.dir, coordinatorNames[2])))
					for _, name := range coordinatorNames {
						r.startCoordinator(name)
					}
					r.await("a leader", func() bool { s, err := r.client.Status(b.Context()); return err == nil && s.Queries == queries })
				})
				database, err := os.Stat(filepath.Join(r.dir, coordinatorNames[0], "etcd", "member", "snap", "db"))
				must(b, err)
				b.ReportMetric(float64(database.Size())/float64(queries), "stored-B/query")
			}
		})
	}
}
