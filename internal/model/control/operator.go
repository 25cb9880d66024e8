package control

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
)

// ResumePath is where a gateway or a coordinator takes the order to go on without a coordinator that is lost.
const ResumePath = "/v1/coordinators/resume"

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

// Resume makes two coordinators go on without the third, although that may have writes which they lack.
// While a coordinator leads, only that one is given the order. Any others that wait are cut off from it, and would begin a second history.
func (c *Client) Resume(ctx context.Context) error {
	urls := c.all()
	if leader := c.findLeader(ctx); leader != "" {
		urls = []string{leader}
	}
	var accepted atomic.Bool
	c.toEach(ctx, urls, http.MethodPost, ResumePath, func(_ string, r *http.Response) {
		if r.StatusCode == http.StatusNoContent {
			accepted.Store(true)
		}
	})
	if !accepted.Load() {
		return ErrConflict.WithDetail("no coordinator is waiting for this order; see the status")
	}
	return nil
}

// findLeader returns the URL of a coordinator that confirms its term, if one soon does.
func (c *Client) findLeader(ctx context.Context) (leader string) {
	body, _ := cbor.Marshal(&Request{})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	urls := c.all()
	found := make(chan string, len(urls))
	for _, url := range urls {
		go func() {
			if _, err := c.try(ctx, url, body, firstTimeout); err != nil {
				url = ""
			}
			found <- url
		}()
	}
	for i := 0; i < len(urls) && leader == ""; i++ {
		leader = <-found
	}
	return leader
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
