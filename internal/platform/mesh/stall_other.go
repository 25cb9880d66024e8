//go:build !linux

package mesh

import (
	"net"
	"time"
)

// On systems other than Linux, a stalled connection is left to TCP's own timers.
func giveUpWhenStalled(net.Conn, time.Duration) {}
