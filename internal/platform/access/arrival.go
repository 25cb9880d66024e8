package access

import (
	"context"
	"time"
)

// A request may lie unread in its socket for any time, as while the process is paused. Only the kernel knows when it came.

// Arrival returns when a request reached this machine, on a listener that StampArrivals was given. On others it returns the present.
// It returns zero if the sender has hung up, which the kernel does not tell from the request's own bytes, and which may have been long ago.
func Arrival(ctx context.Context) time.Time {
	if c, _ := ctx.Value(connStateKey{}).(*connState); c != nil && c.socket.stamped != nil {
		return c.socket.stamped.arrival()
	}
	return time.Now()
}
