package demo

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Path is where a demo's gateways serve its controls.
const Path = "/v1/demo/"

const surgeSeconds = 45

// Nodes are the processes that the controls act on.
type Nodes interface {
	Running(name string) bool
	Kill(name string)
	Restart(name string) error
}

// controls serves the demo's buttons, which start a surge and switch stations off and on.
type controls struct {
	town    Town
	stadium *load.Stadium
	nodes   Nodes
	mu      sync.Mutex // so that two clicks cannot start a station twice
}

// Controls serves the buttons of the web page. Each replies with the state that it leaves.
// The page may have come from any of the gateways, whose URLs are given, since it moves to another when its own dies.
func Controls(town Town, stadium *load.Stadium, nodes Nodes, gateways ...string) http.Handler {
	c := &controls{town: town, stadium: stadium, nodes: nodes}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Path+"town", c.describeTown)
	mux.HandleFunc("GET "+Path+"state", c.describeState)
	mux.HandleFunc("PUT "+Path+"surge", c.surge(surgeSeconds))
	mux.HandleFunc("DELETE "+Path+"surge", c.surge(0))
	mux.HandleFunc("PUT "+Path+"stopped/{station}", c.switchStation(false))
	mux.HandleFunc("DELETE "+Path+"stopped/{station}", c.switchStation(true))
	return fromThisSite(mux, gateways)
}

// fromThisSite rejects requests from other sites' pages. The origin check stops cross-site requests. The host check stops
// DNS rebinding, where another site points its own name at this machine.
func fromThisSite(next http.Handler, gateways []string) http.Handler {
	protection := http.NewCrossOriginProtection()
	for _, url := range gateways {
		_ = protection.AddTrustedOrigin(url) // what is no origin stays untrusted
	}
	next = protection.Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := net.SplitHostPort(r.Host)
		if host != "localhost" && !net.ParseIP(host).IsLoopback() {
			http.Error(w, "the demo's controls answer only to localhost", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Relay proxies a gateway's requests to the controls' socket. It keeps the Host and Origin headers for fromThisSite.
func Relay(socket string) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", "demo" },
		Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socket)
		}},
	}
}

func (c *controls) describeTown(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, map[string]any{"stadium": stadium, "trip": Trip})
}

func (c *controls) describeState(w http.ResponseWriter, _ *http.Request) {
	stopped := []city.StationID{}
	for _, s := range c.town.City.Stations {
		if !c.nodes.Running(s.ID.Name()) {
			stopped = append(stopped, s.ID)
		}
	}
	writeJSON(w, map[string]any{"stopped": stopped, "surge_left_s": max(0, c.stadium.Surge().End-unsent())})
}

// unsent is the first second whose traffic has not been made yet.
func unsent() reading.Second { return reading.SecondOf(time.Now().UnixMilli()) + 2 }

func (c *controls) surge(seconds int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c.stadium.StartSurge(unsent(), seconds)
		c.describeState(w, r)
	}
}

func (c *controls) switchStation(on bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("station")
		if !slices.ContainsFunc(c.town.City.Stations, func(s city.Station) bool { return s.ID.Name() == name }) {
			http.Error(w, "there is no such station", http.StatusNotFound)
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if !on {
			c.nodes.Kill(name)
		} else if !c.nodes.Running(name) {
			if err := c.nodes.Restart(name); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
		}
		c.describeState(w, r)
	}
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(v)
}
