package main

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
)

func TestEverythingKilledUnderLoadComesBackWithExactCounts(t *testing.T) {
	t.Parallel()
	tc := harness.Up(t, "")
	c := tc.Connect(t)
	target, err := load.Discover(t.Context(), tc.ClientOptions())
	check(t, err)
	model := traffic.New(target.City, 2000, 1)
	w := &harness.Recorder{}
	for n := range 12 {
		q := model.Query(n, traffic.Mix{Window: 600})
		q.Refresh = 1
		w.Register(t, c, q.ID, q.Request())
	}
	sender := load.NewSender(target, client.SendOptions{Token: tc.Token})
	defer sender.Close()
	check(t, sender.Connect(t.Context(), nil))
	first := soon()
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		sender.Run(t.Context(), load.Load{Source: load.Synthetic(model, new(load.Stadium).Surge), First: first, End: first + 12, Done: w.NoteAcks})
	})
	w.Listen(t, c, 1, func(a api.Answer) bool { return a.EndMS >= (first + 2).Millis() })

	tc.Process.Kill()
	for _, n := range tc.Nodes {
		syscall.Kill(n.PID, syscall.SIGKILL)
	}
	<-tc.Ended
	killedMS := time.Now().UnixMilli()
	tc.Up(t)
	c = tc.Connect(t) // another test may have taken the gateways' ports meanwhile

	if back, err := c.Queries(t.Context()); err != nil || len(back) != len(w.Queries) {
		t.Fatalf("%d of %d queries are back: %v", len(back), len(w.Queries), err)
	}
	// Every window from before the kill must come again, and the last one holds all the readings.
	w.Listen(t, c, (first + 2).Millis(), func(a api.Answer) bool {
		return a.EndMS > max(killedMS, (first+12).Millis()) && (a.Status == api.OK || a.Status == api.Empty)
	})
	sending.Wait()
	result := w.Check(t.Context())
	outcomes := sender.Totals().Outcomes
	t.Logf("%+v; %d answers checked", outcomes, result.Checked)
	check(t, result.Err())
	if result.Undecided > 0 || outcomes.Saved == 0 {
		t.Errorf("%d answers could not be checked", result.Undecided)
	}
}
