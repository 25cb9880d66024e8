package process

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/view"
)

func TestALaterProcessProvesThatAnEarlierHasEndedOnlyInItsPlace(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux names its boots")
	}
	run := func(o Options) (machine.ID, string) {
		l, err := net.Listen("tcp", o.Listen)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		f, err := openFolder(o.Dir, "station-1")
		if err != nil {
			t.Fatal(err)
		}
		defer f.close()
		return machineID(o, l, f.dir), l.Addr().String()
	}
	dir, other := t.TempDir(), t.TempDir()
	first, address := run(Options{Dir: dir, Listen: "127.0.0.1:0", MachineID: "a"})
	for name, c := range map[string]struct {
		Options
		want bool
	}{
		"the same port":            {Options{Dir: other, Listen: address}, true},
		"the same folder":          {Options{Dir: dir, Listen: "127.0.0.2:0"}, true},
		"another port and folder":  {Options{Dir: other, Listen: "127.0.0.2:0", MachineID: "a"}, false},
		"the machine's next boot":  {Options{Dir: other, Listen: "127.0.0.2:0", MachineID: "a", BootID: "2"}, true},
		"another machine entirely": {Options{Dir: other, Listen: "127.0.0.2:0", MachineID: "b", BootID: "2"}, false},
	} {
		if later, _ := run(c.Options); later.ProvesEnded(first) != c.want {
			t.Errorf("%s: got %v", name, !c.want)
		}
	}
}

func TestAPlaceholderInTheFirmwareIsNoID(t *testing.T) {
	file := filepath.Join(t.TempDir(), "uuid")
	for text, want := range map[string]string{
		"4C4C4544-0042-3510-8054-B7C04F4A4E32\n": "4c4c4544-0042-3510-8054-b7c04f4a4e32",
		"10000000a1b2c3d4\x00":                   "10000000a1b2c3d4",
		"00000000-0000-0000-0000-000000000000\n": "",
		"FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF\n": "",
		"03000200-0400-0500-0006-000700080009\n": "",
	} {
		os.WriteFile(file, []byte(text), 0o600)
		if got := firmwareID([]string{file + "-missing", file}); got != want {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func TestOnlyAMakersAddressOfABuiltInCardIsAnID(t *testing.T) {
	for name, c := range map[string]struct {
		address, assigned, bus string
		want                   bool
	}{
		"built in":            {"3c:ec:ef:12:34:56", "0", "pci0", true},
		"a virtual machine's": {"52:54:00:12:34:56", "0", "pci0", false},
		"a placeholder":       {"00:0a:35:00:00:01", "0", "pci0", false},
		"set by software":     {"3c:ec:ef:12:34:56", "3", "pci0", false},
		"a modem":             {"0c:5b:8f:27:9a:64", "0", "usb1", false},
		"a bridge":            {"3c:ec:ef:12:34:56", "0", "", false},
	} {
		dir := t.TempDir()
		card, device := filepath.Join(dir, "net", "eth0"), filepath.Join(dir, c.bus)
		err := errors.Join(os.MkdirAll(card, 0o700), os.MkdirAll(device, 0o700),
			os.WriteFile(card+"/address", []byte(c.address+"\n"), 0o600), os.WriteFile(card+"/addr_assign_type", []byte(c.assigned+"\n"), 0o600))
		if c.bus != "" {
			err = errors.Join(err, os.Symlink(device, card+"/device"))
		}
		if got := networkCardID(filepath.Dir(card)); err != nil || (got == c.address) != c.want {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestAStationWithoutAnIDProvesARebootOrDoesNotStart(t *testing.T) {
	for _, c := range []struct {
		own, coordinator string
		want             error
	}{
		{"127.0.0.2:1", "localhost:2", nil},
		{"192.0.2.1:1", "127.0.0.1:2", errNoMachineID},
		{"127.0.0.1:1", "192.0.2.2:2", errNoMachineID},
	} {
		boot := func(number uint64) (machine.ID, error) {
			p := &Process{Self: view.Node{Role: view.Station, Address: c.own}, MachineID: machine.ID{Boot: number}, Log: slog.New(slog.DiscardHandler)}
			p.options.Coordinators = map[string]string{"coordinator-0": c.coordinator}
			err := p.identify()
			return p.MachineID, err
		}
		first, _ := boot(1)
		if second, err := boot(2); err != c.want || second.ProvesEnded(first) != (err == nil) {
			t.Errorf("%+v: got %+v, %v", c, second, err)
		}
	}
}

func TestAVolumeIsKnownOnAnotherMachineButACopyOfItIsNot(t *testing.T) {
	idAt := func(dir, volume, hardware string) machine.ID {
		f, err := openFolder(dir, "station-0")
		if err != nil {
			t.Fatal(err)
		}
		defer f.close()
		return machineID(Options{VolumeID: volume, MachineID: hardware, BootID: hardware}, unbound{}, f.dir)
	}
	dir, mounted, copied := t.TempDir(), filepath.Join(t.TempDir(), "mounted"), t.TempDir()
	first := idAt(dir, "v1", "a")
	if err := errors.Join(os.CopyFS(copied, os.DirFS(dir)), os.Rename(dir, mounted)); err != nil {
		t.Fatal(err)
	}
	if moved := idAt(mounted, "v1", "b"); !moved.HasVolumeOf(first) || moved.ProvesEnded(first) {
		t.Errorf("the volume itself: %+v, and before %+v", moved, first)
	}
	if idAt(copied, "v1", "b").HasVolumeOf(first) || idAt(mounted, "v2", "b").HasVolumeOf(first) || idAt(mounted, "", "b").HasVolumeOf(idAt(mounted, "", "a")) {
		t.Error("a copy, a clone or a folder without an id passes for the volume")
	}
}

type unbound struct{ net.Listener }

func (unbound) Addr() net.Addr { return new(net.TCPAddr) }
