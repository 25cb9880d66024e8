package process

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/view"
)

// machineID says where a process runs that has bound a listener and locked a folder.
func machineID(o Options, l net.Listener, locked *os.File) (id machine.ID) {
	hash := func(parts ...any) uint64 { return xxhash.Sum64(fmt.Appendln(nil, parts...)) | 1 }
	if hardware := cmp.Or(firmwareID(firmwareFiles()), networkCardID("/sys/class/net")); hardware != "" && o.BootID == "" { // A launcher's boot is none of the hardware.
		id.Hardware = hash(hardware)
	}
	if o.MachineID != "" {
		id.Hardware, id.Default = hash(o.MachineID), id.Hardware
	}
	var folder syscall.Stat_t
	hasFolder := syscall.Fstat(int(locked.Fd()), &folder) == nil
	if o.VolumeID != "" && hasFolder {
		id.Volume = hash(o.VolumeID, folder.Ino, createdAt(locked))
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err == nil || o.BootID != "" {
		id.Boot = hash(boot, o.BootID)
	}
	if err != nil {
		return id
	}
	boot = append(boot, o.BootID...)
	if network, err := os.Readlink("/proc/thread-self/ns/net"); err == nil {
		id.Socket = hash(boot, network, l.Addr())
	}
	if processes, err := os.Readlink("/proc/self/ns/pid"); err == nil {
		id.Processes, id.PID = hash(boot, o.BootID, processes), os.Getpid()
	}
	if hasFolder {
		id.Lock = hash(boot, folder.Dev, folder.Ino)
	}
	return id
}

// firmwareFiles may hold an id of the hardware. /etc/machine-id is not among them, since it is copied with a disk.
func firmwareFiles() []string {
	files := []string{"/sys/class/dmi/id/product_uuid", "/sys/firmware/devicetree/base/serial-number"}
	if credentials := os.Getenv("CREDENTIALS_DIRECTORY"); credentials != "" {
		files = append(files, filepath.Join(credentials, "product_uuid")) // only root can read the first, so systemd hands it over
	}
	return files
}

// placeholders are UUIDs that makers leave in the firmware of many machines.
var placeholders = []string{"03000200-0400-0500-0006-000700080009", "00020003-0004-0005-0006-000700080009", "12345678-1234-5678-90ab-cddeefaabbcc"}

// firmwareID returns the first true id in some files, or "".
func firmwareID(files []string) string {
	for _, file := range files {
		text, _ := os.ReadFile(file)
		id := strings.ToLower(strings.Trim(string(text), " \n\x00"))
		if strings.Trim(id, "0f-") != "" && !slices.Contains(placeholders, id) {
			return id
		}
	}
	return ""
}

// networkCardID returns the lowest address that a maker has given to one of the machine's own network cards, or "". It leaves out those that software
// has chosen, since copies of a virtual machine share them, and cards on USB, since modems of one make often do.
func networkCardID(folder string) string {
	cards, _ := filepath.Glob(filepath.Join(folder, "*"))
	var addresses []string
	for _, card := range cards {
		read := func(name string) string {
			text, _ := os.ReadFile(filepath.Join(card, name))
			return strings.TrimSpace(string(text))
		}
		device, err := filepath.EvalSymlinks(filepath.Join(card, "device"))
		address, _ := net.ParseMAC(read("address"))
		const permanent, localOrMulticast = "0", 0b11
		if err == nil && !strings.Contains(device, "/usb") && read("addr_assign_type") == permanent &&
			len(address) == 6 && address[0]&localOrMulticast == 0 && address[3]|address[4] != 0 {
			addresses = append(addresses, address.String())
		}
	}
	if len(addresses) == 0 {
		return ""
	}
	return slices.Min(addresses)
}

// onlyMachine stands for the hardware of a cluster that no other machine can be part of.
const onlyMachine = 1

var errNoMachineID = errors.New("this machine has no readable firmware UUID and no network card with its maker's address, so after a power cut " +
	"this station could not be told from a copy of it, and would lose readings: give --machine-id a value that no other machine has, and that is not copied with the disk, or give --volume-id")

// identify refuses a station that has no id of its machine or volume, unless the whole cluster is on loopback. Without one it could not
// prove after a power cut that its earlier process has ended, and its disk would be no evidence for closing an epoch.
func (p *Process) identify() error {
	if p.Self.Role != view.Station || p.MachineID.Hardware != 0 || p.MachineID.Volume != 0 {
		return nil
	}
	addresses := append(slices.Collect(maps.Values(p.options.Coordinators)), p.Self.Address)
	if slices.ContainsFunc(addresses, func(address string) bool { return !isLoopbackAddress(address) }) {
		return errNoMachineID
	}
	p.MachineID.Hardware = onlyMachine
	p.Log.Info("this machine has no id, which will do while the cluster is on loopback: give --machine-id before it gets other addresses")
	return nil
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
