package gtfs

import (
	"compress/gzip"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/mockserver"
)

func serve(t *testing.T, handle http.HandlerFunc) string {
	server := mockserver.Start(handle)
	t.Cleanup(server.Close)
	return server.URL
}

func TestTheKeyFollowsARedirectOnlyWithinItsServer(t *testing.T) {
	other := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Key") != "" || r.Referer() != "" {
			t.Errorf("another server got %v", r.Header)
		}
		w.WriteHeader(http.StatusForbidden)
	})
	agency := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Key") != "secret" {
			t.Errorf("the agency got %v for %s", r.Header, r.URL)
		}
		http.Redirect(w, r, map[string]string{"/old": "/new?key=secret", "/new": other}[r.URL.Path], http.StatusFound)
	})
	b := Bridge{URL: agency + "/old?key=secret", Header: http.Header{"X-Key": {"secret"}}}
	if _, err := b.fetch(t.Context()); err == nil || !strings.Contains(err.Error(), "not given --header") || strings.Contains(err.Error(), "secret") {
		t.Error(err)
	}
}

func TestAServerThatAsksForAPauseIsUnderstood(t *testing.T) {
	for text, want := range map[string]time.Duration{"60": time.Minute, "999999": longestWait, time.Now().Add(48 * time.Hour).UTC().Format(http.TimeFormat): longestWait} {
		b := Bridge{URL: serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", text)
			w.WriteHeader(http.StatusTooManyRequests)
		})}
		_, err := b.fetch(t.Context())
		if busy, ok := errors.AsType[*BusyError](err); !ok || busy.Wait != want {
			t.Errorf("after %s: %v", text, err)
		}
	}
}

func TestAFeedThatHasADateIsFetchedOnlyWhenThatChanges(t *testing.T) {
	modified := time.Unix(noon, 0)
	b := Bridge{URL: serve(t, func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", modified, strings.NewReader(string(feedOf())))
	})}
	for i, wantFeed := range []bool{true, false, true} {
		if feed, err := b.fetch(t.Context()); err != nil || (feed != nil) != wantFeed {
			t.Errorf("fetch %d: %v, %v", i, feed, err)
		}
		modified = modified.Add(time.Duration(i) * time.Second)
	}
}

func TestAUsersAcceptEncodingDoesNotKeepTheFeedPacked(t *testing.T) {
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Accept-Encoding"); got != "gzip" {
			t.Errorf("the bridge accepts %q", got)
		}
		w.Header().Set("Content-Encoding", "gzip")
		packed := gzip.NewWriter(w)
		packed.Write(feedOf())
		packed.Close()
	}))
	defer server.Close()
	if _, err := (&Bridge{URL: server.URL, Header: http.Header{"Accept-Encoding": {"gzip, br"}}}).fetch(t.Context()); err != nil {
		t.Error(err)
	}
}
