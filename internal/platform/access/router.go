package access

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"
)

// A Router is a node's HTTP routes, each with the rights that it needs.
type Router struct {
	// Preauthorized, if set, says whether a request has proved in some other way that it may do what the root may.
	Preauthorized func(*http.Request) bool
	// CrossOrigin, if set, is a prefix of paths that a web page from any origin may call. Every route under it must need a token.
	// A browser never adds one by itself, so such a page can do nothing unless it was given one. Without tokens this has no effect.
	CrossOrigin string
	// Refused counts refusals: for lack of a token, for lack of a right, and for a limit.
	Refused struct{ Unauthenticated, Forbidden, Limited atomic.Uint64 }

	keyring *Keyring
	mux     http.ServeMux
	routes  []Route
}

// A Route is a pattern of http.ServeMux, and the names of the rights that it needs.
type Route struct {
	Pattern string   `json:"pattern"`
	Needs   []string `json:"needs"`
}

// RoutesPath is where a Router lists its routes, so that an audit need not know them beforehand.
const RoutesPath = "/debug/routes"

// NewRouter returns a router that checks tokens against a keyring.
func NewRouter(k *Keyring) *Router {
	r := &Router{keyring: k}
	r.HandleFunc("GET "+RoutesPath, Administer, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(r.routes)
	})
	return r
}

// Keyring returns the tokens that the router lets in.
func (r *Router) Keyring() *Keyring { return r.keyring }

// Handle adds a route, whose URLs may have only the parameters named. It must not be called once the router serves.
func (r *Router) Handle(pattern string, needs Rights, h http.Handler, parameters ...string) {
	h = withParameterCheck(parameters, h)
	r.routes = append(r.routes, Route{pattern, needs.Names()})
	r.mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
		if needs&Public != 0 || needs&Local != 0 && FromThisMachine(request) {
			if request.ContentLength != 0 {
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(maxWait)) // no such route wants a body
			}
			h.ServeHTTP(w, request)
			return
		}
		p, err := r.admit(request, needs)
		if refusal, refused := errors.AsType[*Refusal](err); refused {
			r.reject(w, refusal)
			return
		}
		if p.Limited() && request.ContentLength > int64(p.Limits.BodyBytes) {
			r.rejectLargeBody(w, request, p)
			return
		}
		request = request.WithContext(context.WithValue(request.Context(), principalKey{}, p))
		if p.Limited() {
			conn := ConnOf(request.Context())
			body := &throttledBody{http.MaxBytesReader(w, request.Body, int64(p.Limits.BodyBytes)), p, conn, int(request.ContentLength)}
			defer body.chargeUnsent()
			request.Body = body
			w = throttledWriter{w, p, conn}
		}
		if request.ContentLength != 0 && request.Header.Get("Expect") == "" {
			defer drainBody(w, request.Body, 5*time.Second)
			request.Body = io.NopCloser(request.Body)
		}
		h.ServeHTTP(w, request)
	})
}

// drainBody reads what a handler has left of a body. Many clients write all of theirs before they read,
// and would get a reset connection in place of the refusal that says what is wrong.
func drainBody(w http.ResponseWriter, body io.Reader, timeout time.Duration) {
	const maxBytes = 256 << 20
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(timeout))
	_, _ = io.CopyN(io.Discard, body, maxBytes)
}

// HandleFunc is Handle for a function.
func (r *Router) HandleFunc(pattern string, needs Rights, h http.HandlerFunc, parameters ...string) {
	r.Handle(pattern, needs, h, parameters...)
}

func (r *Router) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if r.CrossOrigin != "" && request.Header.Get("Origin") != "" && strings.HasPrefix(request.URL.Path, r.CrossOrigin) && !r.keyring.Disabled() {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if request.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
			w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
			w.Header().Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	r.mux.ServeHTTP(w, request)
}

func (r *Router) admit(request *http.Request, needs Rights) (p *Principal, err error) {
	if r.Preauthorized != nil && r.Preauthorized(request) {
		p = r.keyring.root
	} else if p, err = r.keyring.Find(request.Context(), bearer(request)); err != nil {
		return nil, err
	}
	if err := connStateOf(request).assign(p); err != nil {
		r.keyring.hold(p.revoked, maxWait, nil)
		return nil, err
	}
	if err := p.Admit(needs); err != nil {
		return nil, err
	}
	return p, nil
}

func (r *Router) reject(w http.ResponseWriter, refusal *Refusal) {
	switch refusal.Status {
	case http.StatusUnauthorized:
		r.Refused.Unauthenticated.Add(1)
	case http.StatusForbidden:
		r.Refused.Forbidden.Add(1)
	case http.StatusTooManyRequests, http.StatusRequestEntityTooLarge:
		r.Refused.Limited.Add(1)
	}
	// The server reads a short body to its end before it replies, which must not take for ever.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(maxWait))
	refusal.Write(w)
}

// rejectLargeBody replies at once, and then drains the body at the token's rate.
func (r *Router) rejectLargeBody(w http.ResponseWriter, request *http.Request, p *Principal) {
	controller := http.NewResponseController(w)
	_ = controller.EnableFullDuplex()
	w.Header().Set("Connection", "close")
	r.reject(w, refuse(http.StatusRequestEntityTooLarge, "the body is larger than the %d bytes that token %q may send at once", p.Limits.BodyBytes, p.Name))
	if request.Header.Get("Expect") == "" && controller.Flush() == nil {
		drainBody(w, &throttledBody{ReadCloser: request.Body, principal: p, conn: ConnOf(request.Context())}, 30*time.Second)
	}
}

func bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// FromThisMachine reports whether a request came over loopback.
func FromThisMachine(r *http.Request) bool {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && from.Addr().IsLoopback()
}

// A throttledBody charges a request's body to its token's rate limit as the body is read.
type throttledBody struct {
	io.ReadCloser
	principal *Principal
	conn      *Conn
	unsent    int // of its announced length
}

// chargeUnsent charges the token for the part of the announced length that was never read. Otherwise announcing large bodies would cost it
// nothing, although a station sets time aside by their length, or counts them as readings that it has refused.
func (b *throttledBody) chargeUnsent() { b.principal.ChargeInput(max(b.unsent, 0)) }

// maxThrottledRead is the most that is read before waiting, so that many connections at once gain little.
const maxThrottledRead = 32 << 10

func (b *throttledBody) Read(to []byte) (int, error) {
	n, err := b.ReadCloser.Read(to[:min(len(to), maxThrottledRead)])
	b.unsent -= n
	b.principal.ThrottleInput(b.conn, n)
	return n, err
}

// A throttledWriter charges a reply to its token's rate limit as the reply is written.
type throttledWriter struct {
	http.ResponseWriter
	principal *Principal
	conn      *Conn
}

func (w throttledWriter) Write(b []byte) (int, error) {
	w.principal.ThrottleOutput(w.conn, len(b))
	return w.ResponseWriter.Write(b)
}

func (w throttledWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
