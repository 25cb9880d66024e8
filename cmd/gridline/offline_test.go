package main

import (
	"os"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestACityRestartsWithoutCoordinatorsAndAnOldDiskRevivesNoToken(t *testing.T) {
	long.Waits(t, "the city restarts several times")
	t.Parallel()
	const gateway = "gateway-1"
	coordinators := []string{"coordinator-0", "coordinator-1", "coordinator-2"}
	tc := harness.Start(t, harness.City(3), nil)
	tc.AddQuery("before", wholeCity(tc))
	makeToken := func(name string) (accepted func() bool) {
		var token api.Token
		tc.Command("token create "+name+" --rights read --json").LastLine(t, &token)
		reader, err := client.New(client.Options{API: []string{tc.Node(gateway).HTTP}, Token: token.Secret})
		check(t, err)
		t.Cleanup(func() { reader.Close() })
		accepted = func() bool { _, err := reader.City(t.Context()); return err == nil }
		tc.Await("the token to work", accepted)
		return accepted
	}
	revoked, kept := makeToken("revoked"), makeToken("kept")
	saveAndCount(t, tc, "station-0")
	time.Sleep(3 * time.Second) // for the views to be saved

	tc.Kill(gateway)
	old := t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(tc.Node(gateway).DataDir)))
	check(t, tc.Restart(gateway))
	tc.Command("token revoke revoked").MustSucceed(t)
	time.Sleep(3 * time.Second) // for the other nodes to save that
	killInSync(t, tc, nodeNames(tc)...)
	tc.EmptyFolder(gateway)
	check(t, os.CopyFS(tc.Node(gateway).DataDir, os.DirFS(old)))

	began := time.Now()
	restartAllBut(t, tc, coordinators...)
	saveAndCount(t, tc, "station-1")
	t.Logf("readings are saved and counted after %v", time.Since(began))
	tc.Await("the saved token to work", kept)
	tc.Await("the revoked token to be refused", func() bool { return !revoked() })

	check(t, tc.Restart(coordinators[0]))
	check(t, tc.Restart(coordinators[1]))
	tc.AwaitStatus("every node to be admitted", func(s api.Status) bool {
		for _, n := range s.Nodes {
			if !n.Alive && n.Name != coordinators[2] {
				return false
			}
		}
		return true
	})
	tc.AddQuery("after", wholeCity(tc))
	if !kept() || revoked() {
		t.Error("the coordinators' return has changed which tokens work")
	}
	tc.Command("token revoke kept").MustSucceed(t)
	tc.Await("a later revocation to be heard", func() bool { return !kept() })
	saveAndCount(t, tc, "station-2")
}
