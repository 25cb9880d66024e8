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

func TestAResumedClusterKeepsItsPortsButForThoseThatAStrangerHas(t *testing.T) {
	dir := t.TempDir()
	first := mustOpenPorts(t, dir)
	kept, lost := first.port("kept", 0), first.port("lost", 0)
	stranger, err := net.Listen("tcp", address(loopback, lost))
	if err != nil || first.save() != nil {
		t.Fatal(err, first.save())
	}
	defer stranger.Close()
	second := mustOpenPorts(t, dir)
	if second.port("kept", 0) != kept || second.port("lost", 0) == lost || second.save() != nil {
		t.Errorf("%v became %v: %v", first.byUse, second.byUse, second.save())
	}
}

func TestTwoLaunchersAreNeverGrantedTheSameWish(t *testing.T) {
	first, second := mustOpenPorts(t, t.TempDir()), mustOpenPorts(t, t.TempDir())
	wish := first.pick(0)
	if a, b := first.port("gateway", wish), second.port("gateway", wish); a != wish || b == wish {
		t.Errorf("for %d they got %d and %d", wish, a, b)
	}
}
