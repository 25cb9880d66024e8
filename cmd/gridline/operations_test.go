package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
)

func TestARollingRestartOfEveryNodeMissesNoWindow(t *testing.T) {
	long.Waits(t, "every node is restarted in turn")
	t.Parallel()
	tc := harness.StartUnderLoad(t)
	for _, n := range tc.Nodes() {
		tc.Terminate(n.Name)
		tc.AwaitAnswers()
		check(t, tc.Restart(n.Name))
		check(t, tc.AwaitHealthy(t.Context(), n.Name))
	}
	tc.CheckAnswers()
}

func TestNodesAreAddedAndDrainedWithoutMissingAWindow(t *testing.T) {
	long.Waits(t, "nodes are added and drained one after another")
	t.Parallel()
	tc := harness.StartUnderLoad(t)
	tc.AddNode("merger-0", "--name", "merger-2")
	tc.AddNode("merger-0", "--name", "merger-3")
	tc.AddNode("gateway-0", "--name", "gateway-2")
	spare := tc.AddNode("station-0", "--id", "9")
	status := tc.AwaitStatus("two territories and a fifth group", func(s api.Status) bool {
		return len(s.Layouts) == 1 && len(s.Layouts[0].Territories) == 2 && len(s.Groups) == 5 && len(s.Groups[4].Voting) == city.GroupSize
	})
	tc.AwaitAnswers()

	leaving := []string{"merger-0", "merger-1", "gateway-0", "station-1"}
	var drains []*harness.Program
	for _, name := range leaving {
		drains = append(drains, tc.Command("drain --wait "+name))
	}
	for i, name := range leaving {
		drains[i].MustSucceed(t)
		tc.Terminate(name)
	}
	// The drained station is in no group, so the cluster can still lose any other.
	spare.Process.Signal(syscall.SIGKILL)
	tc.AwaitAnswers()
	for _, name := range leaving {
		tc.Command("forget " + name).MustSucceed(t)
	}
	tc.AwaitStatus("the nodes to be forgotten", func(s api.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return slices.Contains(leaving, n.Name) })
	})

	// The new gateway has every answer too, with those of the mergers that are gone.
	added := status.Nodes[slices.IndexFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == "gateway-2" })]
	newGateway, err := client.New(client.Options{API: []string{added.HTTP}, Token: tc.ClientOptions().Token})
	check(t, err)
	defer newGateway.Close()
	now := time.Now().UnixMilli()
	tc.Listen(t, newGateway, 1, func(a api.Answer) bool { tc.MustBeComplete(a); return a.EndMS >= now })
	tc.CheckAnswers()
}

func TestABackupRestoresQueriesAndRulesIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	from := harness.Up(t, "")
	file := filepath.Join(t.TempDir(), "backup.json")
	slow := 3.0
	c := from.Connect(t)
	place, err := c.City(t.Context())
	check(t, err)
	w, s, e, n := place.BBox[0], place.BBox[1], place.BBox[2], place.BBox[3]
	whole := api.Query{Area: api.Box(w, s, e, n), Quantiles: []float64{0.5}, WindowS: 5, RefreshS: 1, MinCount: 7}
	road := api.Query{Area: api.LineString([][2]float64{{w, s}, {e, n}}), WidthM: 30, Quantiles: []float64{0.85}, WindowS: 60, RefreshS: 2, Epsilon: 0.01}
	put := func(id string, q api.Query) {
		_, err := c.PutQuery(t.Context(), id, q)
		check(t, err)
	}
	whole.GraceMS = must(c.AddGraces(t.Context(), 30_000, 120_000))[1].GraceMS
	put("whole", whole)
	put("ring/road", road)
	_, err = c.PutRule(t.Context(), "jam", api.Rule{Query: "ring/road", Quantile: 0.85, BelowMPS: &slow, Labels: map[string]string{"team": "roads"}})
	check(t, err)
	harness.Launch(t, "backup "+file+" --dir "+from.Dir).MustSucceed(t)
	from.Process.Signal(syscall.SIGTERM)

	to := harness.Up(t, "")
	c = to.Connect(t)
	put("whole", road)
	refused := harness.Launch(t, "restore "+file+" --dir "+to.Dir)
	<-refused.Ended
	if refused.ProcessState.Success() || !strings.Contains(refused.Errors.String(), `query "whole"`) {
		t.Errorf("a taken id was not reported: %s", &refused.Errors)
	}
	harness.Launch(t, "restore --replace "+file+" --dir "+to.Dir).MustSucceed(t)

	var saved, restored struct {
		Queries, Rules map[string]any
		LateS          int `json:"late_s"`
	}
	text, err := os.ReadFile(file)
	check(t, err)
	check(t, json.Unmarshal(text, &saved))
	harness.Launch(t, "backup - --dir "+to.Dir).LastLine(t, &restored)
	if len(saved.Queries) != 2 || len(saved.Rules) != 1 || saved.LateS == 0 || !reflect.DeepEqual(saved, restored) {
		t.Errorf("saved %v\nrestored %v", saved, restored)
	}
}
