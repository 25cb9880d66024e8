package signin

import (
	"net/http"
	"testing"
)

func TestOnlyListedProxiesAreBelieved(t *testing.T) {
	const rest = `{"issuer": "https://id.example.org", "client_id": "a", "read": ["b"], "proxies": `
	if _, err := load(t, rest+`["proxy.example.org"]}`); err == nil {
		t.Error("a name is accepted")
	}
	p, err := load(t, rest+`["10.0.0.0/24", "::1"]}`)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		peer, want string
		forwarded  []string
	}{
		{"192.0.2.1:5", "192.0.2.1:0", []string{"192.0.2.9"}},
		{"10.0.0.1:5", "10.0.0.1:0", nil},
		{"10.0.0.1:5", "10.0.0.1:0", []string{"192.0.2.9, unknown"}},
		{"10.0.0.1:5", "192.0.2.1:0", []string{"192.0.2.9, 10.0.0.2, 192.0.2.1"}},
		{"[::1]:5", "192.0.2.1:0", []string{"192.0.2.9", "192.0.2.1:77, ::ffff:10.0.0.2"}},
	} {
		if got := p.Caller(&http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": c.forwarded}}); got != c.want {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}
