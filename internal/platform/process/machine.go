package process

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/machine"
)

// machineID says where a process runs that has bound a listener and locked a folder.
func machineID(o Options, l net.Listener, locked *os.File) (id machine.ID) {
	hash := func(parts ...any) uint64 { return xxhash.Sum64(fmt.Appendln(nil, parts...)) | 1 }
	if hardware := cmp.Or(o.MachineID, firmwareID(firmwareFiles())); hardware != "" {
		id.Hardware = hash(hardware)
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err == nil || o.BootID != "" {
		id.Boot = hash(boot, o.BootID)
	}
	if err != nil {
		return id
	}
	if network, err := os.Readlink("/proc/thread-self/ns/net"); err == nil {
		id.Socket = hash(boot, network, l.Addr())
	}
	var folder syscall.Stat_t
	if syscall.Fstat(int(locked.Fd()), &folder) == nil {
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
