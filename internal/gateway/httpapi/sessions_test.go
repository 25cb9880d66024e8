package httpapi

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/signin"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/platform/access"
)

func TestSessionsAreBoundedAndEndOneByOneOrAllTogether(t *testing.T) {
	r := newHarness(t, 0)
	r.root = access.DigestOf("root")
	first, other := r.start(), r.start()
	open := func(name string, lasts time.Duration) string {
		time.Sleep(time.Millisecond) // so that each is older than the next
		token, err := other.tokens.openSession(t.Context(), signin.Person{Name: name, Rights: []string{api.RightRead}}, lasts)
		r.must(err)
		r.must(other.catchUp(t.Context()))
		r.must(first.catchUp(t.Context()))
		return token.Secret
	}
	expect := func(want int, method, path, token string) {
		t.Helper()
		if response := r.request(method, path, "", "Authorization", "Bearer "+token); response.StatusCode != want {
			t.Errorf("%s %s gives %s", method, path, r.text(response))
		}
	}
	open("gone", -2*time.Hour)
	bo := open("bo", time.Hour)
	var ann []string
	for range sessionsPerPerson + 1 {
		ann = append(ann, open("ann/ö", time.Hour))
	}
	if kept, _ := first.tokens.records(access.SessionPrefix); len(kept) != sessionsPerPerson+1 {
		t.Errorf("%d sessions are kept", len(kept))
	}
	expect(401, "GET", "/v1/me", ann[0])
	expect(409, "POST", "/v1/me/sign-out", "root")
	expect(204, "POST", "/v1/me/sign-out", ann[1])
	expect(401, "GET", "/v1/me", ann[1])
	expect(200, "GET", "/v1/me", ann[2])
	expect(204, "DELETE", "/v1/tokens/user:ann%2F%C3%B6", "root")
	expect(404, "DELETE", "/v1/tokens/user:ann%2F%C3%B6", "root")
	expect(401, "GET", "/v1/me", ann[2])
	expect(200, "GET", "/v1/me", bo)
}

func TestARevokedPersonKeepsNoAccessThroughATokenThatTheyMade(t *testing.T) {
	r := newHarness(t, 0)
	r.root = access.DigestOf("root")
	session, err := r.start().tokens.openSession(t.Context(), signin.Person{Name: "ann", Rights: []string{api.RightAdminister}}, time.Hour)
	r.must(err)
	var spare api.Token
	made := r.request("PUT", "/v1/tokens/spare", `{"rights": ["administer"]}`, "Authorization", "Bearer "+session.Secret)
	r.must(json.NewDecoder(made.Body).Decode(&spare))
	revoked := r.request("DELETE", "/v1/tokens/user:ann", "", "Authorization", "Bearer root")
	if used := r.request("GET", "/v1/tokens", "", "Authorization", "Bearer "+spare.Secret); used.StatusCode != 401 {
		t.Errorf("revoking gives %d, and her token then gets %d", revoked.StatusCode, used.StatusCode)
	}
}

func TestRevokingAPersonReachesTheirTokensTokensButStopsNoFleet(t *testing.T) {
	r := newHarnessWithTokens(t)
	signIn := func() string {
		session, err := r.gateways[0].tokens.openSession(t.Context(), signin.Person{Name: "ann", Rights: []string{api.RightAdminister}}, time.Hour)
		r.must(err)
		return session.Secret
	}
	create := func(by, name string, rights ...string) string {
		made, err := r.as(by).CreateToken(t.Context(), name, api.Grant{Rights: rights})
		r.must(err)
		return made.Secret
	}
	ann := signIn()
	child := create(ann, "child", api.RightAdminister)
	create("root", "another", api.RightRead)
	r.must(r.as("root").EndSessions(t.Context(), "user:ann"))
	r.expect(ann, "GET /v1/tokens", "", http.StatusUnauthorized, "")
	create(child, "grandchild", api.RightRead)
	create(child, "fleet", api.RightSend, api.RightAdminister)

	r.expect(signIn(), "DELETE /v1/tokens/user:ann", "", http.StatusNoContent, "")
	tokens, err := r.as("root").Tokens(t.Context())
	left := ""
	for _, token := range tokens {
		left += fmt.Sprint(token.Name, token.Rights, token.MadeBy, ";")
	}
	if left != "another[read monitor];fleet[send]user:ann;" {
		t.Errorf("%s are left: %v", left, err)
	}
}

