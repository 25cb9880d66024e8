// Package node is the interface between a role's logic and the machine that it runs on.
//
// The logic of a station, merger or gateway is a state machine. It owns no socket, and starts
// no goroutine that outlives a call. It is handed the time and its messages, one call at a time,
// and a stopwatch if it times its own work. Package process drives it on a real machine, and package
// sim drives the very same code from a seed.
package node

import (
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Now is a node's two clocks.
type Now struct {
	Wall int64         // Unix milliseconds. It may be wrong, and may jump.
	Mono time.Duration // since the node started. Every timeout uses this one.
}

// Usage is how long all of a node's work so far would take at the limits of its CPU and of its uplink.
type Usage struct {
	CPU, Uplink time.Duration
	CPULimit    float64 // cores
	UplinkLimit float64 // bytes a second; 0 for none
}

// Logic is a state machine that talks to other nodes.
type Logic interface {
	// Receive delivers a message, which the logic may keep.
	Receive(now Now, from string, m wire.Message)
	// Lost says that a connection broke or could not be made. It is only a hint: a network partition causes no call.
	Lost(now Now, peer string)
	// Advance does what is due, and returns how long the logic can sleep. It is called
	// after a run of other calls, which may be of any length, and must be cheap when nothing is due.
	Advance(now Now) time.Duration
}

// A Role is Logic that gets its view from the coordinators. Nothing else is called before the first ApplyView.
type Role interface {
	Logic
	// ApplyView says that the view has changed by u. It is always the same View, of a bootstrapped cluster,
	// and it changes only between calls. The first update is the whole view.
	ApplyView(now Now, v *view.View, u *view.Update)
	// FillHeartbeat adds the role's load to the heartbeat that goes to the leader once a second.
	FillHeartbeat(now Now, h *wire.Heartbeat)
}

// Env is every side effect that Logic can have, apart from its disk.
type Env interface {
	// Send queues a message without blocking, and does not keep m. It drops the message,
	// and reports false, when the peer's queue is full or the peer is known to be unreachable.
	Send(to string, m wire.Message) bool
	// Queued is the number of bytes that wait to be sent to a peer.
	Queued(to string) int
	// Background runs work, such as a sync, beside the logic, and afterwards calls then as it
	// would any method of the logic. Work must touch nothing that the logic may touch meanwhile.
	Background(work func(), then func(Now))
	// Fail stops the node, because it cannot safely go on.
	Fail(err error)
}
