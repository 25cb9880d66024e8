package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"syscall"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

// A plainCaller changes queries over bare HTTP, and adds no revision.
type plainCaller struct {
	*harness.Cluster
	t *testing.T
}

// dial connects to a gateway. The function that it returns hands a request to the kernel, and returns one that waits for its status.
func (c plainCaller) dial(gateway int, method, id string) (send func() (status func() int)) {
	var body []byte
	if box := c.Target.City.BBox; method == http.MethodPut {
		body, _ = json.Marshal(api.Query{Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1})
	}
	request, err := http.NewRequest(method, c.Node(fmt.Sprint("gateway-", gateway)).HTTP+"/v1/queries/"+id, bytes.NewReader(body))
	check(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.ClientOptions().Token)
	conn, err := net.Dial("tcp", request.URL.Host)
	check(c.t, err)
	return func() func() int {
		check(c.t, request.Write(conn))
		return func() int {
			defer conn.Close()
			response, err := http.ReadResponse(bufio.NewReader(conn), request)
			check(c.t, err)
			return response.StatusCode
		}
	}
}

// insist repeats a request, as a 503 asks.
func (c plainCaller) insist(gateway int, method, id string) (status int) {
	c.Await("a reply", func() bool {
		status = c.dial(gateway, method, id)()()
		return status != http.StatusServiceUnavailable
	})
	return status
}

// No gateway can tell a request that a proxy held up from a new one, unless the request names a revision.
func TestACreationThatAProxyHeldUpDoesNotUndoALaterDeletionIfItNamesARevision(t *testing.T) {
	t.Parallel()
	tc := plainCaller{harness.Start(t, harness.City(3), nil), t}
	for range 20 {
		var before struct{ Revision int64 }
		_, text := request(t, http.DefaultClient, http.MethodGet, tc.Node("gateway-0").HTTP+"/v1/revision", tc.ClientOptions().Token, "")
		check(t, json.Unmarshal([]byte(text), &before))
		deliver := tc.dial(1, http.MethodPut, fmt.Sprint("late?revision=", before.Revision))
		tc.insist(0, http.MethodPut, "late")
		tc.insist(0, http.MethodDelete, "late")
		if status := deliver()(); status != http.StatusConflict || tc.insist(0, http.MethodGet, "late") != http.StatusNotFound {
			t.Fatalf("it got %d, or the query is back", status)
		}
	}
}

func TestAChangeWithoutARevisionGoesByWhenItReachedTheMachine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says when a request arrived")
	}
	t.Parallel()
	tc := plainCaller{harness.Start(t, harness.City(3), nil), t}
	for late, undo := range map[string]string{http.MethodPut: http.MethodDelete, http.MethodDelete: http.MethodPut} {
		id, want := "late-"+late, map[string]int{http.MethodPut: http.StatusNotFound, http.MethodDelete: http.StatusOK}[late]
		tc.insist(1, http.MethodPut, id)
		tc.insist(1, undo, id)
		tc.Signal("gateway-1", syscall.SIGSTOP)
		lying := tc.dial(1, late, id)()
		tc.insist(0, late, id)
		tc.insist(0, undo, id)
		tc.Signal("gateway-1", syscall.SIGCONT)
		if status := lying(); tc.insist(0, http.MethodGet, id) != want {
			t.Errorf("a %s that lay at a paused gateway got %d, and undid a later %s", late, status, undo)
		}
		if status := tc.insist(1, late, id); status >= 300 {
			t.Errorf("a %s that really is new got %d", late, status)
		}
	}
}
