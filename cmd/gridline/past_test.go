package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/platform/founding"
)

// statusOfThePast returns the status of the answer about the last second before the cluster began.
func statusOfThePast(t *testing.T, gateways *client.Client) string {
	t.Helper()
	box := harness.SmallCity().BBox
	var answer api.Answer
	harness.Await(t, "an answer", func() bool {
		status, err := gateways.Status(t.Context())
		if err != nil || status.FirstMS == 0 {
			return false
		}
		answer, err = gateways.Ask(t.Context(), api.Question{
			Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5}, WindowS: 1, EndMS: status.FirstMS, PatienceS: new(1.0),
		})
		return err == nil && answer.Status != api.Gap
	})
	return answer.Status
}

func TestNodesThatRestartOnEmptyFoldersWaitForAnOrderThatIsUsedOnce(t *testing.T) {
	t.Parallel()
	tc := harness.Start(t, harness.SmallCity(), nil)
	if got := statusOfThePast(t, tc.Gateways); got != api.Empty {
		t.Errorf("a second before the first cluster is %s", got)
	}
	killEach(tc, nodeNames(tc)...)
	for _, name := range nodeNames(tc) {
		tc.EmptyFolder(name)
	}
	restartAllBut(t, tc)
	tc.Await("the leader to ask for an order", func() bool {
		return slices.ContainsFunc(coordinatorNames, func(name string) bool {
			return strings.Contains(fmt.Sprint(tc.Health(t.Context(), name)), "gridline found")
		})
	})
	refused := harness.Launch(t, "found first --dir "+t.TempDir())
	if <-refused.Ended; !refused.HasSaid("no coordinator has been started") {
		t.Errorf("an order in another folder gets: %s", &refused.Errors)
	}
	tc.Command("found replacement").MustSucceed(t)
	if got := statusOfThePast(t, tc.Gateways); got != api.Incomplete {
		t.Errorf("a second of the earlier cluster is %s", got)
	}
	tc.Await("the order to be removed", func() bool { return founding.Read(tc.Node("coordinator-0").DataDir) == 0 })
}

func TestThePastIsIncompleteOnceUpFindsItsNodesFoldersEmptied(t *testing.T) {
	long.Only(t, "it starts two clusters")
	t.Parallel()
	l := harness.Up(t, "")
	check(t, l.Process.Signal(os.Interrupt))
	l.MustSucceed(t)
	for _, n := range l.Nodes {
		check(t, os.RemoveAll(n.DataDir))
	}
	l.Up(t)
	if got := statusOfThePast(t, l.Connect(t)); got != api.Incomplete {
		t.Errorf("a second of the earlier cluster is %s", got)
	}
}
