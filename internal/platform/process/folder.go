package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gridline/gridline/internal/platform/disk"
)

// A folder is a node's data folder, locked against a second process and marked with whose it is.
type folder struct {
	Node    string `json:"node"`
	Cluster string `json:"cluster"`

	dir *os.File
}

const (
	ownerFile = "owner.json"
	// A version that writes anything which this one would misread first makes an empty file "format-3" in the
	// folder. A name cannot be damaged into it, and it covers what has no version of ours, such as etcd's files.
	folderFormat = 2
)

func openFolder(path, name string) (*folder, error) {
	if _, err := disk.OS(path); err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	f := &folder{dir: dir}
	if err := f.claim(name); err != nil {
		f.close()
		return nil, fmt.Errorf("--dir %s: %w", path, err)
	}
	return f, nil
}

func (f *folder) claim(name string) error {
	if err := syscall.Flock(int(f.dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another process is using it: %w", err)
	}
	names, _ := f.dir.Readdirnames(0)
	for _, name := range names {
		var format int
		if fmt.Sscanf(name, "format-%d", &format); format > folderFormat {
			return fmt.Errorf("a newer version has changed it to format %d, and this one reads %d", format, folderFormat)
		}
	}
	text, err := os.ReadFile(filepath.Join(f.dir.Name(), ownerFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The mark guards against an operator's slip. A damaged one must not keep the node down.
	readable := json.Unmarshal(text, f) == nil
	if readable && string(text) == string(f.firstFormatMark()) {
		return fmt.Errorf("an older version wrote it in format 1, and this one reads only format %d: "+
			"save the queries with that version's `gridline backup`, start on empty folders, and use `gridline restore`", folderFormat)
	}
	if !readable || string(text) != string(f.mark()) {
		f.Node, f.Cluster = name, ""
	}
	if f.Node != name {
		return fmt.Errorf("it holds the data of %s, not %s", f.Node, name)
	}
	return nil
}

// join marks the folder as a cluster's.
func (f *folder) join(cluster string) error {
	f.Cluster = cluster
	if err := os.WriteFile(filepath.Join(f.dir.Name(), fmt.Sprint("format-", folderFormat)), nil, 0o600); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.dir.Name(), ownerFile), f.mark(), 0o600)
}

func (f *folder) mark() []byte {
	sum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %s %d", f.Node, f.Cluster, folderFormat))
	return fmt.Appendf(nil, `{"node": %q, "cluster": %q, "format": %d, "checksum": %d}`+"\n", f.Node, f.Cluster, folderFormat, sum)
}

// firstFormatMark is what tells a folder of format 1. The lack of a file "format-2" would not, since a disk can lose one.
func (f *folder) firstFormatMark() []byte {
	sum := crc32.ChecksumIEEE([]byte(f.Node + " " + f.Cluster))
	return fmt.Appendf(nil, `{"node": %q, "cluster": %q, "checksum": %d}`+"\n", f.Node, f.Cluster, sum)
}

func (f *folder) close() { f.dir.Close() }
