package harness

import (
	"context"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
)

// A Recorder registers queries, and records acks and answers so that they can be checked.
type Recorder struct {
	audit.Record
	Queries map[string]*audit.Query
}

// Register adds a standing query.
func (rec *Recorder) Register(t *testing.T, c *client.Client, id string, q api.Query) {
	t.Helper()
	ack, err := c.PutQuery(t.Context(), id, q)
	Check(t, err)
	if rec.Queries == nil {
		rec.Queries = map[string]*audit.Query{}
	}
	rec.Queries[id], err = audit.NewQuery(q, ack)
	Check(t, err)
}

// Listen subscribes to the windows that end after a time, and records them until enough has returned true for an answer of every query.
func (rec *Recorder) Listen(t *testing.T, c *client.Client, afterMS int64, enough func(api.Answer) bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	answers, err := c.Watch(ctx, client.WatchOptions{AfterMS: afterMS})
	Check(t, err)
	defer answers.Close()
	streams := map[string]*audit.Stream{}
	for id, q := range rec.Queries {
		streams[id] = rec.Subscribe(q, afterMS)
	}
	for len(streams) > 0 {
		a, err := answers.Next()
		Check(t, err)
		if s := streams[a.Query]; s != nil {
			s.Got(a)
			if enough(a) {
				delete(streams, a.Query)
			}
		}
	}
}

// NoteAcks records what the stations replied about some readings.
func (rec *Recorder) NoteAcks(batch *load.StationSecond) {
	for i, r := range batch.Readings {
		for v := range client.ReadingStatus(8) {
			if batch.Statuses[i].Has(v) {
				rec.Ack(r, v)
			}
		}
	}
}
