package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"time"
)

// Ports come from below the range that the system hands to outgoing
// connections, so that a dead node's ports are still free when it returns.
const firstPort, portCount = 10_000, 22_000

const loopback = "127.0.0.1"

// ports assigns a free port to each purpose, and the same one when the cluster resumes.
type ports struct {
	path  string
	byUse map[string]int
	taken map[int]bool
	next  int
	err   error // the first failure

	movable      bool              // no other machine knows the ports, so one that is in use can be replaced
	reservations map[int]io.Closer // by the first port of a block
}

// newPorts gives ports in order: for one machine's part from the first, which suits a
// firewall, and otherwise from anywhere, so that clusters that start together do not collide.
func newPorts(part bool) *ports {
	p := &ports{byUse: map[string]int{}, taken: map[int]bool{}, movable: !part, reservations: map[int]io.Closer{}}
	if !part {
		p.next = rand.IntN(portCount)
	}
	return p
}

// openPorts reads the ports given before.
func openPorts(path string, part bool) (*ports, error) {
	p := newPorts(part)
	p.path = path
	if err := readJSON(path, &p.byUse); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, port := range p.byUse {
		p.taken[port] = true
	}
	return p, nil
}

// ReserveAddress finds a loopback address for a server that is not one of a cluster's nodes. Until it is released, no launcher
// and no outgoing connection is given the port, so the server may start late, or stop and start again.
func ReserveAddress() (reserved string, release func(), err error) {
	p := newPorts(false)
	port := p.pick(0)
	return address(loopback, port), p.release, p.err
}

// port returns the port for a use. If it has none yet, a preferred port other than 0 is tried first.
func (p *ports) port(use string, preferred int) int {
	port, known := p.byUse[use]
	if !known || !p.movable {
		return p.fixed(use, preferred)
	}
	if p.reserve(port) && free(port) {
		return port
	}
	delete(p.byUse, use)
	return p.fixed(use, preferred)
}

// fixed is like port, but never changes a port once assigned. etcd needs that, since it identifies members by address.
func (p *ports) fixed(use string, preferred int) int {
	port, known := p.byUse[use]
	if !known {
		port = p.pick(preferred)
		p.byUse[use] = port
		p.taken[port] = true
	} else if p.reserve(port); p.err == nil && !eventually(func() bool { return free(port) }) {
		p.err = fmt.Errorf("port %d, which is for %s, is in use: is part of this cluster still running?", port, use)
	}
	return port
}

// reserve keeps other launchers from taking a port whose node has not started yet, or has died. A reservation is a bound UDP
// port. It covers a block of ports, so that thousands of nodes need few sockets.
func (p *ports) reserve(port int) bool {
	const block = 16
	if port >= firstPort {
		port -= port % block
	}
	if p.reservations[port] == nil {
		socket, err := net.ListenPacket("udp", address(loopback, port))
		if err != nil {
			return false
		}
		p.reservations[port] = socket
	}
	return true
}

func (p *ports) release() {
	for _, socket := range p.reservations {
		socket.Close()
	}
}

func (p *ports) pick(preferred int) int {
	if preferred != 0 && !p.taken[preferred] && p.reserve(preferred) && free(preferred) {
		return preferred
	}
	for range portCount {
		p.next++
		if port := firstPort + p.next%portCount; !p.taken[port] && p.reserve(port) && free(port) {
			return port
		}
	}
	p.err = errors.New("no free port is left")
	return 0
}

func (p *ports) save() error {
	if p.err != nil {
		return p.err
	}
	return writeJSON(p.path, p.byUse)
}

func free(port int) bool {
	l, err := net.Listen("tcp", address(loopback, port))
	if err == nil {
		l.Close()
	}
	return err == nil
}

// eventually polls for five seconds, which gives a process that was just killed time to exit.
func eventually(done func() bool) bool {
	for range 50 {
		if done() {
			return true
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}
