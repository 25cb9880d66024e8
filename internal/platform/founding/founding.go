// Package founding keeps an operator's order to found a cluster, in a coordinator's folder.
//
// Empty disks cannot tell a new city from one that has lost them, so they never found a cluster by themselves.
// The order is a file and no flag, so that it is used once: a coordinator that is started again with the same command line does not have it.
package founding

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
)

// The files are empty, so it does not matter who owns them.
var files = map[view.Founding]string{view.FoundFirst: "found-first", view.FoundReplacement: "found-replacement"}

// Give puts an order in a folder that exists, in place of any other.
func Give(dir string, order view.Founding) error {
	if err := Remove(dir); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, files[order]), nil, 0o600), disk.SyncFolder(dir))
}

// Read returns the order in a folder, or none.
func Read(dir string) (found view.Founding) {
	for order, name := range files {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			found = max(found, order)
		}
	}
	return found
}

// Remove takes the order away, if there is one.
func Remove(dir string) error {
	for _, name := range files {
		if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncFolder(dir)
}
