package cluster

import (
	"net"
	"path/filepath"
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
	second.next = first.next
	port := first.port("station", 0)
	if second.port("station", 0) == port || second.port("gateway", port) == port {
		t.Errorf("%v and %v", first.byUse, second.byUse)
	}
}
