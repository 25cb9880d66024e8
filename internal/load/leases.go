package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/lease"
)

// A renewal is offered to at most renewTries stations.
const renewTries = 4

// Leases renews the leases of a program's sources, at the same station for as long as it answers. It is safe for concurrent use.
type Leases struct {
	// Sender, if set, is the sender that carries the readings. No lease is renewed while it can open no stream, even if plain requests pass.
	Sender *client.Sender

	token   string
	client  *http.Client
	refused sync.Once

	mu       sync.Mutex
	stations []string
	at       int
	taken    map[string]bool
}

// NewLeases takes the URLs of some stations.
func NewLeases(stations []string, token string, security *tls.Config) *Leases {
	// Renewals take the way of the readings, whose streams obey no HTTP_PROXY.
	transport := &http.Transport{TLSClientConfig: security.Clone(), IdleConnTimeout: 4 * lease.RenewEvery}
	return &Leases{token: token, client: &http.Client{Transport: transport, Timeout: lease.RenewTimeout}, stations: stations, taken: map[string]bool{}}
}

// SetStations replaces the stations. An empty list is ignored.
func (l *Leases) SetStations(stations []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(stations) > 0 {
		l.stations = stations
	}
}

// Renew returns once a station has taken the renewal, or several have failed to. The lease then lapses, which is what it is for.
func (l *Leases) Renew(ctx context.Context, r lease.Renewal) {
	if l.Sender != nil && isCutOff(l.Sender) {
		return
	}
	body, _ := json.Marshal(r) // It has only text and numbers.
	for range renewTries {
		l.mu.Lock()
		stations, at := l.stations, l.at
		l.mu.Unlock()
		if len(stations) == 0 || ctx.Err() != nil {
			return
		}
		status, detail := l.post(ctx, stations[at%len(stations)], body)
		if status == http.StatusConflict {
			l.refused.Do(func() { fmt.Fprintf(os.Stderr, "%s: %s\n", r.Source, detail) })
			return
		}
		taken := status == http.StatusNoContent
		l.mu.Lock()
		if taken {
			l.taken[r.Source] = true
		} else { // Its neighbours in the list may share its fault.
			l.at = (at + 1 + rand.N(max(1, len(stations)-1))) % len(stations)
		}
		l.mu.Unlock()
		if taken {
			return
		}
	}
}

// isCutOff reports whether the last dial of each of a sender's stations has failed. It dials again, without waiting.
func isCutOff(sender *client.Sender) bool {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	err := sender.Connect(ended)
	return err != nil && !errors.Is(err, context.Canceled)
}

// post returns the status of the reply, or 0, and why a renewal is in conflict.
func (l *Leases) post(ctx context.Context, station string, body []byte) (status int, detail string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(station, "/")+lease.Path, bytes.NewReader(body))
	if err != nil {
		return 0, ""
	}
	if l.token != "" {
		request.Header.Set("Authorization", "Bearer "+l.token)
	}
	reply, err := l.client.Do(request)
	if err != nil {
		return 0, ""
	}
	defer reply.Body.Close()
	problem := struct{ Detail string }{reply.Status}
	if reply.StatusCode == http.StatusConflict {
		const mostBytes = 4 << 10
		_ = json.NewDecoder(io.LimitReader(reply.Body, mostBytes)).Decode(&problem) // The status will do otherwise.
	}
	return reply.StatusCode, problem.Detail
}

// Taken returns the sources that the cluster has been told of, in order.
func (l *Leases) Taken() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.taken))
}
