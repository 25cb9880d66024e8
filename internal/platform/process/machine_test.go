package process

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/gridline/gridline/internal/model/machine"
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
