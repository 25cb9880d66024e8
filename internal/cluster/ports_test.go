package cluster

import (
	"net"
	"path/filepath"
	"runtime"
	"testing"
)

func mustOpenPorts(t *testing.T, dir string) *ports {
	p, err := openPorts(filepath.Join(dir, portsFile), false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.release)
	return p
}

func TestAResumedClusterKeepsItsPortsUnlessAnotherProcessHasThem(t *testing.T) {
	dir := t.TempDir()
	first := mustOpenPorts(t, dir)
	kept, lost := first.port("kept", 0), first.port("lost", 0)
	other, err := net.Listen("tcp", address(loopback, lost))
	if err != nil || first.save() != nil {
		t.Fatal(err, first.save())
	}
	defer other.Close()
	first.release()
	second := mustOpenPorts(t, dir)
	if second.port("kept", 0) != kept || second.port("lost", 0) == lost || second.save() != nil {
		t.Errorf("%v became %v: %v", first.byUse, second.byUse, second.save())
	}
}

func TestALauncherLeavesAloneThePortsOfAnotherEvenWhileNothingListens(t *testing.T) {
	first, second := mustOpenPorts(t, t.TempDir()), mustOpenPorts(t, t.TempDir())
	second.candidates = first.candidates
	port := first.port("station", 0)
	if second.port("station", 0) == port || second.port("gateway", port) == port {
		t.Errorf("%v and %v", first.byUse, second.byUse)
	}
}

func TestEphemeralPortsAreUsedOnlyWhenThereAreNoOthers(t *testing.T) {
	for _, ephemeral := range []portRange{{32768, 60999}, {16384, 65535}, {10000, 32767}} {
		p := newPorts(false, ephemeral)
		for range 20 {
			if port := p.pick(0); port == 0 || ephemeral.contains(port) {
				t.Errorf("got port %d when %v are ephemeral", port, ephemeral)
			}
		}
		p.release()
	}
}

func TestAnEphemeralPortIsKeptForItsNodeWhileTheNodeIsDown(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a server listen on a port that is held")
	}
	p := newPorts(false, portRange{1024, 65535})
	defer p.release()
	port := p.pick(0)
	for range 2 {
		if unused(port) {
			t.Errorf("the kernel may give port %d to an outgoing connection", port)
		}
		node, err := net.Listen("tcp", address(loopback, port))
		if err != nil {
			t.Fatal(err)
		}
		node.Close()
	}
}
