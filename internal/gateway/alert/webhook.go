package alert

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
)

const postTimeout = 10 * time.Second

// The second opens a connection for each post.
var webhooks, webhooksAfresh = newWebhookClient(true), newWebhookClient(false)

// newWebhookClient returns a client that follows no redirect, which could lead anywhere.
func newWebhookClient(keepAlive bool) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives, transport.ExpectContinueTimeout = !keepAlive, unaskedWait
	return &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

type webhook struct {
	url, format string
	allowed     Allowlist
	handshake   handshake
}

// post calls the webhook once. Unless connected is nil, a new connection is opened, and nothing is sent on it if that then reports false.
func (c *webhook) post(ctx context.Context, connected func() bool, notifications []*Notification) error {
	// The rule was checked when it was made, but perhaps by another gateway, or under an older list.
	if err := c.allowed.Check(c.url); err != nil {
		return err
	}
	body, err := encode(c.format, notifications)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	client := webhooks
	var calledOff atomic.Bool
	if connected != nil {
		client, ctx = webhooksAfresh, httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			if !connected() {
				calledOff.Store(true)
				info.Conn.Close()
			}
		}})
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	var response *http.Response
	if c.format == api.AlertmanagerFormat {
		response, err = c.handshake.do(client, request, slices.ContainsFunc(notifications, func(n *Notification) bool { return n.Status == resolved }))
	} else {
		response, err = client.Do(request)
	}
	if err != nil && calledOff.Load() {
		return errPutOff
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	if response.StatusCode >= 300 {
		return fmt.Errorf("the webhook answered %s", response.Status)
	}
	return nil
}
