package control

import (
	"context"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A PutResult is the outcome of storing one query. Unless it failed, Key, Created and FirstEnd describe the stored query.
type PutResult struct {
	_        struct{} `cbor:",toarray"`
	Failure  *Failure // ErrConflict if the id is taken by a query with another Request
	IsNew    bool     // this attempt created the query
	Key      uint64
	Created  int64
	FirstEnd reading.Second
}

// Fill copies the assigned fields into q.
func (p PutResult) Fill(q *view.Query) { q.Key, q.Created, q.FirstEnd = p.Key, p.Created, p.FirstEnd }

// PutQuery makes a checked query durable, and fills in its Key, Created and FirstEnd. A query that
// is Once keeps a FirstEnd that it already has. If the id is taken by a query with the same
// Request, that one's fields are filled in, and isNew is false. It returns
// ErrOverLimit if the queries of its Owner would cost more than that token may spend.
func (c *Client) PutQuery(ctx context.Context, q *view.Query) (isNew bool, err error) {
	puts, err := c.PutQueries(ctx, []view.Query{*q})
	if err != nil {
		return false, err
	}
	if puts[0].Failure != nil {
		return false, puts[0].Failure
	}
	puts[0].Fill(q)
	return puts[0].IsNew, nil
}

// PutQueries is PutQuery for any number of queries, each of which succeeds or fails by itself.
// With an error come the results of the queries before it.
func (c *Client) PutQueries(ctx context.Context, queries []view.Query) ([]PutResult, error) {
	return c.ReplaceQueries(ctx, queries, nil)
}

// ReplaceQueries is PutQueries, but a new query may replace the one that has its id. ends has, by id, the key of each query to be replaced.
// If a new query is refused, the old one stays.
func (c *Client) ReplaceQueries(ctx context.Context, queries []view.Query, ends map[string]uint64) ([]PutResult, error) {
	puts := make([]PutResult, 0, len(queries))
	for len(queries) > 0 {
		n := batchLength(queries)
		reply, err := c.Call(ctx, &Request{PutQueries: queries[:n], Ends: ends})
		if err != nil {
			return puts, err
		}
		if len(reply.Puts) != n {
			return puts, ErrUnavailable.WithDetail("the leader answered for %d of %d queries", len(reply.Puts), n)
		}
		puts = append(puts, reply.Puts...)
		queries = queries[n:]
	}
	return puts, nil
}

// batchLength is how many of the queries make about a megabyte, which etcd commits well within one attempt's timeout.
func batchLength(queries []view.Query) int {
	size := 0
	for i := range queries {
		size += Size(&queries[i])
		if size > 1<<20 {
			return max(i, 1)
		}
	}
	return len(queries)
}

// Size is an upper estimate of a query's encoded bytes.
func Size(q *view.Query) int {
	size := 256 + len(q.ID) + len(q.Request) + 9*len(q.Quantiles)
	for _, part := range q.Area {
		for _, ring := range part {
			size += 10 + 15*len(ring)
		}
	}
	return size
}

// GetQuery returns a query, or ErrNotFound.
func (c *Client) GetQuery(ctx context.Context, id string) (*view.Query, error) {
	reply, err := c.Call(ctx, &Request{GetQuery: &id})
	return reply.Query, err
}

// DeleteQuery removes a query, or returns ErrNotFound.
func (c *Client) DeleteQuery(ctx context.Context, id string) error {
	q, err := c.GetQuery(ctx, id)
	if err == nil {
		_, err = c.Call(ctx, &Request{DeleteQueries: []QueryRef{{id, q.Key}}})
	}
	return err
}

// Revision returns a revision that includes every write acknowledged so far. A gateway
// that waits for its view to reach it can answer from that view, as it must to list queries.
func (c *Client) Revision(ctx context.Context) (int64, error) {
	reply, err := c.Call(ctx, &Request{})
	return reply.Revision, err
}

// GetRecord returns a record, or ErrNotFound.
func (c *Client) GetRecord(ctx context.Context, key string) ([]byte, error) {
	reply, err := c.Call(ctx, &Request{GetRecord: &key})
	return reply.Record, err
}

// PutRecord sets a record, whose key is "kind/id". A nil value removes it.
func (c *Client) PutRecord(ctx context.Context, key string, value []byte) error {
	_, err := c.Call(ctx, &Request{WriteRecord: &RecordWrite{Key: key, Value: value}})
	return err
}

// SwapRecord changes a record from old to value, either of which is empty for "absent". It also
// succeeds if the record is already value, so competing callers must write different values. Otherwise it returns ErrConflict.
func (c *Client) SwapRecord(ctx context.Context, key string, old, value []byte) error {
	_, err := c.Call(ctx, &Request{WriteRecord: &RecordWrite{Key: key, Value: value, Swap: true, Old: old}})
	return err
}

// Status returns the cluster as its leader sees it.
func (c *Client) Status(ctx context.Context) (*api.ClusterStatus, error) {
	reply, err := c.Call(ctx, &Request{Status: true})
	return reply.Status, err
}

// Plan returns each hot cell's current fractions, and the groups' forms of delivery.
func (c *Client) Plan(ctx context.Context) (*api.Plan, error) {
	reply, err := c.Call(ctx, &Request{Plan: true})
	return reply.Plan, err
}

// Drain starts moving a node's work to others. Its status says when it is Drained.
func (c *Client) Drain(ctx context.Context, node string) error {
	_, err := c.Call(ctx, &Request{Drain: &node})
	return err
}

// Remove has a node drained, and then stopped and forgotten.
func (c *Client) Remove(ctx context.Context, node string) error {
	_, err := c.Call(ctx, &Request{Remove: &node})
	return err
}

// Undrain gives a node work again.
func (c *Client) Undrain(ctx context.Context, node string) error {
	_, err := c.Call(ctx, &Request{Undrain: &node})
	return err
}

// ChangeCoordinators has the leader start a change, which it may not finish.
func (c *Client) ChangeCoordinators(ctx context.Context, change api.CoordinatorChange) error {
	_, err := c.Call(ctx, &Request{ChangeCoordinators: &change})
	return err
}

// AbandonDisks says that the disks which a station had before its present one will not return.
func (c *Client) AbandonDisks(ctx context.Context, station string) error {
	_, err := c.Call(ctx, &Request{AbandonDisks: &station})
	return err
}

// Forget removes a node from the directory. It returns ErrConflict while the node runs or has work.
func (c *Client) Forget(ctx context.Context, node string) error {
	_, err := c.Call(ctx, &Request{Forget: &node})
	return err
}
