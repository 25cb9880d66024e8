package cluster

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

// scriptedMachine describes the machine "c", whose nodes all run a shell script.
func scriptedMachine(t *testing.T, script, settings string) Config {
	place, err := city.Parse([]byte(`{"bbox": [0, 0, 0.1, 0.1], "shards": 4, "grace_ms": 150` + settings + `}`))
	binary := filepath.Join(t.TempDir(), "node")
	if err := errors.Join(err, os.WriteFile(binary, []byte("#!/bin/sh\n"+script+"\n"), 0o700)); err != nil {
		t.Fatal(err)
	}
	return Config{
		City: place, Dir: t.TempDir(), Binary: binary, Security: Security{Insecure: true},
		Part: &Part{Host: "c", Coordinators: []string{"a"}, Stations: []city.StationID{7}},
	}
}

// coordinatorsOf launches a machine, lets it serve, and returns its first node's name and command line.
func coordinatorsOf(config Config, list string) (string, error) {
	config.Part = &Part{Host: "c", Coordinators: strings.Split(list, ",")}
	c, err := Launch(config)
	if err != nil {
		return "", err
	}
	defer c.Stop()
	n := c.Nodes()[0]
	return n.Name + " " + strings.Join(n.Argv, " "), errors.Join(os.MkdirAll(n.DataDir, 0o700), c.keepNames())
}

func TestCoordinatorsKeepTheirNamesWhenAHostLeavesTheList(t *testing.T) {
	config := scriptedMachine(t, "exec sleep 600", "")
	for _, step := range [][2]string{
		{"a,b,c,d,e", "coordinator-0=a:8400,coordinator-1=b:8400,coordinator-2=c:8400,coordinator-3=d:8400,coordinator-4=e:8400"},
		{"b,c,d,e", " coordinator-1=b:8400,coordinator-2=c:8400,coordinator-3=d:8400,coordinator-4=e:8400"},
		{"x,c,d,e", " coordinator-1=x:8400,coordinator-2=c:8400,"},
		{"x,c,d,e,coordinator-5=y", "coordinator-4=e:8400,coordinator-5=y:8400"},
	} {
		if line, err := coordinatorsOf(config, step[0]); !strings.HasPrefix(line, "coordinator-2 ") || !strings.Contains(line, step[1]) {
			t.Errorf("with %s it runs %s: %v", step[0], line, err)
		}
	}
	for _, list := range []string{"x,c,c", "station-1=x,c,d", "coordinator-1=,c,d"} {
		if line, err := coordinatorsOf(config, list); err == nil {
			t.Errorf("with %s it runs %s", list, line)
		}
	}
}

// Machines need no restart when the coordinators change, so what one remembers may not fit the list of its next start.
func TestAMachineStartsWithItsFormerListIfTheNewOneHidesTheNames(t *testing.T) {
	for former, list := range map[string]string{"a,b,c": "x,a,c", "a,b,c,d,e": "b,c,d,e,y", "a,b,d": "x,a,d"} {
		config := scriptedMachine(t, "exec sleep 600", "")
		config.Mergers = 1
		_, err := coordinatorsOf(config, former)
		line, again := coordinatorsOf(config, list)
		if err != nil || again != nil || !strings.Contains(line, " coordinator-0=a:8400,coordinator-1=b:8400,") {
			t.Errorf("with %s after %s it runs %s: %v, %v", list, former, line, err, again)
		}
	}
}

func TestAListThatHidesTheNamesNeitherAddsNorKeepsAMachinesOwnCoordinator(t *testing.T) {
	for former, list := range map[string]string{"a,b,d": "c,a,d", "a,b,c": "x,a,d"} {
		config := scriptedMachine(t, "exec sleep 600", "")
		config.Mergers = 1
		if _, err := coordinatorsOf(config, former); err != nil {
			t.Fatal(err)
		}
		if line, err := coordinatorsOf(config, list); err == nil {
			t.Errorf("with %s after %s it runs %s", list, former, line)
		}
	}
}

func TestNoCoordinatorStartsBesideTheFolderOfAnother(t *testing.T) {
	config := scriptedMachine(t, "exec sleep 600", "")
	if err := os.Mkdir(filepath.Join(config.Dir, "coordinator-2"), 0o700); err != nil {
		t.Fatal(err)
	}
	if line, err := coordinatorsOf(config, "b,c,d,e"); err == nil {
		t.Errorf("it runs %s", line)
	}
}

func TestARemovedNodeIsNotStartedAgainButASupersededOneMayBe(t *testing.T) {
	for why, want := range map[string]error{node.Removed: node.ErrSuperseded, "another process has been started": nil} {
		config := scriptedMachine(t, "echo gridline: error: "+why+"; exit 3", "")
		c, err := Launch(config)
		if err != nil {
			t.Fatal(err)
		}
		c.Supervise(t.Context(), slog.New(slog.DiscardHandler))
		if err := c.CheckMayRestart(); (err == nil) != (why == node.Removed) {
			t.Errorf("after %q, it tells its supervisor %v", why, err)
		}
		c.Stop()
		if c, err = Launch(config); err == nil {
			c.Stop()
		}
		if !errors.Is(err, want) {
			t.Errorf("after %q, the next start gives %v", why, err)
		}
	}
}

func TestARemovedMachineDoesNotStartItsCoordinatorAgain(t *testing.T) {
	config := scriptedMachine(t, `[ $1 = coordinator ] && exec sleep 600; echo gridline: error: `+node.Removed+"; exit 3", "")
	config.Part.Coordinators = []string{"a", "b", "c", "d"}
	health := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, quorum.Removed, http.StatusServiceUnavailable)
	}))
	defer health.Close()
	c, err := Launch(config)
	if err != nil {
		t.Fatal(err)
	}
	c.node("coordinator-2").HTTP = health.URL
	c.Supervise(t.Context(), slog.New(slog.DiscardHandler))
	c.Stop()
	if c, err = Launch(config); err == nil {
		c.Stop()
	}
	if !errors.Is(err, node.ErrSuperseded) {
		t.Errorf("the next start gives %v", err)
	}
}

func TestLateReadingsCanBeAddedToACityWithAShortGrace(t *testing.T) {
	c := &Cluster{dir: t.TempDir()}
	for _, settings := range []string{"", `, "late_s": 120`} {
		if err := c.saveCity(scriptedMachine(t, "", settings).City); err != nil {
			t.Error(err)
		}
	}
	if c.saveCity(scriptedMachine(t, "", `, "late_s": 120, "commit_ms": 300`).City) == nil {
		t.Error("another commit_ms is taken")
	}
}
