//go:build !linux

package rawconn

import "net"

// Conn returns c: raw system calls are used only on Linux.
func Conn(c net.Conn) net.Conn { return c }

// TryWrite writes nothing.
func TryWrite(net.Conn, []byte) int { return 0 }

// WakeAt changes nothing.
func WakeAt(net.Conn, int) bool { return false }
