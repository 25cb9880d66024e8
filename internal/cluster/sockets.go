package cluster

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// A portRange includes both of its ends.
type portRange struct{ first, last int }

func (r portRange) contains(port int) bool { return r.first <= port && port <= r.last }

// ephemeralPorts returns the ports that the kernel gives to outgoing connections. If it does not tell, they are taken to be the upper half.
func ephemeralPorts() portRange {
	r := portRange{32_768, lastPort}
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	fmt.Sscan(string(text), &r.first, &r.last)
	return r
}

// bind binds a TCP socket to a port on every address, and does not listen. Linux then gives that port to no outgoing
// connection, and refuses connections to it. If the socket is shared, a server can still listen there.
func bind(port int, shared bool) (io.Closer, error) {
	syscall.ForkLock.RLock() // no child may inherit the socket
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	syscall.CloseOnExec(fd)
	if shared {
		err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Port: port})
	}
	if err != nil {
		syscall.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "socket"), nil
}

// unused reports whether no socket at all has a port. Closed connections linger for
// a minute, so the ports of a cluster that has just stopped are left for it to resume on.
func unused(port int) bool {
	socket, err := bind(port, false)
	if err == nil {
		socket.Close()
	}
	return err == nil
}
