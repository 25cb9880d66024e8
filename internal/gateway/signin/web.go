package signin

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"
)

// Timeout bounds one step of signing in, or one check of a session.
const Timeout = 20 * time.Second

// NewClient returns a client for requests to the provider. Callers share what that publishes for a second,
// so the steps that need nothing else cost it the same however many there are.
func NewClient(transport http.RoundTripper) *http.Client {
	return &http.Client{Timeout: Timeout / 2, Transport: &sharedReads{next: transport, byURL: map[string]*sharedRead{}}}
}

// sharedReads is an HTTP transport that lets requests for the same URL share one response for a short time.
type sharedReads struct {
	next  http.RoundTripper
	mu    sync.Mutex
	byURL map[string]*sharedRead
}

// A sharedRead is one response that sharedReads shares.
type sharedRead struct {
	done     chan struct{}
	response *http.Response
	body     []byte
	err      error
	until    time.Time // zero until it is done; guarded by the lock of sharedReads
}

func (s *sharedReads) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet {
		return s.next.RoundTrip(r)
	} else if r.Header.Get("Authorization") != "" {
		return s.askUserInfo(r)
	}
	s.mu.Lock()
	maps.DeleteFunc(s.byURL, func(_ string, read *sharedRead) bool { return !read.until.IsZero() && time.Now().After(read.until) })
	read := s.byURL[r.URL.String()]
	if read == nil {
		read = &sharedRead{done: make(chan struct{})}
		s.byURL[r.URL.String()] = read
		go s.fetch(r.Clone(context.Background()), read)
	}
	s.mu.Unlock()
	select {
	case <-read.done:
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	if read.err != nil {
		return nil, read.err
	}
	own := *read.response
	own.Header, own.Body, own.Request = own.Header.Clone(), io.NopCloser(bytes.NewReader(read.body)), r
	return &own, nil
}

// askUserInfo sends a request to the provider's UserInfo endpoint, and turns a refusal into ErrRefused. The library's errors do not tell a
// refusal from an outage.
func (s *sharedReads) askUserInfo(r *http.Request) (*http.Response, error) {
	response, err := s.next.RoundTrip(r)
	if err == nil && response.StatusCode >= http.StatusBadRequest && !isOutage(response.StatusCode) {
		response.Body.Close()
		return nil, refused("the provider's UserInfo endpoint says %s", response.Status)
	}
	return response, err
}

// fetch gets a shared response. It goes on if its first caller hangs up, since anybody could otherwise make it fail for all.
func (s *sharedReads) fetch(r *http.Request, read *sharedRead) {
	ctx, cancel := context.WithTimeout(r.Context(), Timeout/2)
	defer cancel()
	r.Cancel = nil //lint:ignore SA1019 a client with a timeout sets it
	if read.response, read.err = s.next.RoundTrip(r.WithContext(ctx)); read.err == nil {
		read.body, read.err = io.ReadAll(io.LimitReader(read.response.Body, 1<<20))
		read.response.Body.Close()
	}
	s.mu.Lock()
	read.until = time.Now().Add(time.Second)
	s.mu.Unlock()
	close(read.done)
}
