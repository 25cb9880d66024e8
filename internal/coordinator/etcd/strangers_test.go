package etcd

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// embedOneOfThree opens the port of a member that never starts.
func embedOneOfThree(t *testing.T) (e *Embedded, url string) {
	e, err := Embed(testConfig(t, "a", map[string]string{"b": "http://127.0.0.1:1", "c": "http://127.0.0.1:2"}))
	must(t, err)
	t.Cleanup(e.Close)
	return e, e.config.Peers["a"]
}

func TestAWebPageCannotTakeAMembersName(t *testing.T) {
	e, url := embedOneOfThree(t)
	for _, header := range []http.Header{{"Accept": {"image/*"}}, {"Accept": {""}}, {"Sec-Fetch-Mode": {"no-cors"}}, {"Origin": {"null"}}} {
		request, _ := http.NewRequest("GET", url+statusPath+"?name=b&number=1000&run=1", nil)
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusForbidden || e.status().Holders["b"].Run != 0 {
			t.Errorf("with %v: status %d, and the holders are %v", header, response.StatusCode, e.status().Holders)
		}
	}
}

func TestTheOldestOfTooManySilentConnectionsIsClosed(t *testing.T) {
	e, _ := embedOneOfThree(t)
	var oldest net.Conn
	for i := range 2049 {
		near, far := net.Pipe()
		e.server.ConnState(near, http.StateNew)
		if i == 0 {
			oldest = far
		}
	}
	if err := oldest.SetDeadline(time.Time{}); err == nil || !strings.Contains(err.Error(), "closed") {
		t.Errorf("it is still open: %v", err)
	}
}
