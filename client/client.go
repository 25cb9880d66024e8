// Package client is the Go client of a Gridline cluster. The types of its requests and replies are in package api.
//
// A Client is given the URLs of several gateways. They are interchangeable, so every call moves
// on to the next one when a gateway is down or cannot serve, and every call is safe to repeat.
// Readings go to stations instead, through a Sender. The examples show both.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
)

// Options say where a cluster is and how to prove who is asking.
type Options struct {
	API   []string    // the gateways' URLs
	Token string      // sent as a bearer token, if not empty
	TLS   *tls.Config // for https URLs; nil trusts the system's roots

	// Timeout is how long one gateway is given for one call before the next is tried. The default is 15 s.
	Timeout time.Duration
}

// A Client talks to a cluster's gateways. It is safe for concurrent use.
type Client struct {
	options Options
	http    *http.Client
	current atomic.Int64    // the index of the gateway that served last
	heard   []atomic.Uint64 // how often subscriptions have heard from each gateway
	moving  chan struct{}   // has an item for each subscription that is looking for a gateway
}

// New checks the options. It makes no connection.
func New(o Options) (*Client, error) {
	if len(o.API) == 0 {
		return nil, errors.New("no gateway's URL was given")
	}
	urls := make([]string, len(o.API))
	for i, gatewayURL := range o.API {
		u, err := url.Parse(gatewayURL)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a gateway's URL, such as http://127.0.0.1:8410", gatewayURL)
		}
		urls[i] = strings.TrimRight(gatewayURL, "/")
	}
	o.API = urls
	o.Timeout = cmp.Or(o.Timeout, 15*time.Second)
	return &Client{options: o, moving: make(chan struct{}, maxMoving), heard: make([]atomic.Uint64, len(urls)), http: &http.Client{Transport: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		TLSClientConfig:     o.TLS,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}}}, nil
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// StatusOf returns the HTTP status of the Problem in err, or 0 if there is none.
func StatusOf(err error) int {
	if p, ok := errors.AsType[*api.Problem](err); ok {
		return p.Status
	}
	return 0
}

// final reports whether every gateway would give the same outcome.
func final(err error) bool {
	status := StatusOf(err)
	return err == nil || status >= 400 && status < 500
}

// call makes a JSON request of each gateway in turn until one gives a final outcome.
func (c *Client) call(ctx context.Context, method, path string, in, out any) error {
	return c.callWithin(ctx, c.options.Timeout, method, path, in, out)
}

func (c *Client) callWithin(ctx context.Context, timeout time.Duration, method, path string, in, out any) (err error) {
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	return c.anyGateway(ctx, func(gatewayURL string) error { return c.callOnce(ctx, timeout, method, gatewayURL+path, body, out) })
}

func (c *Client) callOnce(ctx context.Context, timeout time.Duration, method, url string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := c.request(ctx, method, url, body)
	if err != nil {
		return err
	}
	defer reply.Close()
	if large, ok := out.(interface{ read(io.Reader) error }); ok {
		return large.read(reply)
	}
	text, err := io.ReadAll(reply)
	if err != nil || out == nil || len(text) == 0 && method == http.MethodPost {
		return err
	}
	return json.Unmarshal(text, out)
}

// anyGateway tries each gateway once, starting with the one that served last.
func (c *Client) anyGateway(ctx context.Context, try func(gatewayURL string) error) error {
	var failures []error
	var unknownToken error // a gateway may not have heard of a new token
	first := int(c.current.Load())
	for i := range c.options.API {
		at := (first + i) % len(c.options.API)
		err := try(c.options.API[at])
		if StatusOf(err) == http.StatusUnauthorized {
			unknownToken = err
			continue
		}
		if final(err) {
			c.current.Store(int64(at))
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failures = append(failures, err)
	}
	if unknownToken != nil {
		return unknownToken
	}
	return fmt.Errorf("no gateway could serve: %w", errors.Join(failures...))
}

// A reply is the body of a successful response, with its header.
type reply struct {
	io.ReadCloser
	header http.Header
}

// request makes one request, and turns a refusal into a Problem. The caller decodes any of the encodings that it accepts.
func (c *Client) request(ctx context.Context, method, url string, body []byte, encodings ...string) (reply, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	request.Header["Accept-Encoding"] = encodings
	if c.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.options.Token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return reply{}, err
	}
	isPage := response.StatusCode == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html")
	if response.StatusCode < 300 && !isPage {
		return reply{response.Body, response.Header}, nil
	}
	defer response.Body.Close()
	problem := &api.Problem{Title: http.StatusText(response.StatusCode)}
	_ = json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(problem) // a proxy's refusal may not be JSON
	// A gateway's own 404 says what it lacks.
	if isPage || response.StatusCode == http.StatusNotFound && problem.Detail == "" && len(problem.Errors) == 0 {
		return reply{}, fmt.Errorf("%s says %s, and is no gateway or a proxy that cannot reach one", request.URL.Host, response.Status)
	}
	problem.Status = response.StatusCode
	return reply{}, problem
}
