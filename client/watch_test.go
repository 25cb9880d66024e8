package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
)

func TestWhichAnswersAreNewWhenAGenerationGoesBack(t *testing.T) {
	type windows = [][2]int64 // of generation and second
	for name, c := range map[string]struct{ streamed, want windows }{
		"a change is undone": {
			windows{{1, 1}, {2, 2}, {2, 3}, {1, 2}, {1, 3}, {1, 4}, {1, 4}, {1, 5}},
			windows{{1, 1}, {2, 2}, {2, 3}, {1, 4}, {1, 5}},
		},
		"a gateway still has the generation that was lost": {
			windows{{2, 1}, {1, 2}, {1, 3}, {2, 1}, {2, 2}, {1, 3}, {2, 3}, {2, 4}, {1, 4}, {1, 5}},
			windows{{2, 1}, {1, 2}, {1, 3}, {2, 4}, {1, 5}},
		},
		"a change that was heard of late is undone": {
			windows{{1, 1}, {1, 2}, {1, 3}, {1, 4}, {2, 2}, {2, 3}, {1, 4}, {1, 5}},
			windows{{1, 1}, {1, 2}, {1, 3}, {1, 4}, {2, 2}, {2, 3}, {1, 5}},
		},
	} {
		var p position
		got := slices.DeleteFunc(c.streamed, func(w [2]int64) bool { return !p.advance(&api.Answer{Generation: uint64(w[0]), EndMS: w[1] * 1000}) })
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAGapLeavesOutTheWindowsThatWereRead(t *testing.T) {
	for _, generation := range []uint64{1, 2} {
		var p position
		p.advance(&api.Answer{Generation: 2, EndMS: 60_000})
		if gap := (api.Answer{Generation: generation, Status: api.Gap, FirstEndMS: 1000, EndMS: 63_000}); !p.advance(&gap) || gap.FirstEndMS != 61_000 {
			t.Errorf("got %+v", gap)
		}
	}
}

func TestAGatewayThatDoesNotKnowTheTokenIsPassedOver(t *testing.T) {
	stale := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer stale.Close()
	// It ends each stream after one answer, and refuses the token after two.
	var streams atomic.Int64
	current := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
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
