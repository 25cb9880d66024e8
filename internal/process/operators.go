package process

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/gridline/gridline/internal/node"
)

var errNotStarted = errors.New("waiting to be briefed by the coordinators")

// serveOperators mounts what every node serves.
func (p *Process) serveOperators() {
	counter := func(name, help string, n *atomic.Uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(n.Load()) })
	}
	p.Metrics.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		counter("gridline_sent_bytes_total", "Bytes sent to other nodes.", &p.mesh.Sent),
		counter("gridline_received_bytes_total", "Bytes received from other nodes.", &p.mesh.Received),
		counter("gridline_dropped_messages_total", "Messages not sent because the peer was unreachable or its queue was full.", &p.mesh.Dropped))
	p.Mux.Handle("GET /metrics", promhttp.HandlerFor(p.Metrics, promhttp.HandlerOpts{DisableCompression: true}))
	p.Mux.HandleFunc("GET /healthz", p.serveHealth)
	p.Mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	p.Mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	p.Mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}

func (p *Process) serveHealth(w http.ResponseWriter, _ *http.Request) {
	err := errNotStarted
	p.Do(func(now node.Now) {
		switch {
		case p.attached != nil && !p.attached.Started():
		case p.ready != nil:
			err = p.ready(now)
		default:
			err = nil
		}
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// onceStarted keeps clients away from a role that has no view yet.
func (p *Process) onceStarted(next http.Handler) http.Handler {
	var started atomic.Bool
	started.Store(p.attached == nil)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !started.Load() && strings.HasPrefix(r.URL.Path, "/v1/") {
			p.Do(func(node.Now) { started.Store(p.attached.Started()) })
			if !started.Load() {
				w.Header().Set("Content-Type", "application/problem+json")
				w.Header().Set("Retry-After", "1")
				w.WriteHeader(http.StatusServiceUnavailable)
				fmt.Fprintf(w, `{"title":"Service Unavailable","status":503,"detail":%q}`, errNotStarted)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
