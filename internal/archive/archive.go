// Package archive keeps a station's frames on disk.
package archive

import (
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/disk"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/view"
	"github.com/gridline/gridline/internal/wire"
)

// An Archive is part of a station's logic, and is called only as that is.
type Archive struct{}

// Open reads the archive in a folder of its own. The view is the station's own, of a founded cluster.
func Open(folder disk.Folder, env node.Env, self city.StationID, v *view.View) (*Archive, error) {
	return &Archive{}, nil
}

// Add keeps an encoded frame, which must not change afterwards. Adding a frame again is harmless.
func (a *Archive) Add(now node.Now, frame []byte) {}

// Sync calls done once every frame added so far is durable, or with the reason why one is not.
func (a *Archive) Sync(done func(node.Now, error)) {}

// Receive handles m, and reports true, if it is a wire.Fetch or a message between archives.
func (a *Archive) Receive(now node.Now, from string, m wire.Message) bool { return false }

// Advance does what is due, and returns how long the archive can sleep.
func (a *Archive) Advance(now node.Now) time.Duration { return time.Hour }
