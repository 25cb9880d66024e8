package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

var errNotStarted = errors.New("waiting for a coordinator to lead and admit this node: the coordinators say why at /healthz, or the leader in its log")

// addOperatorRoutes adds the routes that every node has: metrics, health and profiles.
func (p *Process) addOperatorRoutes() {
	counter := func(name, help string, n *atomic.Uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(n.Load()) })
	}
	p.zoneBytes = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "gridline_zone_bytes_total", Help: "Bytes of messages to nodes in other zones, by kind."}, []string{"kind"})
	p.Metrics.MustRegister(
		p.zoneBytes,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		counter("gridline_sent_bytes_total", "Bytes sent to other nodes.", &p.mesh.Sent),
		counter("gridline_received_bytes_total", "Bytes received from other nodes.", &p.mesh.Received),
		counter("gridline_dropped_messages_total", "Messages not sent because the peer was unreachable or its queue was full.", &p.mesh.Dropped),
		counter("gridline_refused_nodes_total", "Connections to the nodes' port without a valid certificate or greeting.", &p.mesh.Refused),
		counter("gridline_refused_unauthenticated_total", "Requests without a valid token.", &p.Mux.Refused.Unauthenticated),
		counter("gridline_refused_forbidden_total", "Requests whose token lacks a right.", &p.Mux.Refused.Forbidden),
		counter("gridline_refused_limited_total", "Requests over their token's limit on connections, rate or size.", &p.Mux.Refused.Limited))
	if p.Identity != nil {
		expiry := prometheus.GaugeOpts{Name: "gridline_certificate_expiry_seconds", Help: "Unix time at which this node's certificate expires."}
		p.Metrics.MustRegister(prometheus.NewGaugeFunc(expiry, func() float64 { return float64(p.Identity.Expiry().Unix()) }))
	}
	p.Mux.Handle("GET /metrics", access.Local|access.Monitor, promhttp.HandlerFor(p.Metrics, promhttp.HandlerOpts{DisableCompression: true}))
	p.Mux.HandleFunc("GET /healthz", access.Public, p.serveHealth)
	p.Mux.HandleFunc("GET /livez", access.Public, p.serveLiveness)
	p.Mux.HandleFunc("GET /debug/pprof/", access.Administer, pprof.Index, access.AnyParameter)
	p.Mux.HandleFunc("GET /debug/pprof/profile", access.Administer, pprof.Profile, access.AnyParameter)
	p.Mux.HandleFunc("GET /debug/pprof/trace", access.Administer, pprof.Trace, access.AnyParameter)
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

// serveLiveness fails only by not replying, when the logic is stuck. A node that waits for others is alive: a restart would not help it, and it might not start again.
func (p *Process) serveLiveness(w http.ResponseWriter, _ *http.Request) {
	p.Do(func(node.Now) {})
	fmt.Fprintln(w, "ok")
}

// warnWhileWaiting says in the log, ever more seldom, that the role has not started.
func (p *Process) warnWhileWaiting(ctx context.Context) {
	for pause, waiting := 5*time.Second, true; waiting; pause = min(2*pause, time.Minute) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		p.Do(func(node.Now) { waiting = !p.attached.Started() })
		if waiting {
			p.Log.Warn(errNotStarted.Error())
		}
	}
}

// onceStarted keeps clients away from a role that has no view yet.
func (p *Process) onceStarted(next http.Handler) http.Handler {
	var started atomic.Bool
	started.Store(p.attached == nil)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !started.Load() && strings.HasPrefix(r.URL.Path, "/v1/") {
			p.Do(func(node.Now) { started.Store(p.attached.Started()) })
			if !started.Load() {
				(&access.Refusal{Status: http.StatusServiceUnavailable, Detail: errNotStarted.Error()}).Write(w)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
