package process

import (
	"time"

	"github.com/gridline/gridline/internal/platform/mesh"
)

// An alarm has the logic advanced after each wait that is set. A time.Timer is one.
type alarm interface {
	Reset(wait time.Duration) bool
	Stop() bool
}

// A meshAlarm wakes the mesh's reader, so the logic first gets the messages that have come during a nap.
type meshAlarm struct{ mesh *mesh.Mesh }

func (a meshAlarm) Reset(wait time.Duration) bool { a.mesh.WakeAfter(wait); return true }
func (a meshAlarm) Stop() bool                    { return true }
