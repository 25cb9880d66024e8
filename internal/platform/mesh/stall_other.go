//go:build !linux

package mesh

import (
	"net"
	"time"
)

// Elsewhere than on Linux, a cut connection is left to TCP's own timers.
func giveUpWhenStalled(net.Conn, time.Duration) {}
