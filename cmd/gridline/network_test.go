package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestANetworkAndItsRulesGoToAnotherClusterByBackupOrByDump(t *testing.T) {
	t.Parallel()
	old := desk{upFromExtract(t, besideAMotorway), t}
	old.run("network put city --accuracy 5 --left-hand")
	old.run("query add-streets")
	old.run("alert add jam --search jam --below 10")
	old.refuses("network rm city", `query "streets" is on network`)
	backup, dump := filepath.Join(t.TempDir(), "backup.json"), filepath.Join(t.TempDir(), "dump")
	old.run("backup " + backup)
	old.run("dump " + dump)
	want := must(old.Connect(t).Network(t.Context(), "city"))

	for _, command := range []string{"restore " + backup, "apply -f " + dump} {
		d := desk{&harness.Launcher{Dir: t.TempDir(), CityFile: old.CityFile, Flags: old.Flags}, t}
		d.Up(t)
		d.run(command)
		n, rule := must(d.Connect(t).Network(t.Context(), "city")), must(d.Connect(t).Alert(t.Context(), "jam"))
		if n.Version != want.Version || !n.LeftHand || d.query("streets").Network != "city" || len(rule.Segments) != 1 {
			t.Errorf("%s gives %+v and %+v", command, n, rule)
		}
		d.run("network put city --accuracy 9")
		if plan := d.run("apply --dry-run -f " + dump); !strings.Contains(plan, "city") {
			t.Errorf("another accuracy is no difference:\n%s", plan)
		}
		d.run("apply -f " + dump)
		if n := must(d.Connect(t).Network(t.Context(), "city")); n.Version != want.Version {
			t.Errorf("applying again gives %+v", n)
		}
	}
}

func TestAPutWithoutStreetsKeepsTheNetworksOwn(t *testing.T) {
	t.Parallel()
	d := desk{upFromExtract(t, besideAMotorway), t}
	d.run("network put city")
	c := d.Connect(t)
	corrected := must(c.NetworkMap(t.Context(), "city"))
	corrected.Streets.Features[0].Properties.LimitMPS = 3
	must(c.PutNetwork(t.Context(), "city", corrected))
	d.run("network put city --accuracy 5")
	if m := must(c.NetworkMap(t.Context(), "city")); m.AccuracyM != 5 || m.Streets.Features[0].Properties.LimitMPS != 3 {
		t.Errorf("the accuracy is %v, and the corrected street has %+v", m.AccuracyM, m.Streets.Features[0].Properties)
	}
}

func TestANetworkIsAnsweredAfterItsStoreIsEmptiedAndAllHaveRestarted(t *testing.T) {
	t.Parallel()
	d := desk{upFromExtract(t, besideAMotorway), t}
	d.run("query add-streets --window 1s --refresh 1s")
	await := func(what string, done func() bool) {
		t.Helper()
		for deadline := time.Now().Add(harness.Timeout); !done(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("waited in vain for %s", what)
			}
		}
	}
	maps := func(folder string) int {
		return len(must(filepath.Glob(filepath.Join(d.Dir, folder, networkfiles.Folder, "*", "map.*"))))
	}
	await("the nodes' copies", func() bool { return maps("*-0") == 2 })
	check(t, d.Process.Signal(syscall.SIGTERM))
	<-d.Ended
	check(t, os.RemoveAll(filepath.Join(d.Dir, "history", networkfiles.Folder)))

	d.Up(t)
	c, restarted := d.Connect(t), time.Now().UnixMilli()
	await("a segment's answer", func() bool {
		latest, _ := c.FindLatest(t.Context(), client.Search{})
		return slices.ContainsFunc(latest.Answers, func(a api.Answer) bool { return a.Status == api.Empty && a.EndMS > restarted })
	})
	await("the store's copy", func() bool { return maps("history") == 1 })
}
