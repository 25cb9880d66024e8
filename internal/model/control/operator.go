package control

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
)

// Health returns what each coordinator that answers says at /healthz, by URL. It is empty for one that is healthy.
func (c *Client) Health(ctx context.Context) map[string]string {
	var mu sync.Mutex
	health := map[string]string{}
	c.toEach(ctx, c.all(), http.MethodGet, "/healthz", func(url string, r *http.Response) {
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

func (c *Client) all() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.urls
}

// toEach sends a request to some coordinators at once, and hands over the responses that arrive.
func (c *Client) toEach(ctx context.Context, urls []string, method, path string, handle func(url string, r *http.Response)) {
	ctx, cancel := context.WithTimeout(ctx, firstTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, url := range urls {
		calls.Go(func() {
			request, err := http.NewRequestWithContext(ctx, method, url+path, nil)
			if err != nil {
				return
			}
			if response, err := c.do(request); err == nil {
				defer response.Body.Close()
				handle(url, response)
			}
		})
	}
	calls.Wait()
}
