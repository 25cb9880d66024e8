package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

const firstPort, lastPort = 10_000, 65_535

const loopback = "127.0.0.1"

// ports assigns a free port to each purpose, and the same one when the cluster resumes. Until they are released, neither
// another launcher nor an outgoing connection gets these ports, so they are still free when a node starts or returns.
type ports struct {
	path  string
	byUse map[string]int
	taken map[int]bool
	err   error // the first failure

	movable    bool // no other machine knows the ports, so one that is in use can be replaced
	ephemeral  portRange
	candidates []int // in the order in which they are tried

	reservations map[int]io.Closer // by the first port of a block
	holds        []io.Closer
}

// newPorts gives one machine's part its ports in order, which suits a firewall. A whole cluster begins at a random
// port, so that clusters seldom meet, and uses ephemeral ports only when there are no others.
func newPorts(part bool, ephemeral portRange) *ports {
	p := &ports{byUse: map[string]int{}, taken: map[int]bool{}, movable: !part, ephemeral: ephemeral, reservations: map[int]io.Closer{}}
	var preferred, rest []int
	for port := firstPort + 1; port <= lastPort; port++ {
		if part || !ephemeral.contains(port) {
			preferred = append(preferred, port)
		} else {
			rest = append(rest, port)
		}
	}
	p.candidates = preferred
	if !part {
		p.candidates = append(rotated(preferred), rotated(rest)...)
	}
	return p
}

// rotated returns a list that begins at a random place in the given one.
func rotated(list []int) []int {
	i := rand.IntN(len(list) + 1)
	return slices.Concat(list[i:], list[:i])
}

// openPorts reads the ports given before.
func openPorts(path string, part bool) (*ports, error) {
	p := newPorts(part, ephemeralPorts())
	p.path = path
	err := readJSON(path, &p.byUse)
	for _, port := range p.byUse {
		if err == nil && (p.taken[port] || port <= 0 || port > lastPort) {
			err = fmt.Errorf("%s: port %d is given twice, or is no port", path, port)
		}
		p.taken[port] = true
	}
	if replacesDamaged(err) {
		clear(p.byUse)
		clear(p.taken)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return p, nil
}

// ReserveAddress finds a loopback address for a server that is not one of a cluster's nodes. Until it is released, no launcher
// and no outgoing connection is given the port, so the server may start late, or stop and start again.
func ReserveAddress() (reserved string, release func(), err error) {
	p := newPorts(false, ephemeralPorts())
	port := p.pick(0)
	return address(loopback, port), p.release, p.err
}

// port returns the port for a use. If it has none yet, a preferred port other than 0 is tried first.
func (p *ports) port(use string, preferred int) int {
	port, known := p.byUse[use]
	if !known || !p.movable {
		return p.fixed(use, preferred)
	}
	if p.reserve(port) && p.claim(port) {
		return port
	}
	delete(p.byUse, use)
	return p.fixed(use, preferred)
}

// fixed is like port, but never changes a port once assigned.
func (p *ports) fixed(use string, preferred int) int {
	port, known := p.byUse[use]
	if !known {
		port = p.pick(preferred)
		p.byUse[use] = port
		p.taken[port] = true
	} else {
		p.reserve(port)
		if p.err == nil && !eventually(func() bool { return p.claim(port) }) {
			p.err = fmt.Errorf("port %d, which is for %s, is in use: is part of this cluster still running?", port, use)
		}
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

// claim reports whether a node can listen on a port. If the port is ephemeral, claim also keeps it from outgoing connections.
func (p *ports) claim(port int) bool {
	socket, err := bind(port, true)
	switch {
	case err != nil:
		return false
	case p.ephemeral.contains(port):
		p.holds = append(p.holds, socket)
	default:
		socket.Close()
	}
	return true
}

func (p *ports) release() {
	for _, socket := range slices.AppendSeq(p.holds, maps.Values(p.reservations)) {
		socket.Close()
	}
}

func (p *ports) pick(preferred int) int {
	if preferred != 0 && !p.taken[preferred] && p.reserve(preferred) && p.claim(preferred) {
		return preferred
	}
	for i, port := range p.candidates {
		if !p.taken[port] && p.reserve(port) && (!p.movable || unused(port)) && p.claim(port) {
			p.candidates = p.candidates[i+1:]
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
