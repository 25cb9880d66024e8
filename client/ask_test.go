package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

// scriptedGateway gives some replies in turn, each a status and a body, and notes the calls.
func scriptedGateway(t *testing.T, calls chan<- string, replies ...string) string {
	next := make(chan string, len(replies))
	for _, reply := range replies {
		next <- reply
	}
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls <- r.Method + " " + r.URL.Path
		reply := <-next
		status, _ := strconv.Atoi(reply[:3])
		w.WriteHeader(status)
		io.WriteString(w, reply[3:])
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func askScripted(ctx context.Context, t *testing.T, progress func(float64), gateways ...[]string) (answers []api.Answer, calls []string, err error) {
	noted, o := make(chan string, 20), Options{}
	for _, replies := range gateways {
		o.API = append(o.API, scriptedGateway(t, noted, replies...))
	}
	c, err := New(o)
	if err == nil {
		answers, err = c.AskPeriod(ctx, api.Question{Period: api.Period{ToMS: 300_000}}, progress)
	}
	for len(noted) > 0 {
		calls = append(calls, <-noted)
	}
	return answers, calls, err
}

func TestAJobThatAGatewayLosesIsBegunAgainAtAnother(t *testing.T) {
	var shares []float64
	answers, calls, err := askScripted(t.Context(), t, func(share float64) { shares = append(shares, share) },
		[]string{`202{"id":"a","progress":0.5}`, `404{}`, `404{}`},
		[]string{`202{"id":"b","progress":0.1}`, `202{"id":"b","progress":0.9}`, `200{"answers":[{"count":7}]}`, `204`})
	want := []string{"POST /v1/ask", "GET /v1/ask/a", "DELETE /v1/ask/a", "POST /v1/ask", "GET /v1/ask/b", "GET /v1/ask/b", "DELETE /v1/ask/b"}
	if err != nil || len(answers) != 1 || answers[0].Count != 7 || !slices.Equal(calls, want) || !slices.Equal(shares, []float64{0.5, 0.1, 0.9}) {
		t.Errorf("%+v, %v, after %q and %v", answers, err, calls, shares)
	}
}

func TestAJobIsCancelledWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, calls, err := askScripted(ctx, t, func(float64) { cancel() }, []string{`202{"id":"a"}`, `204`}, nil)
	if !errors.Is(err, context.Canceled) || !slices.Equal(calls, []string{"POST /v1/ask", "DELETE /v1/ask/a"}) {
		t.Errorf("%v, after %q", err, calls)
	}
}
