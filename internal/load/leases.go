package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/lease"
)

const (
	// RenewEvery is how often a source renews its lease.
	RenewEvery = 500 * time.Millisecond
	// renewTimeout leaves time to try another station before a lease lapses.
	renewTimeout = 1500 * time.Millisecond
	// A renewal is offered to at most so many stations.
	renewTries = 4
)

// Leases renews those of a program's sources, at one station for as long as that works. It is safe for concurrent use.
type Leases struct {
	token  string
	client *http.Client

	mu       sync.Mutex
	stations []string
	at       int
	taken    map[string]bool
}

// NewLeases takes the URLs of some stations.
func NewLeases(stations []string, token string, security *tls.Config) *Leases {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: security.Clone(), IdleConnTimeout: 4 * RenewEvery}
	return &Leases{token: token, client: &http.Client{Transport: transport, Timeout: renewTimeout}, stations: stations, taken: map[string]bool{}}
}

// SetStations replaces the stations, unless it is given none.
func (l *Leases) SetStations(stations []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(stations) > 0 {
		l.stations = stations
	}
}

// Renew returns once a station has taken the renewal, or several have failed to. The lease then lapses, which is what it is for.
func (l *Leases) Renew(ctx context.Context, r lease.Renewal) {
	body, _ := json.Marshal(r) // It has only text and numbers.
	for range renewTries {
		l.mu.Lock()
		stations, at := l.stations, l.at
		l.mu.Unlock()
		if len(stations) == 0 || ctx.Err() != nil {
			return
		}
		taken := l.post(ctx, stations[at%len(stations)], body)
		l.mu.Lock()
		if taken {
			l.taken[r.Source] = true
		} else { // Its neighbours in the list may share its fault.
			l.at = (at + 1 + rand.N(max(1, len(stations)-1))) % len(stations)
		}
		if l.mu.Unlock(); taken {
			return
		}
	}
}

func (l *Leases) post(ctx context.Context, station string, body []byte) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(station, "/")+lease.Path, bytes.NewReader(body))
	if err != nil {
		return false
	}
	if l.token != "" {
		request.Header.Set("Authorization", "Bearer "+l.token)
	}
	reply, err := l.client.Do(request)
	if err != nil {
		return false
	}
	reply.Body.Close()
	return reply.StatusCode == http.StatusNoContent
}

// Taken returns the sources that the cluster has been told of, in order.
func (l *Leases) Taken() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.taken))
}
