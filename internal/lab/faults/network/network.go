//go:build linux

// Package network joins processes on one machine by a network that can be cut, slowed and made lossy.
//
// Each host is a network namespace whose only way out is a TUN device, and this process is the switch
// between those devices. So faults strike packets, below TCP: a cut is silent, a one-way cut loses the
// acknowledgements of the other way too, and the kernel's real timeouts and backoffs follow. The programs
// need not know. Addresses are in 127.1.0.0/16, which to them is loopback.
//
// The caller must be in a network namespace of its own, and be root in its user namespace.
package network

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Outside names the host that this process is on.
const Outside = "outside"

// maxDelayed bounds the packets that one host has on slow links. Any more are lost.
const maxDelayed = 4096

// A Network is safe for concurrent use.
type Network struct {
	mu        sync.RWMutex
	byName    map[string]*host
	byAddress map[netip.Addr]*host
	rules     []*Rule
	closed    chan struct{}
	closing   sync.Once
}

// A Rule drops or delays the packets from some hosts to some others.
type Rule struct {
	From, To []string
	Over     int           // if set, only packets of more bytes
	Firewall *Firewall     // if set, only packets that this does not let through
	Loss     float64       // from 0 to 1, which is a cut
	Delay    time.Duration // each packet takes from half of this to all of it, so packets pass each other
}

func (r *Rule) strikes(packet []byte) bool {
	return len(packet) > r.Over && (r.Firewall == nil || !r.Firewall.passes(packet))
}

// New makes a network of the named hosts and Outside.
func New(names []string) (*Network, error) {
	n := &Network{byName: map[string]*host{}, byAddress: map[netip.Addr]*host{}, closed: make(chan struct{})}
	for i, name := range append([]string{Outside}, names...) {
		if err := n.plugIn(name, netip.AddrFrom4([4]byte{127, 1, byte((i + 1) >> 8), byte(i + 1)})); err != nil {
			n.Close()
			return nil, err
		}
	}
	return n, nil
}

func (n *Network) plugIn(name string, address netip.Addr) error {
	h, err := newHost(name, address)
	if err != nil {
		return fmt.Errorf("making a network for %s: %w", name, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.byName[name] = h
	n.byAddress[address] = h
	go n.forward(h)
	return nil
}

func (n *Network) host(name string) *host {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.byName[name]
}

// Address returns a host's IP address.
func (n *Network) Address(name string) string { return n.host(name).address.String() }

// Enter moves the calling thread, which must be locked and never unlocked, onto a host.
func (n *Network) Enter(name string) error { return n.host(name).enter() }

// Unplug makes a host vanish without closing its connections, as a power loss does.
func (n *Network) Unplug(name string) { n.host(name).close() }

// Replug brings an unplugged host back, knowing nothing of its old connections.
func (n *Network) Replug(name string) error { return n.plugIn(name, n.host(name).address) }

// MoveAddress gives a host's name and address to a new one. The old host keeps its connections, and receives nothing until giveBack.
func (n *Network) MoveAddress(name string) (giveBack func(), _ error) {
	old := n.host(name)
	return func() {
		n.Unplug(name)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.byName[name] = old
		n.byAddress[old.address] = old
	}, n.Replug(name)
}

// Impose applies a rule until lift is called.
func (n *Network) Impose(r Rule) (lift func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = append(n.rules, &r)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(other *Rule) bool { return other == &r })
	}
}

// Close unplugs every host.
func (n *Network) Close() {
	n.closing.Do(func() { close(n.closed) })
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, h := range n.byName {
		h.close()
	}
}

// forward delivers what a host sends, until it is unplugged.
func (n *Network) forward(from *host) {
	buf := make([]byte, mtu)
	for {
		size, err := from.device.Read(buf)
		if err != nil {
			return
		}
		to, delay := n.route(from, buf[:size])
		if to == nil {
			continue
		}
		switch narrow := crossing(from, to, buf[:size]); {
		case narrow != nil:
			narrow.send(to, buf[:size])
		case delay == 0:
			to.device.Write(buf[:size])
		case from.delayed.Load() < maxDelayed:
			packet := slices.Clone(buf[:size])
			from.delayed.Add(1)
			time.AfterFunc(delay, func() {
				to.device.Write(packet)
				from.delayed.Add(-1)
			})
		}
	}
}

// route returns the host that a packet reaches, if any, and how long it takes.
func (n *Network) route(from *host, packet []byte) (to *host, delay time.Duration) {
	const header, destination = 20, 16 // of IPv4
	if len(packet) < header || packet[0]>>4 != 4 {
		return nil, 0
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	to = n.byAddress[netip.AddrFrom4([4]byte(packet[destination:]))]
	if to == nil || n.byAddress[from.address] != from {
		return nil, 0
	}
	for _, r := range n.rules {
		if !slices.Contains(r.From, from.name) || !slices.Contains(r.To, to.name) || !r.strikes(packet) {
			continue
		}
		if rand.Float64() < r.Loss {
			return nil, 0
		}
		delay += time.Duration(float64(r.Delay) * (1 + rand.Float64()) / 2)
	}
	return to, delay
}
