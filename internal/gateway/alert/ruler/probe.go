package ruler

import (
	"maps"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/gateway/alert/webhook"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// While posts to some server get no reply, every gateway tries whether it gets one. The leader moves the duty from an owner that does not to
// a gateway that does. A server that is down for all thus costs no change of owner.

const (
	probeEvery = 3 * time.Second
	// A finding is reported once it has held for steadyAfter. So when a server returns, the owner has withdrawn its own by then.
	steadyAfter = 10 * time.Second
	// maxProbed bounds a heartbeat. The servers are few, since an operator allows each.
	maxProbed = 64
)

// A prober is what this gateway has found out about the servers that fail.
type prober struct {
	probes   map[string]*probe // by host and port
	findings atomic.Pointer[wire.Webhooks]
}

type probe struct {
	running      bool
	reached      bool
	since, until time.Duration // the first and the last reply, or failure, in a row; 0 before any
}

// Webhooks returns the findings for the gateway's heartbeat, or nil. Any goroutine may call it.
func (r *Ruler) Webhooks() *wire.Webhooks { return r.findings.Load() }

func (r *Ruler) probeWebhooks(now node.Now) {
	failing := map[string]string{} // a URL of each server
	for _, w := range r.rules {
		if w.failure == "" || webhook.IsReply(w.failure) || r.Reach == nil {
			continue
		}
		if u, err := url.Parse(w.Webhook); err == nil {
			failing[u.Host] = max(failing[u.Host], w.Webhook) // so that all gateways try the same
		}
	}
	servers := slices.Sorted(maps.Keys(failing))
	earlier, found := r.probes, new(wire.Webhooks)
	r.probes = map[string]*probe{}
	for _, server := range servers[:min(len(servers), maxProbed)] {
		p := earlier[server]
		if p == nil {
			p = new(probe)
		}
		r.probes[server] = p
		r.try(now, p, failing[server])
		switch {
		case p.until-p.since < steadyAfter:
		case p.reached:
			found.Reached = append(found.Reached, xxhash.Sum64String(server))
		default:
			found.Unreached = append(found.Unreached, xxhash.Sum64String(server))
		}
	}
	if len(found.Reached)+len(found.Unreached) == 0 {
		found = nil
	}
	r.findings.Store(found)
}

func (r *Ruler) try(now node.Now, p *probe, url string) {
	if p.running || p.until != 0 && now.Mono < p.until+probeEvery {
		return
	}
	var err error
	p.running = true
	r.env.Background(func() { err = r.Reach(url) }, func(now node.Now) {
		if p.until == 0 || p.reached != (err == nil) {
			p.since = now.Mono
		}
		p.running, p.reached, p.until = false, err == nil, now.Mono
	})
}
