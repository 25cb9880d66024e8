package signin

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/gridline/gridline/internal/lab/mockserver"
)

func load(t *testing.T, text string) (*Provider, error) {
	path := filepath.Join(t.TempDir(), "sign-in.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestAFileThatCouldNotWorkIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		`{"issuer": "http://id.example.org", "client_id": "a", "read": ["b"]}`:                        "https://",
		`{"issuer": "https://id.example.org", "read": ["b"]}`:                                         "client_id",
		`{"issuer": "https://id.example.org", "client_id": "a"}`:                                      "nobody",
		`{"issuer": "https://id.example.org", "client_id": "a", "read": ["b"], "admin": ["c"]}`:       `"admin"`,
		`{"issuer": "https://id.example.org", "client_id": "a", "read": ["b"], "session_minutes": 0}`: "session_minutes",
	} {
		if _, err := load(t, text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestOnlyAGoodIDTokenOfThisAttemptGivesItsGroupsRights(t *testing.T) {
	type claims = map[string]any
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	otherKey, _ := rsa.GenerateKey(rand.Reader, 2048)
	for _, c := range []struct {
		id, info claims
		forged   bool
		want     string
	}{
		{want: "{ann@example.org [read]} <nil>"},
		{id: claims{"groups": []string{"staff", "roads"}}, want: "[read manage]}"},
		{id: claims{"groups": "it"}, want: "[read manage administer]}"},
		{id: claims{"groups": nil}, info: claims{"sub": "7", "groups": []string{"roads"}}, want: "[read manage]}"},
		{id: claims{"groups": nil}, info: claims{"sub": "8", "groups": []string{"it"}}, want: "another person"},
		{id: claims{"groups": nil}, info: claims{"sub": "7"}, want: `in the claim "groups"`},
		{id: claims{"groups": []string{"canteen"}}, want: "only in canteen"},
		{id: claims{"email_verified": false}, want: "not verified"},
		{id: claims{"email_verified": "False"}, want: "not verified"},
		{id: claims{"email_verified": 0}, want: "not verified"},
		{id: claims{"email_verified": true}, want: "[read]}"},
		{id: claims{"email_verified": "True"}, want: "[read]}"},
		{id: claims{"groups": []int64{1<<53 + 1}}, want: "[read]}"},
		{id: claims{"groups": nil}, info: claims{"sub": "7", "groups": int64(1<<53 + 1)}, want: "[read]}"},
		{id: claims{"aud": []string{"gridline", "payroll"}, "azp": "payroll"}, want: "another client"},
		{id: claims{"aud": []string{"gridline", "payroll"}, "azp": "gridline"}, want: "[read]}"},
		{id: claims{"email": "a\nb"}, want: "no usable name"},
		{id: claims{"nonce": "other"}, want: "another attempt"},
		{id: claims{"aud": "payroll"}, want: "audience"},
		{id: claims{"iss": "https://other.example.org"}, want: "different provider"},
		{id: claims{"exp": 1}, want: "expired"},
		{forged: true, want: "signature"},
	} {
		mux := http.NewServeMux()
		server := mockserver.Start(mux)
		keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
		mux.Handle("/keys", keys)
		serve := func(path string, reply claims) {
			mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "application/json")
				json.NewEncoder(w).Encode(reply)
			})
		}
		serve("/.well-known/openid-configuration", claims{
			"issuer": server.URL, "jwks_uri": server.URL + "/keys", "token_endpoint": server.URL + "/token", "userinfo_endpoint": server.URL + "/info",
		})
		p, err := load(t, "\ufeff"+`{"issuer": "`+server.URL+`", "client_id": "gridline", "read": ["staff", "9007199254740993"], "manage": ["roads"], "administer": ["it"]}`)
		if err != nil {
			t.Fatal(err)
		}
		attempt, err := p.Begin(t.Context(), "http://localhost/")
		sent, _ := url.Parse(attempt.URL)
		if err != nil || sent.Query().Get("code_challenge_method") != "S256" || strings.Contains(attempt.URL, attempt.Verifier) {
			t.Fatalf("began %+v, %v", attempt, err)
		}
		id := claims{
			"iss": server.URL, "aud": "gridline", "sub": "7", "exp": time.Now().Add(time.Hour).Unix(), "nonce": sent.Query().Get("nonce"),
			"email": "ann@example.org", "groups": []string{"staff"},
		}
		maps.Copy(id, c.id)
		text, _ := json.Marshal(id)
		signer := map[bool]*rsa.PrivateKey{false: key, true: otherKey}[c.forged]
		serve("/token", claims{"access_token": "a", "id_token": oidctest.SignIDToken(signer, "key", oidc.RS256, string(text))})
		serve("/info", c.info)

		person, _, err := p.Finish(t.Context(), attempt)
		if got := fmt.Sprint(person, err); !strings.Contains(got, c.want) || (person.Rights == nil) != errors.Is(err, ErrRefused) {
			t.Errorf("%+v gives %s", c, got)
		}
		server.Close()
	}
}

func TestACodeIsShownOnlyInWaysThatTheProviderMayTake(t *testing.T) {
	const basic, post, none = "client_secret_basic", "client_secret_post", "none"
	for _, c := range []struct {
		secret    string
		announced []string
		want      []string // of which the last is how the client is registered
	}{
		{"", []string{none}, []string{none}},
		{"", []string{basic, post}, []string{none}},
		{"s", []string{post}, []string{post}},
		{"s", []string{basic}, []string{basic}},
		{"s", []string{post, basic}, []string{basic}},
		{"s", []string{post, basic}, []string{basic, post}},
		{"s", nil, []string{basic, post}},
	} {
		tries := make(chan string, 4)
		server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if self := "http://" + r.Host; r.Method == http.MethodGet {
				json.NewEncoder(w).Encode(map[string]any{"issuer": self, "token_endpoint": self, "token_endpoint_auth_methods_supported": c.announced})
				return
			}
			used, refusal := none, "invalid_client"
			if r.Header.Get("Authorization") != "" {
				used = basic
			} else if r.FormValue("client_secret") != "" {
				used = post
			}
			tries <- used
			if used == c.want[len(c.want)-1] {
				refusal = "invalid_grant"
			}
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"error": %q}`, refusal)
		}))
		_, _, err := (&Provider{Issuer: server.URL, ClientID: "gridline", ClientSecret: c.secret}).Finish(t.Context(), Attempt{})
		server.Close()
		var got []string
		for len(tries) > 0 {
			got = append(got, <-tries)
		}
		if !slices.Equal(got, c.want) || !errors.Is(err, ErrRefused) || strings.Count(err.Error(), "invalid_") != len(c.want) {
			t.Errorf("%+v: tried %v, and says %v", c, got, err)
		}
	}
}
