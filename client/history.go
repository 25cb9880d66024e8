package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/gridline/gridline/api"
)

// historyTimeout is added to the time of a call that may read or write many files.
const historyTimeout = 5 * time.Minute

// History returns an answer for each step of each query: first all the steps of the first query, and so on.
func (c *Client) History(ctx context.Context, r api.HistoryRequest) ([]api.Answer, error) {
	var h historyReply
	err := c.callWithin(ctx, c.options.Timeout+historyTimeout, http.MethodPost, "/v1/history", r, &h)
	return h.Answers, err
}

type historyReply api.History

// read takes the reply a line at a time, if it has an answer on each, as a gateway writes it.
func (h *historyReply) read(body io.Reader) error {
	const head, tail, longestLine = "{\"answers\":[\n", "]}", 1 << 20
	in := bufio.NewReader(body)
	if first, _ := in.Peek(len(head)); string(first) != head {
		return json.NewDecoder(in).Decode((*api.History)(h))
	}
	lines := bufio.NewScanner(in)
	lines.Buffer(make([]byte, 64<<10), longestLine)
	var p parser
	h.Answers = nil
	for lines.Scan(); lines.Scan(); {
		if string(lines.Bytes()) == tail {
			_, err := io.Copy(io.Discard, in) // so that the connection can be used again
			return err
		}
		h.Answers = append(h.Answers, api.Answer{})
		if _, err := p.parse(bytes.TrimSuffix(lines.Bytes(), []byte(",")), &h.Answers[len(h.Answers)-1]); err != nil {
			return err
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// Import adds bins that were made from old readings, and says which of them were not taken. Doing so again is harmless.
func (c *Client) Import(ctx context.Context, bins api.Import) (result api.ImportResult, err error) {
	err = c.callWithin(ctx, c.options.Timeout+historyTimeout, http.MethodPost, "/v1/history/import", bins, &result)
	return result, err
}

// ImportHistory is Import for bins from before their queries were registered, which are always taken.
func (c *Client) ImportHistory(ctx context.Context, bins api.Import) error {
	_, err := c.Import(ctx, bins)
	return err
}

// DeletedQueries lists the deleted queries whose history is still kept, the newest first. With an id it lists only the queries that had that id.
func (c *Client) DeletedQueries(ctx context.Context, id string) (all []api.DeletedQuery, err error) {
	parameters := url.Values{}
	if id != "" {
		parameters.Set("query", id)
	}
	for ; ; parameters.Set("before", fmt.Sprint(all[len(all)-1].Generation)) {
		var page api.DeletedQueries
		err := c.call(ctx, http.MethodGet, "/v1/history/deleted?"+parameters.Encode(), nil, &page)
		all = append(all, page.Queries...)
		if err != nil || !page.More || len(page.Queries) == 0 {
			return all, err
		}
	}
}

// RemoveHistory removes all the history of a deleted query, for good.
func (c *Client) RemoveHistory(ctx context.Context, id string, generation uint64) error {
	path := fmt.Sprintf("/v1/queries/%s/history?generation=%d", segment(id), generation)
	return c.callWithin(ctx, c.options.Timeout+historyTimeout, http.MethodDelete, path, nil, nil)
}

// ContinueHistory has the cluster continue another's history.
func (c *Client) ContinueHistory(ctx context.Context, r api.Continuation) (done api.Continued, err error) {
	err = c.callWithin(ctx, c.options.Timeout+historyTimeout, http.MethodPost, "/v1/history/continue", r, &done)
	return done, err
}
