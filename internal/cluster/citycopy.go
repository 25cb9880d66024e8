package cluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/disk"
)

// checksumSuffix ends the name of the file by which damage to the copy of the city is told from another city.
const checksumSuffix = ".sha256"

// saveCity copies the city into the folder, unless another is already there.
func (c *Cluster) saveCity(wanted *city.City) error {
	path := filepath.Join(c.dir, cityFile)
	switch kept, err := loadCopy(path); {
	case errors.Is(err, fs.ErrNotExist) || replacesDamaged(err): // The coordinators also refuse another city.
	case err != nil:
		return err
	case wanted.LateS < kept.LateS:
		return fmt.Errorf("%s holds a cluster whose late_s is %d, which can be raised but not lowered", c.dir, kept.LateS)
	case !kept.SameCity(wanted.File):
		return fmt.Errorf("%s holds a cluster for another city, or with other settings: see %s", c.dir, path)
	case reflect.DeepEqual(kept.File, wanted.File):
		return saveChecksum(path)
	}
	if err := writeJSON(path, wanted.File); err != nil {
		return err
	}
	return saveChecksum(path)
}

// loadCopy loads a node's copy of the city file, and verifies its checksum. Releases before 0.9.0 wrote no checksum, so a copy without one is trusted.
func loadCopy(path string) (*city.City, error) {
	found, err := checksumOf(path)
	if err != nil {
		return nil, err
	}
	if saved, err := os.ReadFile(path + checksumSuffix); err == nil && string(saved) != found {
		return nil, fmt.Errorf("%s does not match its checksum", path)
	}
	return city.Load(path)
}

func saveChecksum(path string) error {
	sum, err := checksumOf(path)
	if err != nil {
		return err
	}
	return disk.ReplacePrivate(path+checksumSuffix, []byte(sum))
}

func checksumOf(path string) (string, error) {
	text, err := os.ReadFile(path)
	return fmt.Sprintf("%x\n", sha256.Sum256(text)), err
}
