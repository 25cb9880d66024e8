package process

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/view"
)

// socketID returns a view.Node's Socket. No two running processes have the same, and one that is started again without a boot gets it again.
// Where the system does not tell, every start counts as a boot.
func socketID(l net.Listener) uint64 {
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, networkErr := os.Readlink("/proc/thread-self/ns/net")
	if bootErr != nil || networkErr != nil {
		return rand.Uint64() | 1
	}
	return xxhash.Sum64(fmt.Append(boot, network, l.Addr())) | 1
}

// siteID returns a view.Node's Site. The port is left out, because the folder's lock shows that an earlier process at the same site has ended.
func siteID(n view.Node, dir string) uint64 {
	host, _, _ := net.SplitHostPort(n.Address)
	dir, _ = filepath.Abs(dir)
	return xxhash.Sum64(fmt.Appendln(nil, n.Machine, host, dir)) | 1
}