func TestASessionEndsOnceTheProviderHasRemovedItsPerson(t *testing.T) {
	t.Parallel()
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	var claims atomic.Pointer[string] // nil while the provider does not know her
	provider := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if r.Method == http.MethodGet {
			discovery.ServeHTTP(w, r)
		} else if text := claims.Load(); text != nil {
			fmt.Fprintf(w, `{"access_token": "a", "expires_in": 1, "refresh_token": "r", "id_token": %q}`, oidctest.SignIDToken(key, "key", oidc.RS256, *text))
		} else {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, `{"error": "invalid_grant"}`)
		}
	}))
	defer provider.Close()
	discovery.SetIssuer(provider.URL)
	r, mux := newHarnessWithTokens(t), access.NewRouter(access.NewKeyring(""))
	r.gateways[0].MountSignIn(mux, &signin.Provider{
		Issuer: provider.URL, ClientID: "gridline", Read: []string{"staff"}, NameClaim: "sub", GroupsClaim: "groups", SessionMinutes: 600,
	}, slog.New(slog.DiscardHandler))
	step := func(name string, in, out any) {
		body, _ := json.Marshal(in)
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest("POST", "http://127.0.0.1/sign-in/"+name, strings.NewReader(string(body))))
		r.must(json.Unmarshal(w.Body.Bytes(), out))
	}
	var attempt signin.Attempt
	var session api.Token
	step("begin", attempt, &attempt)
	sent, _ := url.Parse(attempt.URL)
	claims.Store(new(fmt.Sprintf(`{"iss": %q, "aud": "gridline", "sub": "ann", "groups": "staff", "exp": %d, "nonce": %q}`,
		provider.URL, time.Now().Add(time.Hour).Unix(), sent.Query().Get("nonce"))))
	step("finish", attempt, &session)
	r.expect(session.Secret, "GET /v1/me", "", http.StatusOK, "user:ann")

	claims.Store(nil)
	await(func() bool { // how soon is for package signin's tests, which have a clock of their own
		left, _ := r.gateways[0].tokens.records(access.SessionPrefix)
		return len(left) == 0
	})
	r.expect(session.Secret, "GET /v1/me", "", http.StatusUnauthorized, "")
}

func TestAFloodThroughAListedProxyKeepsNobodyElseOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := access.NewRouter(access.NewKeyring(access.DigestOf("root")))
		new(Server).MountSignIn(mux, &signin.Provider{Proxies: []string{"192.0.2.1"}}, slog.New(slog.DiscardHandler))
		limited := func(forwardedFor string) bool {
			w, r := httptest.NewRecorder(), httptest.NewRequest("POST", "/sign-in/finish", strings.NewReader("{}"))
			r.RemoteAddr, r.Header = "192.0.2.1:1", http.Header{"X-Forwarded-For": {forwardedFor}}
			mux.ServeHTTP(w, r)
			return w.Code == http.StatusTooManyRequests
		}
		for i := range 1000 {
			limited(fmt.Sprintf("2001:db8:%d::1, 198.51.100.1", i))
		}
		if flooder, person := limited("198.51.100.1"), limited("198.51.100.2"); !flooder || person {
			t.Errorf("the flooder is limited: %v, and a person: %v", flooder, person)
		}
	})
}

// 0.9.0 left such sessions when the provider gave no refresh token, or refused it without a reason.
func TestALongSessionWithoutARenewalEndsAQuarterOfAnHourAfterItBegan(t *testing.T) {
	r := newHarness(t, 0)
	r.root = access.DigestOf("root")
	gateway := r.start()
	open := func(age time.Duration, renewal []byte) string {
		secret, began := access.NewSecret(), time.Now().Add(-age)
		digest := access.DigestOf(secret)
		grant := api.Grant{Rights: []string{api.RightRead}, ExpiresMS: began.Add(10 * time.Hour).UnixMilli(), Limits: access.WithDefaults(api.Token{}.Limits)}
		record, _ := json.Marshal(access.Record{Token: api.Token{Name: "user:ann", CreatedMS: began.UnixMilli(), Grant: grant}, Digest: digest})
		if renewal != nil {
			r.must(gateway.control.SwapRecord(t.Context(), access.RenewalPrefix+string(digest), nil, renewal))
		}
		r.must(gateway.control.SwapRecord(t.Context(), access.SessionPrefix+string(digest), nil, record))
		r.must(gateway.catchUp(t.Context()))
		return secret
	}
	status := func(secret string) int {
		response := r.request("GET", "/v1/me", "", "Authorization", "Bearer "+secret)
		r.text(response)
		return response.StatusCode
	}
	confirmed, _ := json.Marshal(signin.Renewal{Every: time.Hour, ConfirmedMS: time.Now().UnixMilli()})
	checked, young, old := open(time.Hour, confirmed), open(time.Minute, nil), open(time.Hour, nil)
	for deadline := time.Now().Add(20 * time.Second); status(old) == http.StatusOK; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the old session goes on")
		}
	}
	if status(checked) != http.StatusOK || status(young) != http.StatusOK {
		t.Error("a good session has ended")
	}
}
