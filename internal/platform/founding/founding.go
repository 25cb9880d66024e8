// Package founding keeps an operator's word that a cluster is its city's first, in a coordinator's folder.
//
// Empty disks cannot tell a new city from one that has lost them, so without that word the time before the cluster is unknown.
// It is a file and no flag, so that it is used once: a coordinator that is started again with the same command line does not have it.
package founding

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/gridline/gridline/internal/platform/disk"
)

// The file is empty, so it does not matter who owns it.
const file = "found-first"

// SayFirst durably records, in a folder that exists, that the cluster is its city's first.
func SayFirst(dir string) error {
	return errors.Join(os.WriteFile(filepath.Join(dir, file), nil, 0o600), disk.SyncFolder(dir))
}

// SaysFirst reports whether a folder has the file that SayFirst makes.
func SaysFirst(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, file))
	return err == nil
}

// Remove durably removes that file.
func Remove(dir string) error {
	return errors.Join(os.Remove(filepath.Join(dir, file)), disk.SyncFolder(dir))
}

// MarkOf returns the path of the file which says that a cluster has been started from a city file. It outlasts the loss of that cluster's folders.
func MarkOf(cityFile string) string { return cityFile + ".founded" }

// ClaimCity makes the mark beside a city file (see MarkOf), and reports whether the mark is new.
// If the mark cannot be made, an earlier cluster could not have made it either.
func ClaimCity(cityFile string) bool {
	mark, err := os.OpenFile(MarkOf(cityFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	return err == nil && errors.Join(mark.Close(), disk.SyncFolder(filepath.Dir(cityFile))) == nil
}
