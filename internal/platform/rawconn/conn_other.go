//go:build !linux

package rawconn

import "net"

// Conn returns c: raw system calls are used only on Linux.
func Conn(c net.Conn) net.Conn { return c }
