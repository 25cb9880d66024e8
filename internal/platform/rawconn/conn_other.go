//go:build !linux

package rawconn

import "net"

// Conn returns c: raw system calls are used only on Linux.
func Conn(c net.Conn) net.Conn { return c }

// WakeAt does nothing, and reports so.
func WakeAt(net.Conn, int) bool { return false }
