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
	"time"

	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/platform/disk"
)

// A folder is a node's data folder, locked against a second process.
type folder struct {
	Owner
	dir    *os.File
	files  disk.Folder
	left   []string        // see leftFile
	format version.Cluster // the highest that is marked
}

// An Owner is what a folder's owner file says. A station, merger or gateway writes that when it first joins a cluster.
type Owner struct {
	Node    string `json:"node"`
	Cluster string `json:"cluster"`
}

// OwnerOf reads a folder's owner file. The result is zero if there is none that can be read.
func OwnerOf(dir string) (o Owner) {
	text, _ := os.ReadFile(filepath.Join(dir, ownerFile))
	_ = json.Unmarshal(text, &o)
	return o
}

const (
	ownerFile = "owner.json"
	// ownerFormat is the format in which the owner file last changed.
	ownerFormat = 2
)

func openFolder(path, name string) (*folder, error) {
	files, err := disk.OS(path)
	if err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	f := &folder{dir: dir, files: files}
	if err := f.lockAndCheck(name); err != nil {
		f.close()
		return nil, fmt.Errorf("--dir %s: %w", path, err)
	}
	f.left = readLeft(path)
	return f, nil
}

// lock waits a moment for the lock, since a process that was just killed keeps it until a busy machine has taken it down.
func (f *folder) lock() error {
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := syscall.Flock(int(f.dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil || time.Since(start) > 2*time.Second {
			return err
		}
	}
}

func (f *folder) lockAndCheck(name string) error {
	if err := f.lock(); err != nil {
		return fmt.Errorf("another process is using it: %w", err)
	}
	names, _ := f.dir.Readdirnames(0)
	for _, name := range names {
		var format version.Cluster
		fmt.Sscanf(name, "format-%d", &format)
		f.format = max(f.format, format)
	}
	if f.format > version.Program.Newest {
		return fmt.Errorf("a newer version has changed it to format %d, and this one reads %d", f.format, version.Program.Newest)
	}
	text, err := os.ReadFile(filepath.Join(f.dir.Name(), ownerFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The owner file guards against an operator's mistake. A damaged one must not keep the node down.
	readable := json.Unmarshal(text, f) == nil
	if !readable || string(text) != string(f.ownerText()) && string(text) != string(f.format1OwnerText()) {
		f.Node, f.Cluster = name, ""
	}
	if f.Node != name {
		return fmt.Errorf("it holds the data of %s, not %s", f.Node, name)
	}
	if f.format < version.Program.Oldest {
		return errors.Join(f.removeRetired(), f.raiseFormat(version.Program.Oldest))
	}
	return nil
}

// raiseFormat durably creates the empty file "format-N". That comes before anything is written that an earlier program would misread.
// Corrupt contents cannot forge a file name, and it also covers files without a version of ours, such as etcd's.
func (f *folder) raiseFormat(format version.Cluster) error {
	if format <= f.format {
		return nil
	}
	if err := os.WriteFile(filepath.Join(f.dir.Name(), fmt.Sprint("format-", format)), nil, 0o600); err != nil {
		return err
	}
	f.format = format
	return f.dir.Sync()
}

// join records which cluster the folder belongs to.
func (f *folder) join(cluster string) error {
	f.Cluster = cluster
	return os.WriteFile(filepath.Join(f.dir.Name(), ownerFile), f.ownerText(), 0o600)
}

func (f *folder) ownerText() []byte {
	sum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %s %d", f.Node, f.Cluster, ownerFormat))
	return fmt.Appendf(nil, `{"node": %q, "cluster": %q, "format": %d, "checksum": %d}`+"\n", f.Node, f.Cluster, ownerFormat, sum)
}

func (f *folder) close() { f.dir.Close() }
