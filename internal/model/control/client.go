package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/view"
)

const (
	// LeaderTimeout is how long a call looks for a leader, unless its context ends sooner.
	LeaderTimeout = 20 * time.Second

	firstTimeout  = 2 * time.Second // a paused leader never answers; later attempts wait longer, in case it is only slow
	retryPause    = 25 * time.Millisecond
	maxReplyBytes = 256 << 20
)

// A Client calls whichever coordinator leads. It is safe for concurrent use.
type Client struct {
	HTTP *http.Client
	// TokenOf, if set before any call, returns the token of the user for whom a call is made.
	TokenOf func(context.Context) Token
	// CurrentToken, if set before any call, is asked for the root token when a request fails.
	CurrentToken func() string

	mu     sync.Mutex
	token  string
	urls   []string
	leader string    // the best guess
	origin Origin    // from the view
	seenAt time.Time // when that came
}

// NewClient returns a client of the coordinators at the given URLs, which may also come later, by ApplyView.
func NewClient(urls ...string) *Client {
	transport := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute}
	return &Client{HTTP: &http.Client{Transport: transport}, urls: urls}
}

// dial opens a connection that drops its unsent bytes when it is closed. Otherwise the kernel would go on sending a try that was
// given up, and it could arrive seconds after a later one has succeeded, and create a query that has been deleted in between.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // it fails only if the connection has already ended
	}
	return conn, err
}

// SetCredentials sets the token or the certificate that the client presents. It must come before any call.
func (c *Client) SetCredentials(token string, security *tls.Config) {
	c.token = token
	c.HTTP.Transport.(*http.Transport).TLSClientConfig = security
}

// ApplyView takes the cluster, the revision and the coordinators' URLs from a view that has just changed by u.
func (c *Client) ApplyView(v *view.View, u *view.Update) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.origin = Origin{Cluster: v.Cluster.ID, Seen: v.Revision}
	c.seenAt = time.Now()
	if len(u.Nodes.Put) == 0 && len(u.Nodes.Drop) == 0 {
		return
	}
	var urls []string
	for _, n := range v.Nodes {
		if n.Role == view.Coordinator {
			urls = append(urls, n.HTTP)
		}
	}
	slices.Sort(urls)
	c.urls = urls
}

// Call sends a request until the leader answers it. The reply is never nil, and the error is always a *Failure.
func (c *Client) Call(ctx context.Context, request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, LeaderTimeout)
	defer cancel()
	own := *request
	c.mu.Lock()
	own.Origin = c.origin
	c.mu.Unlock()
	if c.TokenOf != nil {
		own.Origin.Token = c.TokenOf(ctx)
	}
	meant, forUser := ctx.Value(meantForKey{}).(meantFor)
	if forUser {
		own.Origin.Seen = meant.revision
	}
	for {
		reply, err := c.send(ctx, &own)
		if !reply.Stale {
			return reply, err
		}
		if !forUser {
			own.Origin.Seen = reply.Revision
		} else if own.Origin.Seen, err = c.revisionBefore(ctx, meant, own.Origin); err != nil {
			return reply, err
		}
	}
}

// send tries the coordinators in turn.
func (c *Client) send(ctx context.Context, request *Request) (*Reply, error) {
	body, err := cbor.Marshal(request)
	if err != nil || len(body) > MaxRequestBytes {
		return &Reply{}, ErrInvalid.WithDetail("the request cannot be encoded in %d bytes", MaxRequestBytes)
	}
	for start := time.Now(); ; {
		url := c.likelyLeader()
		reply, err := c.try(ctx, url, body, firstTimeout+time.Since(start)/2)
		if err == nil && reply.Failure != nil {
			return reply, reply.Failure
		}
		if err == nil {
			return reply, nil
		}
		c.tryNext(url)
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return &Reply{}, ErrUnavailable.WithDetail("no coordinator leads; the last try: %v", err)
		}
	}
}

// try asks one coordinator.
func (c *Client) try(ctx context.Context, url string, body []byte, limit time.Duration) (*Reply, error) {
	if url == "" {
		return nil, fmt.Errorf("no coordinator is known")
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/cbor")
	response, err := c.do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.200s", url, bytes.TrimSpace(text))
	}
	return Decode[Reply](text)
}

// do sends a request with the client's token. After any failure the next request has the current token, since a node
// that lacks a view cannot say that a token is wrong.
func (c *Client) do(request *http.Request) (*http.Response, error) {
	c.mu.Lock()
	token := c.token
	c.mu.Unlock()
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.HTTP.Do(request)
	if (err != nil || response.StatusCode != http.StatusOK) && c.CurrentToken != nil {
		current := c.CurrentToken()
		c.mu.Lock()
		c.token = cmp.Or(current, c.token)
		c.mu.Unlock()
	}
	return response, err
}

func (c *Client) likelyLeader() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == "" && len(c.urls) > 0 {
		c.leader = c.urls[0]
	}
	return c.leader
}

// tryNext moves from a coordinator that failed to the next one, unless another call already has.
func (c *Client) tryNext(failed string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == failed && len(c.urls) > 0 {
		c.leader = c.urls[(slices.Index(c.urls, failed)+1)%len(c.urls)]
	}
}
