// Package httpapi is the public HTTP API, which every gateway serves.
//
// It is a shell around two things. Answers come from the gateway's logic, and need no coordinator:
// streams go on when all of them are down. Whatever must be durable goes to the leading
// coordinator, and is acknowledged only when the leader has acknowledged it.
//
// A gateway's view trails the leader by some milliseconds. So before it says that a query does not
// exist, or lists them all, it asks the leader for its revision and waits for the view to reach
// it. A client therefore reads its own writes, whichever gateways it uses.
//
// The types of requests and replies are those of package client. The OpenAPI document is made from them.
package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"reflect"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// catchUpTimeout covers a change of leader.
const catchUpTimeout = 4 * time.Second

// encoding/json fills a field from a member of any casing, so "Refresh_S": 0 after a valid
// "refresh_s" would get past a validator that is lenient about casing too.
func init() { huma.ValidateStrictCasing = true }

// A Host is the process that a gateway runs in.
type Host interface {
	node.Env
	// Do calls f as it would a method of the logic, unless the node has stopped.
	Do(f func(node.Now))
}

// Options are a gateway's own settings.
type Options struct {
	Name     string
	Log      *slog.Logger
	Webhooks alert.Allowlist
}

// A Server is a gateway's logic together with its API. It is a node.Role.
type Server struct {
	*gateway.Gateway
	Control *control.Client

	life    context.Context
	options Options
	host    Host
	mux     *http.ServeMux
	huma    huma.API
	methods map[string][]string // by path
	routes  []operation
	keyring *access.Keyring
	asking  chan struct{} // has an element for each one-off question under way

	// These belong to the logic.
	changed  chan struct{}       // closed and replaced when the view changes
	monitors map[string]*monitor // by rule
}

// New makes a gateway and its API. What they do in the background ends with ctx.
func New(ctx context.Context, host Host, o Options) *Server {
	s := &Server{
		Gateway: gateway.New(host), Control: control.NewClient(),
		life: ctx, options: o, host: host, mux: http.NewServeMux(), methods: map[string][]string{},
		asking: make(chan struct{}, maxQuestions), changed: make(chan struct{}), monitors: map[string]*monitor{},
	}
	config := huma.DefaultConfig("Gridline", "1")
	config.Info.Description = "Standing percentile queries over live vehicle speeds, with guaranteed bounds."
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Transformers = []huma.Transformer{s.explainUnknownKeys, tidyProblem}
	format := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: unmarshal}
	config.Formats = map[string]huma.Format{"application/json": format, "json": format}
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	s.huma = humago.New(s.mux, config)
	s.registerQueries()
	s.registerAnswers()
	s.registerExports()
	s.registerAlerts()
	s.registerCluster()
	s.registerTokens()
	allowNulls(s.OpenAPI())
	go s.learnTime(ctx)
	return s
}

// Mount serves the API and its OpenAPI document on mux.
func (s *Server) Mount(mux *access.Router) {
	s.keyring = mux.Keyring()
	for _, o := range s.routes {
		mux.HandleFunc(o.route, o.right, func(w http.ResponseWriter, r *http.Request) {
			if o.lasting {
				s.serve(w, r)
			} else {
				access.PrincipalOf(r.Context()).LimitConcurrency(r.Context(), func() { s.serve(w, r) })
			}
		}, o.parameters...)
	}
	mux.Handle("/v1/", access.AnyToken, s.refusals(), access.AnyParameter)
	mux.HandleFunc("GET /openapi.json", access.Public, s.serve)
	mux.HandleFunc("GET /openapi.yaml", access.Public, s.serve)
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	// curl calls every body a form unless told otherwise. A page of another site can
	// POST a form, but cannot PUT one, so only a PUT is given the benefit of the doubt.
	if r.Method == http.MethodPut {
		r.Header.Set("Content-Type", "application/json")
	}
	s.mux.ServeHTTP(w, r)
}

