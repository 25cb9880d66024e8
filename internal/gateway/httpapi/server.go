// Package httpapi is the public HTTP API, which every gateway serves.
//
// Answers come from package gateway, and need no coordinator: streams go on when all coordinators are down. Whatever must be
// durable goes to the leading coordinator, and is acknowledged only when the leader has acknowledged it.
//
// A gateway's view trails the leader by some milliseconds. So before it says that a query does not
// exist, or lists them all, it asks the leader for its revision and waits for the view to reach
// it. A client therefore reads its own writes, whichever gateways it uses.
//
// The types of requests and replies are those of package api. The OpenAPI document is generated from them.
//
// Words that this package uses:
//   - A place is a query, or one segment of a query that is on a road network.
//   - The root is the root token, which is exempt from most limits.
//   - A turn is the right to do something that only a few requests may do at once: to decode a large body, or to use the store of history.
//   - A reservation is the memory that a request has declared that it needs. Together, requests may reserve only a share of the gateway's
//     memory.
package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/gridline/gridline/internal/gateway/alert/webhook"
	"github.com/gridline/gridline/internal/gateway/signin"
	"github.com/gridline/gridline/internal/history/compactor"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// A Host is the process that a gateway runs in.
type Host interface {
	node.Env
	// Do calls f with the node's lock held, unless the node has stopped.
	Do(f func(node.Now))
}

// Options are a gateway's own settings.
type Options struct {
	Name     string
	Log      *slog.Logger
	Webhooks webhook.Allowlist
	History  store.Store
	OwnMaps  store.Store  // the gateway's copies of the networks' maps; may be nil
	Streets  *streets.Map // may be nil
	Dir      string       // the gateway's folder; may be empty

	longOutbox int            // see ruler.Config
	pace       compactor.Pace // the usual one if it is zero
}

// A Server is a gateway together with its API. It is a node.Role.
type Server struct {
	*backend
	Control *control.Client

	routes    *routes
	alerts    *alertHandlers
	tokens    *tokenHandlers
	compactor *compactor.Compactor
	checks    signin.Checks
	ctx       context.Context // ends the work in the background
}

// New makes a gateway and its API. What they do in the background ends with ctx.
func New(ctx context.Context, host Host, o Options) *Server {
	b, maps := newBackend(host), networkfiles.Copies{Own: o.OwnMaps, Shared: o.History}
	if o.History != nil {
		b.LoadMap = func(version string) (*roads.Map, error) {
			m, err := maps.Read(ctx, version)
			if err != nil && ctx.Err() == nil {
				o.Log.Error("cannot load a network's map, so its windows are gaps here", "error", err)
			}
			return m, err
		}
	}
	s := &Server{
		backend: b,
		ctx:     ctx,
		Control: b.control,
		routes:  newRoutes(&b.Memory),
		tokens:  &tokenHandlers{backend: b},
	}
	handle := &compactor.Handle{Name: o.Name, Store: o.History, Log: o.Log, Gateway: b.Gateway, Env: storeEnv{b, &s.routes.memory}}
	s.compactor = compactor.New(ctx, handle, cmp.Or(o.pace, compactor.UsualPace))
	history := newHistoryHandlers(ctx, b, handle)
	history.maps = maps
	s.alerts = &alertHandlers{backend: b, host: newRulerHost(ctx, b, o, history)}
	questions := newQuestionHandlers(b, history, &s.routes.memory)
	handle.Mergers = &questions.mergers
	for _, handlers := range []interface{ register(*routes) }{
		&queryHandlers{backend: b, alerts: s.alerts, history: history},
		history,
		&travelHandlers{backend: b, history: history},
		&bottleneckHandlers{backend: b, history: history},
		&networkHandlers{backend: b, history: history, alerts: s.alerts},
		&findHandlers{backend: b, streets: cmp.Or(o.Streets, &streets.Map{}), ranker: &ranker{backend: b}},
		questions,
		&answerHandlers{backend: b},
		&exportHandlers{backend: b, alerts: s.alerts},
		s.alerts,
		&clusterHandlers{backend: b, name: o.Name},
		&distrustHandlers{backend: b, history: history},
		&lateHandlers{backend: b},
		&zoneHandlers{backend: b},
		&versionHandlers{backend: b},
		s.tokens,
		&revisionHandlers{backend: b},
		&auditHandlers{backend: b, history: history},
	} {
		handlers.register(s.routes)
	}
	allowNulls(s.routes.huma.OpenAPI())
	s.checks.Start(nil, sessionRecords{b}, nil, "", o.Log) // until MountSignIn names a provider
	go b.learnTime(ctx)
	go s.alerts.host.run()
	if o.Dir != "" {
		go moveOldAlerts(ctx, o, b)
	}
	if s, ok := o.History.(storeOnDisk); ok {
		go b.watchDisk(ctx, s)
	}
	return s
}

// Mount serves the API and its OpenAPI document on mux.
func (s *Server) Mount(mux *access.Router) {
	s.tokens.keyring = mux.Keyring()
	s.alerts.host.keyring.Store(mux.Keyring())
	s.routes.mount(mux, s.backend)
}

// ApplyView passes a view update to the gateway and to its ruler.
func (s *Server) ApplyView(now node.Now, v *view.View, u *view.Update) {
	s.backend.ApplyView(now, v, u)
	s.alerts.host.ruler.ApplyView(u)
	s.noteRenewals(u)
}

// Advance advances the gateway and its compactor.
func (s *Server) Advance(now node.Now) time.Duration {
	return min(s.backend.Advance(now), s.compactor.Advance(now))
}

// FillHeartbeat implements node.Role.
func (s *Server) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	s.backend.FillHeartbeat(now, h)
	h.StoreFails, h.Webhooks = s.compactor.StoreFails(), s.alerts.host.ruler.Webhooks()
	h.AlertLagMS = s.alerts.host.lag().Milliseconds()
	if s.alerts.host.stalled() != nil { // The leader then gives its duties to another gateway.
		h.InTouch, h.InTouchMS = false, 0
	}
}

// Healthy returns nil once the gateway has caught up, for as long as its ruler advances.
func (s *Server) Healthy(now node.Now) error {
	return cmp.Or(s.backend.Healthy(now), s.alerts.host.stalled())
}
