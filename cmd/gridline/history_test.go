package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
)

func TestHistoryOutlastsAFailingStoreACrashAChangeAndADeletion(t *testing.T) {
	long.Waits(t, "it waits for several bins")
	t.Parallel()
	const binMS = 5000
	ctx, file := t.Context(), harness.SmallCity()
	file.HistoryBinS = binMS / 1000
	c := harness.Start(t, file, nil)
	store := filepath.Join(c.Dir(), "history")
	for tries := 0; os.WriteFile(store, nil, 0o600) != nil; tries++ { // A file is put in the folder's way. Gateways keep making that, for their owner's note.
		if err := os.RemoveAll(store); tries == 100 {
			t.Fatal("the folder cannot be replaced: ", err)
		}
	}

	model := traffic.New(c.Target.City, 600, 1)
	asked := model.Query(0, traffic.Mix{Window: 2, Cells: 100}).Request()
	c.Register(t, c.Gateways, "changed", asked)
	asked.WindowS, asked.RefreshS, asked.Epsilon = 1, 7, 0
	c.Register(t, c.Gateways, "seldom", asked)
	asked.History = new(false)
	c.Register(t, c.Gateways, "without", asked)
	c.Send(load.Synthetic(model, new(load.Stadium).Surge))
	request := api.HistoryRequest{FromMS: (time.Now().UnixMilli()/binMS + 1) * binMS, StepS: binMS / 1000, Quantiles: []float64{0.15, 0.85}}
	request.ToMS = request.FromMS + 2*binMS

	c.AwaitStatus("a report of the failing store", func(s api.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.History != "" })
	})
	time.Sleep(time.Until(time.UnixMilli(request.FromMS + binMS + 1000)))
	changed, err := c.Gateways.ChangeQuery(ctx, "changed", api.Change{WindowS: new(3)})
	harness.Check(t, err)
	for _, merger := range []string{"merger-0", "merger-1"} {
		c.Kill(merger)
	}
	harness.Check(t, os.Remove(store))
	for _, merger := range []string{"merger-0", "merger-1"} {
		harness.Check(t, c.Restart(merger))
	}

	var answers []api.Answer
	c.Await("the bins", func() bool {
		answers, err = c.Gateways.History(ctx, request)
		return err == nil && c.Queries["changed"].CheckPresent(answers) == nil
	})
	if len(answers) != 4 || answers[1].Count == 0 || answers[0].Generation != changed.Generation || changed.FirstGeneration >= changed.Generation {
		t.Fatalf("%+v, after a change to %+v", answers, changed)
	}
	c.History(c.Queries["changed"], request, answers[:2])
	c.History(c.Queries["seldom"], request, answers[2:])
	c.CheckAnswers()

	refused := func(status int, err error) {
		t.Helper()
		if client.StatusOf(err) != status {
			t.Errorf("want %d, not %v", status, err)
		}
	}
	ask := func(id string, generation uint64) ([]api.Answer, error) {
		request.Queries, request.Generation = []string{id}, generation
		return c.Gateways.History(ctx, request)
	}
	_, err = ask("without", 0)
	refused(http.StatusNotFound, err)
	refused(http.StatusConflict, c.Gateways.RemoveHistory(ctx, "changed", changed.Generation))
	harness.Check(t, c.Gateways.DeleteQuery(ctx, "changed"))
	_, err = c.Gateways.PutQuery(ctx, "changed", changed.Query)
	harness.Check(t, err)
	if fresh, err := ask("changed", 0); err != nil || fresh[1].Status != api.Incomplete {
		t.Errorf("a new query with the same id sees %+v, %v", fresh, err)
	}
	if kept, err := ask("changed", changed.FirstGeneration); err != nil || kept[1].Count != answers[1].Count {
		t.Errorf("a deleted query keeps %+v, %v", kept, err)
	}
	if deleted, err := c.Gateways.DeletedQueries(ctx, ""); err != nil || len(deleted) != 1 || deleted[0].Generation != changed.Generation {
		t.Errorf("the deleted queries are %+v, %v", deleted, err)
	}
	harness.Check(t, c.Gateways.RemoveHistory(ctx, "changed", changed.Generation))
	_, err = ask("changed", changed.Generation)
	refused(http.StatusNotFound, err)
}
