package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestAGatewayThatDoesNotKnowTheTokenIsPassedOver(t *testing.T) {
	stale := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer stale.Close()
	// It ends each stream after one answer, and refuses the token after two.
	var streams atomic.Int64
	current := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if n := streams.Add(1); n > 2 {
			w.WriteHeader(http.StatusUnauthorized)
		} else {
			fmt.Fprintf(w, "data: {\"query\":\"q\",\"status\":\"empty\",\"generation\":1,\"end_ms\":%d}\n\n", 1000*n)
		}
	}))
	defer current.Close()
	c, err := New(Options{API: []string{stale.URL, current.URL}})
	if err != nil {
		t.Fatal(err)
	}
	s, err := c.Watch(t.Context(), WatchOptions{Queries: []string{"q"}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	answers := 0
	for _, err = s.Next(); err == nil; _, err = s.Next() {
		answers++
	}
	if answers != 2 || StatusOf(err) != http.StatusUnauthorized {
		t.Errorf("got %d answers, and then %v", answers, err)
	}
}

func TestASubscriptionOutlastsItsTokensLimitsAndAProxy(t *testing.T) {
	var requests atomic.Int64
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked api.WatchRequest
		json.NewDecoder(r.Body).Decode(&asked)
		if n := requests.Add(1); n == 2 || n == 3 {
			w.WriteHeader(http.StatusTooManyRequests)
		} else if n == 4 {
			http.NotFound(w, r)
		} else if len(asked.AfterMSOf) > 0 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		} else {
			for end := range n {
				fmt.Fprintf(w, "data: {\"query\":\"q\",\"status\":\"empty\",\"generation\":1,\"end_ms\":%d}\n\n", 1000*(end+1))
			}
		}
	}))
	defer gateway.Close()
	c, _ := New(Options{API: []string{gateway.URL}})
	s, err := c.Watch(t.Context(), WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for _, want := range []int64{1000, 2000} {
		if a, err := s.Next(); err != nil || a.EndMS != want {
			t.Fatalf("got the window that ends at %d, and %v", a.EndMS, err)
		}
	}
}

func TestAStreamWithoutPositionsKeepsTheOrderItselfOnceItHasCaughtUp(t *testing.T) {
	type window struct {
		generation uint64
		endMS      int64
	}
	// The second stream repeats a window, and then has another query under the id. The third begins with a change that was heard of late.
	streams := [][]window{{{1, 4000}}, {{1, 4000}, {1, 5000}, {2, 3000}}, {{3, 3000}, {3, 6000}}}
	var opened atomic.Int64
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked api.WatchRequest
		json.NewDecoder(r.Body).Decode(&asked)
		if len(asked.AfterMSOf) > 0 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		for _, a := range streams[min(opened.Add(1)-1, 2)] {
			fmt.Fprintf(w, "data: {\"query\":\"q\",\"status\":\"empty\",\"generation\":%d,\"end_ms\":%d}\n\n", a.generation, a.endMS)
		}
	}))
	defer gateway.Close()
	c, _ := New(Options{API: []string{gateway.URL}})
	s, err := c.Watch(t.Context(), WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for _, want := range []window{{1, 4000}, {1, 5000}, {2, 3000}, {3, 6000}} {
		if a, err := s.Next(); err != nil || (window{a.Generation, a.EndMS}) != want {
			t.Fatalf("got %d at %d, and %v; want %v", a.Generation, a.EndMS, err, want)
		}
	}
}
