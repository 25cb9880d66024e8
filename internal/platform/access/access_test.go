package access

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/limits"
)

// recordsOf makes tokens that may read, and whose secrets are their names.
func recordsOf(limits api.Limits, names ...string) map[string][]byte {
	records := map[string][]byte{}
	for _, name := range names {
		token := api.Token{Name: name, Grant: api.Grant{Rights: []string{api.RightRead}, Limits: limits}}
		records[RecordPrefix+name], _ = json.Marshal(Record{token, DigestOf(name)})
	}
	return records
}

func routerOf(limits api.Limits, names ...string) *Router {
	r := NewRouter(NewKeyring(DigestOf("root")))
	r.keyring.ApplyView(recordsOf(limits, names...))
	r.HandleFunc("/echo", Read, func(w http.ResponseWriter, r *http.Request) { io.Copy(w, r.Body) })
	r.HandleFunc("/metrics", Local|Read, func(http.ResponseWriter, *http.Request) {})
	return r
}

// serve makes a request from another machine.
func serve(r *Router, path, token, body string) int {
	request, w := httptest.NewRequest("POST", path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	r.ServeHTTP(w, request)
	return w.Code
}

func statusOf(_ *Principal, err error) int {
	if refusal, refused := errors.AsType[*Refusal](err); refused {
		return refusal.Status
	}
	return http.StatusOK
}

func TestANewTokenIsWaitedForAndNoneIsRejectedBeforeTheFirstView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := NewKeyring(DigestOf("root"))
		early := statusOf(k.Find(t.Context(), "a"))
		time.AfterFunc(limits.UnknownTokenWait/2, func() { k.ApplyView(recordsOf(api.Limits{}, "a")) })
		if got := [...]int{early, statusOf(k.Find(t.Context(), "a")), statusOf(k.Find(t.Context(), "b"))}; got != [...]int{503, 200, 401} {
			t.Errorf("got %v", got)
		}
	})
}

type closer struct{ closed atomic.Bool }

func (c *closer) Close() error { c.closed.Store(true); return nil }

func TestTheConnectionsOfAllTokensShareOneLimitThatLocksNoneOut(t *testing.T) {
	k := routerOf(api.Limits{}, "a", "b").keyring
	k.LimitConnections(100 * connectionBytes)
	var leaves []func()
	connect := func(token string) (accepted int) {
		p, _ := k.Find(t.Context(), token)
		for range 200 {
			if leave, err := p.Connect(new(closer)); err == nil {
				leaves = append(leaves, leave)
				accepted++
			}
		}
		return accepted
	}
	if got := [...]int{connect("a"), connect("b"), connect("root")}; got != [...]int{100, 50, 200} {
		t.Errorf("they got %v", got)
	}
	for _, leave := range leaves {
		leave()
	}
	if got := connect("b"); got != 100 {
		t.Errorf("once all had left, one got %d", got)
	}
}

// A guest leaves when it is closed, as a connection does.
type guest struct{ leave func() }

func (g *guest) Close() error { g.leave(); return nil }

// connectMany returns how many of a token's attempts were accepted. It must run in a bubble.
func connectMany(p *Principal, attempts int) (accepted int) {
	for range attempts {
		g := new(guest)
		var err error
		if g.leave, err = p.Connect(g); err == nil {
			accepted++
		}
		synctest.Wait()
	}
	return accepted
}

func TestTokensThatHaveAllConnectionsGiveWayInProportionToTheirLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := NewKeyring(DigestOf("root"))
		k.LimitConnections(1000 * connectionBytes)
		withLimit := func(n int) *Principal {
			return newPrincipal(Record{Token: api.Token{Grant: api.Grant{Limits: api.Limits{Connections: n}}}}, "", &k.connections)
		}
		for range 4 {
			connectMany(withLimit(250), 250)
		}
		if got := connectMany(withLimit(1000), 1000); got < 495 || got > 505 {
			t.Errorf("a token with half of all the limits got %d of 1000", got)
		}
		for range 500 {
			connectMany(withLimit(250), fewConnections)
		}
		open := 0
		for _, places := range k.connections.byToken {
			open += places.Len()
		}
		if open != 1000 {
			t.Errorf("many tokens have %d in all", open)
		}
	})
}

func TestAGatewayOf512MBTakes5000Subscribers(t *testing.T) {
	k := routerOf(api.Limits{Connections: 5000}, "a").keyring
	k.LimitConnections(512 << 20)
	p, _ := k.Find(t.Context(), "a")
	for i := range 5000 {
		if _, err := p.Connect(new(closer)); err != nil {
			t.Fatalf("after %d: %v", i, err)
		}
	}
}

func TestRevokingATokenClosesItsConnectionsAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := routerOf(api.Limits{}, "a", "b").keyring
		var conns [3]closer
		for i, token := range []string{"a", "a", "b"} {
			p, _ := k.Find(t.Context(), token)
			if leave, _ := p.Connect(&conns[i]); i == 1 {
				leave() // a proxy has given the connection to another token
			}
		}
		k.ApplyView(recordsOf(api.Limits{}, "b"))
		time.Sleep(2 * revokeDelay)
		if got := [...]bool{conns[0].closed.Load(), conns[1].closed.Load(), conns[2].closed.Load()}; got != [...]bool{true, false, false} {
			t.Errorf("closed: %v", got)
		}
	})
}

