package control

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/view"
)

func serve(t *testing.T, handler http.HandlerFunc) string {
	s := mockserver.Start(handler)
	t.Cleanup(s.Close)
	return s.URL
}

func leader(t *testing.T, answer func(*Request) Reply) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, _ := Decode[Request](body)
		cbor.NewEncoder(w).Encode(answer(request))
	})
}

func TestACallGetsPastADeadAPausedAndAFollowingCoordinator(t *testing.T) {
	dead := serve(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	paused := serve(t, func(_ http.ResponseWriter, r *http.Request) { io.ReadAll(r.Body); <-r.Context().Done() })
	following := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	c := NewClient(dead, paused, following, leader(t, func(*Request) Reply { return Reply{Failure: ErrNotFound.WithDetail("no")} }))
	if _, err := c.GetQuery(t.Context(), "a"); !errors.Is(err, ErrNotFound) {
		t.Fatal(err)
	}
}

func TestWithoutALeaderACallIsUnavailable(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := NewClient().Status(ctx); !errors.Is(err, ErrUnavailable) {
		t.Fatal(err)
	}
}

func TestManyQueriesGoInSeveralRequestsAndKeepTheirOrder(t *testing.T) {
	queries := make([]view.Query, 100)
	for i := range queries {
		queries[i] = view.Query{Request: make([]byte, 50_000), Spec: view.Spec{Window: i}}
	}
	c := NewClient(leader(t, func(r *Request) (reply Reply) {
		for _, q := range r.PutQueries {
			reply.Puts = append(reply.Puts, PutResult{Key: uint64(q.Window), IsNew: len(r.PutQueries) < 30})
		}
		return reply
	}))
	puts, err := c.PutQueries(t.Context(), queries)
	if err != nil || len(puts) != len(queries) {
		t.Fatal(len(puts), err)
	}
	for i, p := range puts {
		if p.Key != uint64(i) || !p.IsNew {
			t.Fatalf("result %d is %+v", i, p)
		}
	}
}

func FuzzDecode(f *testing.F) {
	seed, _ := cbor.Marshal(Request{PutQueries: []view.Query{{ID: "a"}}, WriteRecord: &RecordWrite{Key: "a/b"}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		Decode[Request](b)
		Decode[Reply](b)
	})
}

func TestATryThatIsGivenUpIsResetSoThatItCannotArriveLater(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go NewClient("http://"+listener.Addr().String()).Call(ctx, &Request{})
	conn, err := listener.Accept()
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if err != nil {
		t.Fatal(err)
	}
	giveUp()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}

func TestACallSaysWhatItHasSeenAndAsksAgainIfThatIsStale(t *testing.T) {
	origins := make(chan Origin, 10)
	c := NewClient(leader(t, func(r *Request) Reply {
		origins <- r.Origin
		return Reply{Revision: 9, Stale: r.Origin.Seen < 9}
	}))
	c.ApplyView(&view.View{Revision: 5, Cluster: view.Cluster{ID: "city"}}, &view.Update{})
	if err := c.Drain(t.Context(), "station-0"); err != nil || len(origins) != 2 {
		t.Fatalf("%d tries: %v", len(origins), err)
	}
	if first, second := <-origins, <-origins; first != (Origin{Cluster: "city", Seen: 5}) || second.Seen != 9 {
		t.Errorf("it sent %+v and %+v", first, second)
	}
}

func TestAUsersWriteThatHasWaitedIsNotSentAgainOverALaterChange(t *testing.T) {
	c := NewClient(leader(t, func(r *Request) Reply { return Reply{Revision: 9, Stale: r.Origin.Seen < 9} }))
	c.ApplyView(&view.View{Revision: 5}, &view.Update{})
	arrived, named := c.MeantForArrival(t.Context(), time.Now(), 0), MeantFor(t.Context(), 5)
	time.Sleep(time.Second)
	c.ApplyView(&view.View{Revision: 9}, &view.Update{})
	for _, ctx := range []context.Context{arrived, named} {
		if err := c.Drain(ctx, "station-0"); !errors.Is(err, ErrStale) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAWriteWithoutARevisionGoesOverAChangeOnlyIfThatCameBeforeItsArrival(t *testing.T) {
	committed := time.Now().Add(-time.Minute)
	c := NewClient(leader(t, func(r *Request) Reply {
		if r.CommitsOlderThan != 0 { // as after a request that was long on its way
			return Reply{Commits: []Commit{{9, time.Since(committed)}, {8, time.Hour}}}
		}
		return Reply{Revision: 9, Stale: r.Origin.Seen < 9}
	}))
	for _, seen := range []int64{5, 9} {
		c.ApplyView(&view.View{Revision: seen}, &view.Update{})
		for name, try := range map[string]struct {
			arrival time.Time
			most    int64
			want    error
		}{
			"after":               {time.Now(), 0, nil},
			"just before":         {committed.Add(-time.Microsecond), 0, ErrStale},
			"at an unknown time":  {time.Time{}, 0, ErrStale},
			"in an earlier pause": {time.Now(), 8, ErrStale},
		} {
			if err := c.Drain(c.MeantForArrival(t.Context(), try.arrival, try.most), "station-0"); !errors.Is(err, try.want) {
				t.Errorf("with a view at %d, one that arrived %s gets %v", seen, name, err)
			}
		}
	}
}
