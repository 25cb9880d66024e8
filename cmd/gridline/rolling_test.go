package main

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// nextRelease makes a program with a further cluster version out of this one. In that version every message, every row,
// the epochs' frames and one file of each node have a form that this program cannot read. It reads both forms at all times.
var nextRelease = []struct{ file, old, new string }{
	{"internal/model/version/version.go", "Newest: Second}", "Newest: Second + 1}\n\nvar Raised atomic.Bool"},
	{"internal/model/version/version.go", `"fmt"`, `"fmt"; "sync/atomic"`},
	{"internal/model/view/view.go", "func (v *View) Apply(u *Update) error {", "$0 if u.Cluster != nil && u.Cluster.Version > version.Second { version.Raised.Store(true) }"},

	{"internal/platform/wire/wire.go", `"sync"`, `"sync"; "github.com/gridline/gridline/internal/model/version"`},
	{"internal/platform/wire/wire.go", "buf.WriteByte(k.number)", "if version.Raised.Load() { buf.WriteByte(255) }; $0"},
	{"internal/platform/wire/wire.go", "func KindOf(b []byte) Message {", "$0 b = bytes.TrimPrefix(b, []byte{255})"},
	{"internal/platform/wire/wire.go", "func decode(b []byte, owned bool) (Message, error) {", "$0 b = bytes.TrimPrefix(b, []byte{255})"},

	{"internal/coordinator/state/rows.go", `"errors"`, `"errors"; "bytes"`},
	{"internal/coordinator/state/rows.go", "row.Value = append(row.Value, encoded...)", "if version.Raised.Load() && key != headKey { row.Value = append(row.Value, 255) }; $0"},
	{"internal/coordinator/state/rows.go", "int64(r), row.Value[n:], nil", "int64(r), bytes.TrimPrefix(row.Value[n:], []byte{255}), nil"},

	{"internal/model/epoch/epoch.go", "func VersionIn(v version.Cluster) Version {", "$0 if v > version.Second { return Lagged + 1 }"},

	{"internal/platform/node/witness.go", `"time"`, `"time"; "github.com/gridline/gridline/internal/model/version"`},
	{"internal/platform/node/witness.go", "disk.ReadFile(folder, WitnessFile)", `$0; stored = bytes.TrimPrefix(stored, []byte("next "))`},
	{"internal/platform/node/witness.go", "var err error", `$0; if version.Raised.Load() { text = append([]byte("next "), text...) }`},
}

func buildNextRelease(t *testing.T) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, change := range nextRelease {
		source, changed := must(filepath.Abs("../../"+change.file)), filepath.Join(dir, strings.ReplaceAll(change.file, "/", "-"))
		text := string(must(os.ReadFile(cmp.Or(replaced[source], source))))
		if strings.Count(text, change.old) != 1 {
			t.Fatalf("%s no longer has %q just once: bring nextRelease up to date", change.file, change.old)
		}
		check(t, os.WriteFile(changed, []byte(strings.Replace(text, change.old, strings.ReplaceAll(change.new, "$0", change.old), 1)), 0o600))
		replaced[source] = changed
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "gridline")
	check(t, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("building the next release: %v\n%s", err, output)
	}
	return program
}

func TestAnUpgradeRollsForwardAndBackAndIsFinalizedWithNoWindowMissed(t *testing.T) {
	long.Only(t, "it builds a next release, and restarts every node four times")
	t.Parallel()
	next := buildNextRelease(t)
	file := harness.SmallCity()
	file.LateS = 20
	tc := harness.Start(t, file, nil).UnderLoad()
	old := tc.Nodes()[0].Argv[0]
	restart := func(name, program string) {
		tc.Terminate(name)
		tc.Node(name).Argv[0] = program
		check(t, tc.Restart(name))
	}
	roll := func(program string, nodes []cluster.Node) {
		for _, n := range nodes {
			restart(n.Name, program)
			check(t, tc.AwaitHealthy(t.Context(), n.Name))
		}
		tc.AwaitAnswers()
	}
	says := func(command, text string) {
		t.Helper()
		tc.AwaitStatus("a leader", func(api.Status) bool { return true })
		if said := string(tc.Command(command).MustSucceed(t)); !strings.Contains(said, text) {
			t.Fatalf("%s says %q, and not %q", command, said, text)
		}
	}
	nodes := tc.Nodes()
	backward := slices.Clone(nodes)
	slices.Reverse(backward)

	roll(next, nodes)
	says("upgrade", "has version 10, and every node knows 11")
	roll(old, nodes)
	says("upgrade finalize", "has version 10 already")
	roll(next, backward[1:])
	says("upgrade", "do not know 11 yet: "+backward[0].Name)
	mustRefuse(t, "upgrade finalize --dir "+tc.Dir(), "upgrade or forget them first: "+backward[0].Name)
	roll(next, backward[:1])

	before := tc.AwaitStatus("a leader", func(api.Status) bool { return true })
	says("upgrade finalize", "now has version 11")
	tc.AwaitStatus("a new epoch of every group", func(s api.Status) bool {
		return slices.EqualFunc(s.Groups, before.Groups, func(is, was api.GroupStatus) bool { return is.Epoch > was.Epoch })
	})
	for _, n := range nodes {
		if n.Role == view.Coordinator {
			continue
		}
		tc.Await("a file of the new version", func() bool {
			text, _ := os.ReadFile(filepath.Join(n.DataDir, node.WitnessFile))
			return strings.HasPrefix(string(text), "next ")
		})
	}

	for name, want := range map[string]string{"station-0": "changed it to format 11", "coordinator-2": "too old for it"} {
		restart(name, old)
		tc.Await("the old program to stop", func() bool { return !tc.Running(name) })
		if reason := tc.ExitReason(name); !strings.Contains(reason, want) {
			t.Errorf("the old program stops %s with: %s", name, reason)
		}
		roll(next, []cluster.Node{tc.Node(name)})
	}
	roll(next, nodes)
	tc.CheckAnswers()
}
