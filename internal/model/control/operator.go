package control

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
)

// ResumePath is where a gateway or a coordinator takes the order to go on without a coordinator that is lost.
const ResumePath = "/v1/coordinators/resume"

// Health returns what each coordinator that answers says at /healthz, by URL. It is empty for one that is healthy.
func (c *Client) Health(ctx context.Context) map[string]string {
	var mu sync.Mutex
	health := map[string]string{}
	c.toAll(ctx, http.MethodGet, "/healthz", func(url string, r *http.Response) {
		text, _ := io.ReadAll(io.LimitReader(r.Body, 1000))
		if r.StatusCode == http.StatusOK {
			text = nil
		}
		mu.Lock()
		defer mu.Unlock()
		health[url] = strings.TrimSpace(string(text))
	})
	return health
}

// Resume makes two coordinators go on without the third, although that may have writes which they lack.
func (c *Client) Resume(ctx context.Context) error {
	var accepted atomic.Bool
	c.toAll(ctx, http.MethodPost, ResumePath, func(_ string, r *http.Response) {
		if r.StatusCode == http.StatusNoContent {
			accepted.Store(true)
		}
	})
	if !accepted.Load() {
		return ErrConflict.WithDetail("no coordinator is waiting for this order; see the status")
	}
	return nil
}

// toAll sends a request to every coordinator at once, and hands over the responses that arrive.
func (c *Client) toAll(ctx context.Context, method, path string, handle func(url string, r *http.Response)) {
	ctx, cancel := context.WithTimeout(ctx, firstTimeout)
	defer cancel()
	c.mu.Lock()
	urls := c.urls
	c.mu.Unlock()
	var calls sync.WaitGroup
	for _, url := range urls {
		calls.Go(func() {
			request, err := http.NewRequestWithContext(ctx, method, url+path, nil)
			if err != nil {
				return
			}
			if c.token != "" {
				request.Header.Set("Authorization", "Bearer "+c.token)
			}
			if response, err := c.HTTP.Do(request); err == nil {
				defer response.Body.Close()
				handle(url, response)
			}
		})
	}
	calls.Wait()
}
