package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"time"
)

// Ports come from below the range that the system hands to outgoing
// connections, so that a dead node's ports are still free when it returns.
const firstPort, portCount = 10_000, 22_000

const loopback = "127.0.0.1"

// ports gives each use a free port, and the same one when the cluster resumes.
type ports struct {
	path  string
	byUse map[string]int
	taken map[int]bool
	next  int
	err   error // the first failure
}

// openPorts reads the ports given before. New ones are given in order: from the first, which
// suits a firewall, or from anywhere, so that clusters that start together on one machine do not collide.
func openPorts(path string, fromFirst bool) (*ports, error) {
	p := &ports{path: path, byUse: map[string]int{}, taken: map[int]bool{}}
	if !fromFirst {
		p.next = rand.IntN(portCount)
	}
	if err := readJSON(path, &p.byUse); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, port := range p.byUse {
		p.taken[port] = true
	}
	return p, nil
}

// port returns the port for a use. If it has none yet, a wish other than 0 is tried first.
func (p *ports) port(use string, wish int) int {
	port, known := p.byUse[use]
	if !known {
		port = p.pick(wish)
		p.byUse[use], p.taken[port] = port, true
	} else if p.err == nil && !freeSoon(port) {
		p.err = fmt.Errorf("port %d, which is for %s, is in use: is part of this cluster still running?", port, use)
	}
	return port
}

func (p *ports) pick(wish int) int {
	if wish != 0 && !p.taken[wish] && free(wish) {
		return wish
	}
	for range portCount {
		p.next++
		if port := firstPort + p.next%portCount; !p.taken[port] && free(port) {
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

// freeSoon allows for a process that was killed a moment ago.
func freeSoon(port int) bool {
	for range 50 {
		if free(port) {
			return true
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}
