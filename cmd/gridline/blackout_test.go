package main

import (
	"os"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestACityThatRestartsWaitsForItsCoordinatorsAndAnOldDiskRevivesNoToken(t *testing.T) {
	long.Waits(t, "the city restarts several times")
	t.Parallel()
	const gateway = "gateway-1"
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

	tc.Kill(gateway)
	putBack := copyFolder(t, tc, gateway)
	check(t, tc.Restart(gateway))
	tc.Command("token revoke revoked").MustSucceed(t)
	killEach(tc, nodeNames(tc)...)
	putBack()

	waiting := []string{"station-0", "merger-0", gateway}
	for _, name := range waiting { // a slow first start has said it too
		check(t, os.Truncate(tc.Node(name).Log, 0))
	}
	restartAllBut(t, tc, coordinatorNames...)
	for _, name := range waiting {
		tc.Await(name+" to say in its log that it waits", func() bool {
			log, _ := os.ReadFile(tc.Node(name).Log)
			return strings.Contains(string(log), "waiting for a coordinator")
		})
		if err := tc.Health(t.Context(), name); err == nil || !strings.Contains(err.Error(), "waiting for a coordinator") {
			t.Errorf("the health of %s is %v", name, err)
		}
	}
	if kept() || revoked() {
		t.Error("a token works before a coordinator leads")
	}
	restartEach(t, tc, coordinatorNames...)
	tc.Await("the token to work", kept)
	saveAndCount(t, tc, "station-1")
	tc.AddQuery("after", wholeCity(tc))
	if !kept() || revoked() {
		t.Error("the restart has changed which tokens work")
	}
	tc.Command("token revoke kept").MustSucceed(t)
	tc.Await("a later revocation to be heard", func() bool { return !kept() })
	saveAndCount(t, tc, "station-2")
}
