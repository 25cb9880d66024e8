package stationcmd

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/folderid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station"
)

// untoldFile stands for an operator's mark of a restored folder until the coordinators know of it. The station removes the mark itself before it joins.
const untoldFile = "restored-untold"

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func isRestored(dir string) bool {
	return exists(filepath.Join(dir, station.LogFolder, folderid.RestoredFile)) || exists(filepath.Join(dir, untoldFile))
}

// A restoredStation removes the untoldFile with its first view, which lists it as restored.
type restoredStation struct {
	node.Role
	told func()
}

// keepUntold must be called before the station opens its folder.
func keepUntold(dir string) error { return disk.ReplacePrivate(filepath.Join(dir, untoldFile), nil) }

func removingUntold(role node.Role, dir string) node.Role {
	return restoredStation{role, sync.OnceFunc(func() { _ = os.Remove(filepath.Join(dir, untoldFile)) })} // If it stays, the masks are compared once more.
}

func (s restoredStation) ApplyView(now node.Now, v *view.View, u *view.Update) {
	s.told()
	s.Role.ApplyView(now, v, u)
}
