package main

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
)

// A witness asks queries and writes down their answers.
type witness struct {
	audit.Record
	queries map[string]*audit.Query
}

func (w *witness) ask(t *testing.T, c *client.Client, id string, q api.Query) {
	t.Helper()
	ack, err := c.PutQuery(t.Context(), id, q)
	check(t, err)
	if w.queries == nil {
		w.queries = map[string]*audit.Query{}
	}
	w.queries[id], err = audit.NewQuery(q, ack)
	check(t, err)
}

// listen subscribes to the windows that end after a time, and notes them until every query has had an answer that is enough.
func (w *witness) listen(t *testing.T, c *client.Client, afterMS int64, enough func(api.Answer) bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), hangs)
	defer cancel()
	answers, err := c.Watch(ctx, client.WatchOptions{AfterMS: afterMS})
	check(t, err)
	defer answers.Close()
	streams := map[string]*audit.Stream{}
	for id, q := range w.queries {
		streams[id] = w.Subscribe(q, afterMS)
	}
	for len(streams) > 0 {
		a, err := answers.Next()
		check(t, err)
		if s := streams[a.Query]; s != nil {
			if s.Got(a); enough(a) {
				delete(streams, a.Query)
			}
		}
	}
}

func (w *witness) settled(lot *load.StationSecond) {
	for i, r := range lot.Readings {
		for v := range client.ReadingStatus(8) {
			if lot.Statuses[i].Has(v) {
				w.Verdict(r, v)
			}
		}
	}
}

func TestEverythingKilledUnderLoadComesBackWithExactCounts(t *testing.T) {
	town := startHamlet(t)
	c := town.connect(t)
	target, err := load.Discover(t.Context(), town.options())
	check(t, err)
	model, w := traffic.New(target.City, 2000, 1), &witness{}
	for n := range 12 {
		q := model.Query(n, traffic.Mix{Window: 600})
		q.Refresh = 1
		w.ask(t, c, q.ID, q.Request())
	}
	sender := load.NewSender(target, client.SendOptions{Token: town.Token})
	defer sender.Close()
	check(t, sender.Connect(nil))
	first := soon()
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		sender.Run(t.Context(), load.Load{Source: load.Synthetic(model, new(load.Stadium).Surge), First: first, End: first + 12, Done: w.settled})
	})
	w.listen(t, c, 1, func(a api.Answer) bool { return a.EndMS >= (first + 2).Millis() })

	town.Process.Kill()
	for _, n := range town.Nodes {
		syscall.Kill(n.PID, syscall.SIGKILL)
	}
	<-town.ended
	killedMS := time.Now().UnixMilli()
	town.up(t)

	if back, err := c.Queries(t.Context()); err != nil || len(back) != len(w.queries) {
		t.Fatalf("%d of %d queries are back: %v", len(back), len(w.queries), err)
	}
	// Every window from before the kill is owed again, and the last one holds all the readings.
	w.listen(t, c, (first + 2).Millis(), func(a api.Answer) bool {
		return a.EndMS > max(killedMS, (first+12).Millis()) && (a.Status == api.OK || a.Status == api.Empty)
	})
	sending.Wait()
	result, fates := w.Check(t.Context()), sender.Totals().Outcomes
	t.Logf("%+v; %d answers checked", fates, result.Checked)
	if check(t, result.Err()); result.Undecided > 0 || fates.Saved == 0 {
		t.Errorf("%d answers could not be checked", result.Undecided)
	}
}
