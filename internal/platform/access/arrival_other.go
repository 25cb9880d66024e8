//go:build !linux

package access

import (
	"net"
	"time"
)

// StampArrivals does nothing on systems other than Linux, where a request counts as arriving when it is read.
func StampArrivals(net.Listener) error { return nil }

type stampedSocket struct{ net.Conn }

func stampedSocketOf(net.Conn) *stampedSocket { return nil }

func (*stampedSocket) arrival() time.Time { return time.Now() }
