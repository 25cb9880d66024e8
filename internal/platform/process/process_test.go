package process

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/mesh"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAFolderOrPortThatCannotBeUsedIsRefusedWithTheReason(t *testing.T) {
	options := Options{Dir: t.TempDir(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0"}
	first, err := Open(options, view.Node{Name: "merger-0"})
	if err != nil {
		t.Fatal(err)
	}
	refused := func(o Options, name, fault string) {
		t.Helper()
		if _, err := Open(o, view.Node{Name: name}); err == nil || !strings.Contains(err.Error(), fault) {
			t.Errorf("got %v, want it to mention %q", err, fault)
		}
	}
	refused(options, "merger-0", "another process")
	refused(Options{Dir: t.TempDir(), Listen: first.Self.Address}, "merger-1", "--listen")
	first.folder.join("ours")
	first.folder.close()
	refused(options, "merger-1", "holds the data of merger-0")
	os.WriteFile(filepath.Join(options.Dir, ownerFile), first.folder.format1OwnerText(), 0o600)
	refused(options, "merger-1", "holds the data of merger-0")
	os.WriteFile(filepath.Join(options.Dir, "format-99"), nil, 0o600)
	refused(options, "merger-0", "format 99")
}

func TestAFolderOfFormat2KeepsItsClusterAndIsClosedToOlderVersions(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "format-2"), nil, 0o600)
	os.WriteFile(filepath.Join(dir, ownerFile), []byte(`{"node": "merger-0", "cluster": "ours", "format": 2, "checksum": 256696514}`+"\n"), 0o600)
	os.Mkdir(filepath.Join(dir, "metadata"), 0o700)
	f, err := openFolder(dir, "merger-0")
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	if f.Cluster != "ours" {
		t.Errorf("it belongs to the cluster %q", f.Cluster)
	}
	if _, err := os.Stat(filepath.Join(dir, "format-9")); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "metadata")); err == nil {
		t.Error("its saved view is kept")
	}
}

// advances counts the calls of Advance.
type advances struct {
	node.Logic
	count int
}

func (a *advances) Advance(node.Now) time.Duration { a.count++; return time.Hour }

func TestWaitingCallsRunBeforeTimeoutsAreChecked(t *testing.T) {
	const backlog = 10
	logic := &advances{}
	p := &Process{logic: logic, startedAt: time.Now(), advanced: time.Hour, timer: time.NewTimer(time.Hour)}
	var callers sync.WaitGroup
	p.Do(func(node.Now) {
		for range backlog {
			callers.Go(func() { p.Do(func(node.Now) {}) })
		}
		for p.waiting.Load() < backlog {
			runtime.Gosched()
		}
	})
	callers.Wait()
	if logic.count != 1 {
		t.Fatalf("the logic advanced %d times", logic.count)
	}
}

// idleStation is a role whose heartbeats have a station's load, with nothing filled in.
type idleStation struct{ node.Role }

func (idleStation) FillHeartbeat(_ node.Now, h *wire.Heartbeat) { h.Station = new(wire.StationLoad) }

func TestAStationsHeartbeatCarriesTheLimitsOfItsProcess(t *testing.T) {
	p := &Process{options: Options{UplinkMbit: 8}, mesh: new(mesh.Mesh)}
	var h wire.Heartbeat
	newMetered(idleStation{}, p).FillHeartbeat(node.Now{}, &h)
	if h.Station.CPULimit <= 0 || h.Station.UplinkLimit != 1e6 {
		t.Errorf("the heartbeat has %+v", h.Station)
	}
}

func TestAPanicOfTheLogicStopsTheNodeEvenIfItsCallerRecovers(t *testing.T) {
	p := &Process{logic: &advances{}, timer: time.NewTimer(time.Hour), failure: make(chan error, 1)}
	func() {
		defer func() { _ = recover() }() // as net/http does
		p.Do(func(node.Now) { panic("half changed") })
	}()
	p.Do(func(node.Now) { t.Error("the logic ran again") })
	if len(p.failure) == 0 || !strings.Contains((<-p.failure).Error(), "half changed") {
		t.Error("the node was not stopped with the reason")
	}
}
