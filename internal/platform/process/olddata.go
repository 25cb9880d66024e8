package process

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
)

// removeRetired removes what versions before format 7 kept in order to start without a coordinator. It holds digests of tokens.
func (f *folder) removeRetired() error {
	return errors.Join(os.RemoveAll(filepath.Join(f.dir.Name(), "metadata")), os.RemoveAll(filepath.Join(f.dir.Name(), "tokens")))
}

// format1OwnerText is the owner file of format 1.
func (f *folder) format1OwnerText() []byte {
	sum := crc32.ChecksumIEEE([]byte(f.Node + " " + f.Cluster))
	return fmt.Appendf(nil, `{"node": %q, "cluster": %q, "checksum": %d}`+"\n", f.Node, f.Cluster, sum)
}
