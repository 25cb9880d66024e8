package main

import (
	"os"
	"path/filepath"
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

func TestThePastIsIncompleteAfterARestartOnEmptyFoldersUntilAnOperatorSaysOtherwise(t *testing.T) {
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
	refused := harness.Launch(t, "found first --dir "+t.TempDir())
	<-refused.Ended
	if !refused.HasSaid("no coordinator has been started") {
		t.Errorf("the command in another folder gets: %s", &refused.Errors)
	}
	if got := statusOfThePast(t, tc.Gateways); got != api.Incomplete {
		t.Errorf("a second of the earlier cluster is %s", got)
	}
	tc.Command("found first").MustSucceed(t)
	tc.Await("the past to be empty", func() bool { return statusOfThePast(t, tc.Gateways) == api.Empty })
	tc.Await("the word to be used up", func() bool { return !founding.SaysFirst(tc.Node("coordinator-0").DataDir) })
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

func TestThePastIsIncompleteOnceUpHasLostItsFolderAndItsStore(t *testing.T) {
	long.Only(t, "it starts two clusters")
	t.Parallel()
	l := harness.Up(t, "")
	if got := statusOfThePast(t, l.Connect(t)); got != api.Empty {
		t.Errorf("a second before the first cluster is %s", got)
	}
	check(t, l.Process.Signal(os.Interrupt))
	l.MustSucceed(t)
	check(t, os.RemoveAll(l.Dir))
	l.Up(t)
	if got := statusOfThePast(t, l.Connect(t)); got != api.Incomplete {
		t.Errorf("a second of the earlier cluster is %s", got)
	}
}

func TestAnUpThatFailsBeforeItStartsANodeHasFoundedNoCluster(t *testing.T) {
	t.Parallel()
	l := &harness.Launcher{Dir: t.TempDir(), CityFile: harness.WriteCity(t, harness.SmallCity())}
	<-harness.Launch(t, "up --city "+l.CityFile+" --dir "+filepath.Join(l.CityFile, "inside-a-file")).Ended
	l.Up(t)
	if got := statusOfThePast(t, l.Connect(t)); got != api.Empty {
		t.Errorf("a second before the first cluster is %s", got)
	}
}

func TestUpTakesItsClusterForTheFirstOnlyWhileItsStoreShowsNoOther(t *testing.T) {
	t.Parallel()
	dir, store := t.TempDir(), t.TempDir()
	for folder, c := range map[string]*upCommand{store: {Dir: t.TempDir(), storeFlag: storeFlag{store}}, filepath.Join(dir, "history"): {Dir: dir}} {
		check(t, os.MkdirAll(filepath.Join(folder, "lost+found"), 0o700))
		if c.mayReplace(t.Context()) {
			t.Errorf("%s counts as used", folder)
		}
		check(t, os.MkdirAll(filepath.Join(folder, newClusterID()), 0o700))
		if !c.mayReplace(t.Context()) {
			t.Errorf("the history in %s is overlooked", folder)
		}
	}
}
