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

func TestAChangeWithoutARevisionGoesByWhenItReachedTheMachine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says when a request arrived")
	}
	t.Parallel()
	tc := harness.Start(t, harness.City(3), nil)
	box := tc.Target.City.BBox
	query, err := json.Marshal(api.Query{Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1})
	check(t, err)
	// send hands a request to a gateway's kernel, and returns a function that waits for its status.
	send := func(gateway int, method, id string) (status func() int) {
		var body []byte
		if method == http.MethodPut {
			body = query
		}
		request, err := http.NewRequest(method, tc.Node(fmt.Sprint("gateway-", gateway)).HTTP+"/v1/queries/"+id, bytes.NewReader(body))
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+tc.ClientOptions().Token)
		conn, err := net.Dial("tcp", request.URL.Host)
		check(t, err)
		check(t, request.Write(conn))
		return func() int {
			defer conn.Close()
			response, err := http.ReadResponse(bufio.NewReader(conn), request)
			check(t, err)
			return response.StatusCode
		}
	}
	// insist repeats a request, as a 503 asks.
	insist := func(gateway int, method, id string) (status int) {
		tc.Await("a reply", func() bool {
			status = send(gateway, method, id)()
			return status != http.StatusServiceUnavailable
		})
		return status
	}
	for late, undo := range map[string]string{http.MethodPut: http.MethodDelete, http.MethodDelete: http.MethodPut} {
		id, want := "late-"+late, map[string]int{http.MethodPut: http.StatusNotFound, http.MethodDelete: http.StatusOK}[late]
		insist(1, http.MethodPut, id)
		insist(1, undo, id)
		tc.Signal("gateway-1", syscall.SIGSTOP)
		lying := send(1, late, id)
		insist(0, late, id)
		insist(0, undo, id)
		tc.Signal("gateway-1", syscall.SIGCONT)
		if status := lying(); insist(0, http.MethodGet, id) != want {
			t.Errorf("a %s that lay at a paused gateway got %d, and undid a later %s", late, status, undo)
		}
		if status := insist(1, late, id); status >= 300 {
			t.Errorf("a %s that really is new got %d", late, status)
		}
	}
}