// OpenAPI returns the document that describes the API.
func (s *Server) OpenAPI() *huma.OpenAPI { return s.huma.OpenAPI() }

// ApplyView passes a change of the view to all who follow it.
func (s *Server) ApplyView(now node.Now, v *view.View, u *view.Update) {
	s.Gateway.ApplyView(now, v, u)
	s.Control.ApplyView(v, u)
	s.seeRules(v, u)
	close(s.changed)
	s.changed = make(chan struct{})
}

// The rights that operations need. One that shows what an answer says needs Read, whatever else it needs.
const Read, Manage, Administer = access.Read, access.Manage, access.Administer

// An operation is one method on one path.
type operation struct {
	route    string // such as "GET /v1/queries"
	right    access.Rights
	lasting  bool // it may wait for long, so it has a limit of its own and takes none of its token's turns
	status   int  // of success, if not the usual
	id       string
	summary  string
	details  string
	refusals []int // besides those that any operation can give
	maxBody  int64
	replies  map[string]*huma.Response // those that the handler's type does not show

	parameters []string // of its URL, which register finds in the handler's type
}

// register is the only way by which an operation is served.
func register[I, O any](s *Server, o operation, handler func(context.Context, *I) (*O, error)) {
	method, path, _ := strings.Cut(o.route, " ")
	s.methods[path] = append(s.methods[path], method)
	refusals := append(o.refusals, http.StatusUnauthorized, http.StatusForbidden, http.StatusTooManyRequests, http.StatusServiceUnavailable)
	if o.maxBody > 0 {
		refusals = append(refusals, http.StatusBadRequest, http.StatusRequestTimeout, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType)
	}
	huma.Register(s.huma, huma.Operation{
		Method: method, Path: path, OperationID: o.id, Summary: o.summary, Description: o.details,
		Errors: refusals, Responses: o.replies, MaxBodyBytes: o.maxBody, BodyReadTimeout: 30 * time.Second,
		DefaultStatus: o.status, Security: []map[string][]string{{"token": o.right.Names()}},
	}, func(ctx context.Context, in *I) (*O, error) {
		out, err := handler(ctx, in)
		return out, asProblem(err)
	})
	o.parameters = urlParameters(reflect.TypeFor[I]())
	s.routes = append(s.routes, o)
}

// urlParameters lists the parameters that huma fills a request's fields from.
func urlParameters(request reflect.Type) (names []string) {
	for _, field := range reflect.VisibleFields(request) {
		if name, _, _ := strings.Cut(field.Tag.Get("query"), ","); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// A reply has only a body.
type reply[T any] struct{ Body T }

var errStopping = errors.New("this gateway is stopping")

// do calls f within the logic, and returns its error.
func (s *Server) do(f func(node.Now) error) error {
	err := errStopping
	s.host.Do(func(now node.Now) { err = f(now) })
	return err
}

// inspect returns what f finds within the logic.
func inspect[T any](s *Server, f func(node.Now) T) (found T, err error) {
	err = s.do(func(now node.Now) error { found = f(now); return nil })
	return found, err
}

// catchUp waits until the view shows every change that has been acknowledged, through any gateway.
func (s *Server) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	revision, err := s.Control.Revision(ctx)
	for err == nil {
		var changed chan struct{}
		changed, err = inspect(s, func(node.Now) chan struct{} {
			if s.View().Revision >= revision {
				return nil
			}
			return s.changed
		})
		if changed == nil {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			err = errors.New("this gateway has not heard the newest changes from the coordinators")
		}
	}
	return err
}

// learnTime runs until the gateway knows the cluster's time. One that starts while
// every merger is down can learn it only from the leader, and needs it to give gaps.
func (s *Server) learnTime(ctx context.Context) {
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		if s.do(s.Ready) == nil {
			return
		}
		if status, err := s.leaderStatus(ctx); err == nil {
			s.host.Do(func(now node.Now) { s.SetClusterTime(now, status.TimeMS) })
		}
	}
}
