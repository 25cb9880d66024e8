package httpapi

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/signin"
	"github.com/gridline/gridline/internal/lab/known"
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
	known.Bug(t, "access-outlasts-its-removal")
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