func TestAFloodGetsItsRateAndEvenItsRefusalsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, start := routerOf(api.Limits{RequestsPerS: 10}, "flood", "calm"), time.Now()
		var served, refused atomic.Int64
		var flood sync.WaitGroup
		for range 50 {
			flood.Go(func() {
				for time.Since(start) < 10*time.Second {
					if serve(r, "/echo", "flood", "") == http.StatusOK {
						served.Add(1)
					} else {
						refused.Add(1)
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		if serve(r, "/echo", "calm", "") != http.StatusOK || time.Since(start) != 5*time.Second {
			t.Error("another token was held up")
		}
		flood.Wait()
		if served.Load() < 100 || served.Load() > 135 || refused.Load() > 500 {
			t.Errorf("%d served and %d refused", served.Load(), refused.Load())
		}
	})
}

func TestBytesAreThrottledEachWayButNotForTheRoot(t *testing.T) {
	for _, limits := range []api.Limits{{BytesInPerS: 100_000}, {BytesOutPerS: 100_000}} {
		synctest.Test(t, func(t *testing.T) {
			for token, want := range map[string]time.Duration{"a": 9 * time.Second, "root": 0} {
				start := time.Now()
				serve(routerOf(limits, "a"), "/echo", token, strings.Repeat("x", 1_000_000))
				if took := time.Since(start).Round(time.Second); took != want {
					t.Errorf("%s took %v under %+v", token, took, limits)
				}
			}
		})
	}
}

func TestMetricsNeedATokenFromAnotherMachine(t *testing.T) {
	r := routerOf(api.Limits{}, "a")
	if got := [...]int{serve(r, "/metrics", "", ""), serve(r, "/metrics", "a", "")}; got != [...]int{401, 200} {
		t.Errorf("got %v", got)
	}
}

func TestOtherOriginsMayCallOnlyTheirPrefixAndStillNeedAToken(t *testing.T) {
	r := routerOf(api.Limits{}, "a")
	open := NewRouter(NewKeyring(""))
	r.CrossOrigin, open.CrossOrigin = "/echo", "/echo"
	for _, c := range []struct {
		router                *Router
		method, path, allowed string
		status                int
	}{{r, "OPTIONS", "/echo", "*", 204}, {r, "GET", "/echo", "*", 401}, {r, "OPTIONS", "/metrics", "", 401}, {open, "OPTIONS", "/echo", "", 404}} {
		request, w := httptest.NewRequest(c.method, c.path, nil), httptest.NewRecorder()
		request.Header.Set("Origin", "https://elsewhere.example")
		c.router.ServeHTTP(w, request)
		if got := w.Header().Get("Access-Control-Allow-Origin"); got != c.allowed || w.Code != c.status {
			t.Errorf("%s %s: got %d, and %q is allowed", c.method, c.path, w.Code, got)
		}
	}
}

func TestIdleConnectionsCountAgainstTheirTokenUntilTheyClose(t *testing.T) {
	server := httptest.NewUnstartedServer(routerOf(api.Limits{Connections: 1}, "a", "b"))
	server.Listener = NewAuthenticator(server.Config, server.Listener)
	server.Start()
	defer server.Close()
	get := func(over *http.Transport, token string) int {
		request, _ := http.NewRequest("GET", server.URL+"/echo", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := over.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	first, second := new(http.Transport), new(http.Transport)
	if got := [...]int{get(first, "a"), get(second, "a"), get(second, "b")}; got != [...]int{200, 429, 200} {
		t.Errorf("got %v", got)
	}
	for first.CloseIdleConnections(); get(second, "a") != http.StatusOK; {
	}
}

func TestTheOldestOfTooManyUnauthenticatedConnectionsIsClosed(t *testing.T) {
	var unauthenticated Unauthenticated
	conns := make([]closer, maxUnauthenticated+2)
	for i := range conns {
		if leave := unauthenticated.Add(&conns[i]); i == 0 {
			leave()
		}
	}
	for i := range conns {
		if conns[i].closed.Load() != (i == 1) {
			t.Errorf("connection %d: closed is %v", i, conns[i].closed.Load())
		}
	}
}

func TestARootFileHoldsALongTokenOrADigest(t *testing.T) {
	secret, path := NewSecret(), filepath.Join(t.TempDir(), "root")
	for text, want := range map[string]Digest{secret + "\n": DigestOf(secret), string(DigestOf(secret)): DigestOf(secret), "": "", "password": "", "sha256:" + secret: ""} {
		os.WriteFile(path, []byte(text), 0o600)
		if _, digest, err := ReadRoot(path); digest != want || (err == nil) != (want != "") {
			t.Errorf("%q: %q, %v", text, digest, err)
		}
	}
}

func FuzzNoRecordMakesATokenTheRoot(f *testing.F) {
	f.Add([]byte(`{"name": "", "rights": ["public", "read"], "digest": "` + DigestOf("a") + `"}`))
	f.Fuzz(func(t *testing.T, record []byte) {
		k := NewKeyring(DigestOf("root"))
		k.ApplyView(map[string][]byte{RecordPrefix + "a": record})
		for _, p := range k.principals {
			if !p.Limited() || p.rights&^allRights != 0 {
				t.Errorf("%s gives %v", record, p.rights.Names())
			}
		}
	})
}
