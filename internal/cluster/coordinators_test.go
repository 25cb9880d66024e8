package cluster

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
)

// idleMachine supervises a coordinator and a gateway that only sleep, on the second of three hosts.
func idleMachine(t *testing.T) *Cluster {
	c := &Cluster{dir: t.TempDir(), children: map[string]*child{}, config: Config{Part: &Part{Host: "b", Coordinators: []string{"a", "b", "c"}}}}
	for name, role := range map[string]view.Role{"coordinator-1": view.Coordinator, "gateway-b-0": view.Gateway} {
		argv := []string{"sh", "-c", "exec sleep 600", "-", "--coordinators", "old"}
		c.nodes = append(c.nodes, Node{Name: name, Role: role, Argv: argv, Log: filepath.Join(c.dir, name)})
		if err := c.Restart(name); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Kill(name) })
	}
	return c
}

func TestNewCoordinatorsRestartAMachinesCoordinatorAlone(t *testing.T) {
	c := idleMachine(t)
	coordinator, gateway := c.Node("coordinator-1"), c.Node("gateway-b-0")
	var supervising sync.WaitGroup
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	supervising.Go(func() { c.Supervise(ctx, slog.New(slog.DiscardHandler)) })
	err := os.WriteFile(filepath.Join(c.dir, newCoordinatorsFile), []byte("d,b,c\n"), 0o600)
	for err == nil && c.Node(coordinator.Name).PID == coordinator.PID {
		time.Sleep(10 * time.Millisecond)
		err = ctx.Err()
	}
	stop()
	supervising.Wait()
	if err != nil {
		t.Fatal(err)
	}
	const nodes, peers = "coordinator-0=d:8400,coordinator-1=b:8400,coordinator-2=c:8400", "coordinator-0=http://d:8401,"
	if line := strings.Join(c.Node(coordinator.Name).Argv, " "); !strings.Contains(line, nodes) || !strings.Contains(line, peers) || strings.Contains(line, "old") {
		t.Errorf("the coordinator runs as %s", line)
	}
	if now := c.Node(gateway.Name); now.PID != gateway.PID || !c.Running(now.Name) || !slices.Contains(now.Argv, nodes) {
		t.Errorf("the gateway has been restarted, or would be with the old list: %+v", now)
	}
}

func TestAListThatWouldStrandAMachinesCoordinatorIsRefused(t *testing.T) {
	c := idleMachine(t)
	for _, list := range []string{"", "b", "a b", "a b c d e f", "coordinator-0=b coordinator-1=a c", "a d c", "a b a"} {
		if err := c.changeCoordinators(strings.Fields(list)); err == nil || !c.Running("coordinator-1") {
			t.Errorf("%q is taken", list)
		}
	}
}

// Coordinators are added and removed without a restart of the machines, whose flags may therefore be of any length.
func TestNewCoordinatorsMayBeMoreOrFewer(t *testing.T) {
	c := idleMachine(t)
	for _, list := range []string{"a b c d e", "a b x", "a b x y", "b x y"} {
		if err := c.changeCoordinators(strings.Fields(list)); err != nil {
			t.Errorf("%q: %v", list, err)
		}
	}
	if argv := c.Node("gateway-b-0").Argv; !slices.Contains(argv, "coordinator-1=b:8400,coordinator-2=x:8400,coordinator-3=y:8400") {
		t.Errorf("the gateway would start as %q", argv)
	}
}
