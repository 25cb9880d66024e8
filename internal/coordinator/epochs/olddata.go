package epochs

import (
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade"
)

// oldData closes the Raft logs that groups kept before 0.8.0. A group gets its first epoch only once its old logs are closed.
type oldData struct {
	Upgrade *upgrade.Settler
}

func newOldData(v *view.View) oldData { return oldData{upgrade.NewSettler(v)} }
