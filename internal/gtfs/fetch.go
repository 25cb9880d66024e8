package gtfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const (
	maxFeedBytes = 32 << 20
	fetchTimeout = 20 * time.Second
	maxRedirects = 10
	// longestWait keeps one wrong Retry-After from silencing the bridge for days.
	longestWait = time.Hour
)

// A BusyError is a refusal in which the feed's server says how long to stay away.
type BusyError struct {
	Status string
	Wait   time.Duration
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("the feed's server answers %s, and is left alone for %v as it asks", e.Status, e.Wait)
}

// A fetching is a fetch in the background. Its results may be read once running has ended.
type fetching struct {
	began   time.Time
	running context.Context
	feed    *feed
	err     error
}

func (b *Bridge) startFetch(ctx context.Context) *fetching {
	running, done := context.WithCancel(context.Background())
	f := &fetching{began: time.Now(), running: running}
	go func() {
		defer done()
		f.feed, f.err = b.fetch(ctx)
	}()
	return f
}

// fetch returns nil if the feed has not changed. Its errors leave out the URL, which often holds a key.
func (b *Bridge) fetch(ctx context.Context) (*feed, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response, withheld, err := b.get(ctx)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err
	}
	if err != nil {
		return nil, fmt.Errorf("fetching the feed: %w", err)
	}
	defer response.Body.Close()
	switch wait := retryAfter(response.Header); {
	case response.StatusCode == http.StatusOK:
	case response.StatusCode == http.StatusNotModified:
		return nil, nil
	case wait > 0:
		return nil, &BusyError{response.Status, wait}
	case withheld:
		return nil, fmt.Errorf("the feed redirects to %s, which is not given --header and answers %s: if you trust it, give its URL", response.Request.URL.Host, response.Status)
	default:
		return nil, fmt.Errorf("the feed's server answers %s", response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxFeedBytes+1))
	if err != nil {
		return nil, fmt.Errorf("reading the feed: %w", err)
	}
	if len(body) > maxFeedBytes {
		return nil, fmt.Errorf("the feed is larger than %d MiB", maxFeedBytes>>20)
	}
	feed, err := decode(body)
	if err == nil {
		b.validators = validatorsOf(response.Header)
	}
	return feed, err
}

// get asks for the feed. The agency's key is withheld from any other server that a redirect names.
func (b *Bridge) get(ctx context.Context) (response *http.Response, withheld bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.URL, nil)
	if err != nil {
		return nil, false, err
	}
	maps.Copy(request.Header, b.Header)
	request.Header.Del("Accept-Encoding") // The client asks for gzip by itself, and unpacks the reply only if it has.
	maps.Copy(request.Header, b.validators)
	client := http.Client{CheckRedirect: func(next *http.Request, before []*http.Request) error {
		if len(before) >= maxRedirects {
			return errors.New("too many redirects")
		}
		next.Header.Del("Referer") // its query may hold the key
		withheld = withheld || len(b.Header) > 0 && !sameServer(request.URL, next.URL)
		if withheld {
			for name := range b.Header {
				next.Header.Del(name)
			}
		}
		return nil
	}}
	response, err = client.Do(request)
	return response, withheld, err
}

// sameServer also allows the usual move from http to https.
func sameServer(from, to *url.URL) bool {
	return from.Host == to.Host && (from.Scheme == to.Scheme || to.Scheme == "https")
}

func validatorsOf(reply http.Header) http.Header {
	// Last-Modified is in whole seconds, so it is used only for want of an ETag.
	if etag := reply.Get("ETag"); etag != "" {
		return http.Header{"If-None-Match": {etag}}
	} else if modified := reply.Get("Last-Modified"); modified != "" {
		return http.Header{"If-Modified-Since": {modified}}
	}
	return nil
}

// retryAfter returns the wait that a reply asks for, in seconds or as a date. It is not positive if there is none.
func retryAfter(reply http.Header) time.Duration {
	text := reply.Get("Retry-After")
	if date, err := http.ParseTime(text); err == nil {
		return min(time.Until(date).Round(time.Second), longestWait)
	}
	seconds, _ := strconv.ParseUint(text, 10, 32)
	return min(time.Duration(seconds)*time.Second, longestWait)
}
