// Package webhook writes alerts in their receivers' formats, and posts them to the URLs that an operator has allowed.
package webhook

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"
)

var client = newClient()

// newClient returns a client that follows no redirect, which could lead anywhere. Thousands of rules may post to one host.
func newClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	return &http.Client{Transport: transport, Timeout: 10 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// Post calls a webhook once. Its rule was checked when it was made, but perhaps by another gateway, or under an older list.
func (a Allowlist) Post(ctx context.Context, url string, body []byte) error {
	return a.call(ctx, http.MethodPost, url, body)
}

// Reach returns nil if a webhook gives any reply at all to a request that has no effect.
func (a Allowlist) Reach(ctx context.Context, url string) error {
	if err := a.call(ctx, http.MethodOptions, url, nil); err != nil && !IsReply(err.Error()) {
		return err
	}
	return nil
}

const replyPrefix = "the webhook answered "

// IsReply reports whether the text of a failure is that of a webhook which was reached.
func IsReply(failure string) bool { return strings.HasPrefix(failure, replyPrefix) }

func (a Allowlist) call(ctx context.Context, method, url string, body []byte) error {
	if err := a.Check(url); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	if response.StatusCode >= 300 {
		return errors.New(replyPrefix + response.Status)
	}
	return nil
}
