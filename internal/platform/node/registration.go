package node

import (
	"errors"
	"fmt"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// ExitSuperseded is the exit status of a node whose name another process has taken. It must
// not be started again without an operator, or the two would take the name from each other for ever.
const ExitSuperseded = 3

// ErrSuperseded is why a process stops when a later one has been given its name.
var ErrSuperseded = errors.New("superseded")

// Removed is in the last words of a process whose name has been given to no other.
const Removed = "an operator has removed"

// A Registration tracks whether this process holds its node's name.
//
// A process that starts asks the leader for its name, and says which incarnation it replaces. That is a
// compare-and-swap, so a request that outlives its process displaces nobody. Once it has been given
// the name it never asks again, and stops when it learns of a later incarnation. No disk or clock is involved.
type Registration struct {
	Self     view.Node // its Incarnation is 0 until the name is given
	replaces int64
}

// FillHeartbeat returns a heartbeat with the process's identity and clock filled in.
func (r *Registration) FillHeartbeat(now Now) *wire.Heartbeat {
	return &wire.Heartbeat{Run: r.Self.Run, Incarnation: r.Self.Incarnation, Replaces: r.replaces, Clock: now.Wall}
}

// ApplyView records the process that holds the name, or once did. It reports whether the leader
// should hear from this one at once, and returns an error if this one is superseded.
func (r *Registration) ApplyView(holder view.Node) (changed bool, _ error) {
	before := *r
	switch {
	case holder.Run == r.Self.Run:
		r.Self.Incarnation = max(r.Self.Incarnation, holder.Incarnation)
		r.replaces = 0
	case r.Self.Incarnation == 0:
		r.replaces = holder.Incarnation
	case holder.Incarnation > r.Self.Incarnation && holder.Run == 0:
		return false, fmt.Errorf("%w: %s %s from the cluster; starting it again would add it anew", ErrSuperseded, Removed, holder.Name)
	case holder.Incarnation > r.Self.Incarnation:
		return false, fmt.Errorf("%w: another process has been started as %s, at %s on %s; "+
			"starting this one again would take the name from it", ErrSuperseded, holder.Name, holder.Address, holder.Machine)
	}
	return *r != before, nil
}
