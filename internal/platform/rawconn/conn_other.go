//go:build !linux

package rawconn

import "net"

// Conn returns c: only on Linux is there a quieter way.
func Conn(c net.Conn) net.Conn { return c }
