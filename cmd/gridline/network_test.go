package main

import (
	"path/filepath"
	"strings"
	"testing"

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
