package stationcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ingest"
	"github.com/gridline/gridline/internal/station/paired"
)

// A logic is a station of either kind of replication.
type logic interface {
	node.Role
	ingest.Station
	Healthy(node.Now) error
}

// either is the station that the city file asks for. A station learns that from the coordinators, unless its folder says so.
// Senders are served only after the first view.
type either struct {
	logic // nil until it is known
	known atomic.Bool

	replication string // of the folder's log, if it has one
	dir         string
	open        func(replication string) (logic, error)
	fail        func(error)
}

// replicationOf returns how the log in a station's folder was replicated, or "" if it has none.
func replicationOf(dir string) string {
	has := func(suffix string) bool {
		files, _ := os.ReadDir(filepath.Join(dir, paired.LogFolder))
		return slices.ContainsFunc(files, func(f os.DirEntry) bool { return strings.HasSuffix(f.Name(), suffix) })
	}
	switch {
	case has(".wal"):
		return city.Raft
	case has(".log"):
		return city.Pair
	}
	return ""
}

func (e *either) choose(replication string) (err error) {
	if e.logic, err = e.open(replication); err != nil {
		e.logic = nil
	}
	e.known.Store(err == nil)
	return err
}

func (e *either) ApplyView(now node.Now, v *view.View, u *view.Update) {
	wanted := city.Raft
	if v.City.Paired() {
		wanted = city.Pair
	}
	if e.replication != "" && e.replication != wanted {
		e.fail(fmt.Errorf(`--dir %s: its log was written with "replication": %q, and this cluster's city file has %q`, e.dir, e.replication, wanted))
		return
	}
	if e.logic == nil {
		if err := e.choose(wanted); err != nil {
			e.fail(err)
			return
		}
	}
	e.logic.ApplyView(now, v, u)
}

func (e *either) Advance(now node.Now) time.Duration {
	if e.logic == nil {
		return time.Second
	}
	return e.logic.Advance(now)
}

func (e *either) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	if e.logic != nil {
		e.logic.FillHeartbeat(now, h)
	}
}

func (e *either) Healthy(now node.Now) error {
	if e.logic == nil {
		return paired.ErrNoView
	}
	return e.logic.Healthy(now)
}

// The rest are for MQTT, which may be served before the first view.

func (e *either) OfferWithProgress(now node.Now, readings []reading.Reading, progress func(int), done func([]reading.Status)) {
	if e.logic == nil {
		done(slices.Repeat([]reading.Status{reading.Unknown}, len(readings)))
		return
	}
	e.logic.OfferWithProgress(now, readings, progress, done)
}

func (e *either) Shed(now node.Now, readings []reading.Reading) []reading.Status {
	if e.logic == nil {
		return slices.Repeat([]reading.Status{reading.Shed}, len(readings))
	}
	return e.logic.Shed(now, readings)
}

func (e *either) Refused(now node.Now, readings int) {
	if e.logic != nil {
		e.logic.Refused(now, readings)
	}
}

func (e *either) LiveFrom(now node.Now) int64 {
	if e.logic == nil {
		return 0
	}
	return e.logic.LiveFrom(now)
}

func (e *either) Invalid(readings int) {
	if e.known.Load() {
		e.logic.Invalid(readings)
	}
}

func (e *either) MayDecode(readings int) bool { return !e.known.Load() || e.logic.MayDecode(readings) }
