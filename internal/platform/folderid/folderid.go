// Package folderid gives a folder a random id, which it keeps for as long as its files can be believed.
//
// A folder that is empty, damaged or marked as restored gets a new id before anything else is done with it.
// So whoever has recorded the id can tell whether it is still the same folder, however often the process crashes meanwhile.
// An old copy that nobody has marked keeps its id.
package folderid

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/gridline/gridline/internal/platform/disk"
)

const (
	// RestoredFile is put in the folder by an operator who has put that back from a copy.
	RestoredFile = "restored"
	idFile       = "folder-id"
)

// A State is how a folder was found.
type State string

const (
	Kept     State = "kept"
	Empty    State = "empty" // or written by a version that had no ids
	Damaged  State = "damaged"
	Restored State = "restored"
)

// A Folder is an id, which is never 0, and the reason if it is new.
type Folder struct {
	ID    uint64
	State State
}

// Open reads a folder's id. If the folder needs a new id, it is made from random, and RestoredFile is removed.
func Open(d disk.Folder, random uint64) (Folder, error) {
	names, err := d.List()
	if err != nil {
		return Folder{}, err
	}
	stored, err := disk.ReadFile(d, idFile)
	var id uint64
	fmt.Sscanf(string(stored), "%x", &id)
	switch {
	case slices.Contains(names, RestoredFile):
		f, err := renew(d, random, Restored)
		if err == nil {
			err = errors.Join(d.Remove(RestoredFile), d.Sync())
		}
		return f, err
	case errors.Is(err, fs.ErrNotExist):
		return renew(d, random, Empty)
	case err != nil:
		return Folder{}, err
	case !bytes.Equal(stored, text(id)):
		return renew(d, random, Damaged)
	}
	// The process that wrote the id may have died before it had synced the folder.
	return Folder{id, Kept}, d.Sync()
}

// Renew gives a new id to a folder whose other files have been found damaged. It must come before they are repaired or removed.
func Renew(d disk.Folder, random uint64) (Folder, error) { return renew(d, random, Damaged) }

func renew(d disk.Folder, random uint64, why State) (Folder, error) {
	id := max(random, 1)
	return Folder{id, why}, disk.WriteFile(d, idFile, text(id))
}

func text(id uint64) []byte {
	digits := fmt.Appendf(nil, "%016x", id)
	return fmt.Appendf(digits, " %08x\n", crc32.ChecksumIEEE(digits))
}
