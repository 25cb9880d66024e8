//go:build linux

package network

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

// A Bottleneck is one link, shared by all packets to and from a host. Each direction has the whole rate, and one queue.
type Bottleneck struct {
	Rate  float64       // bytes a second, with the headers of IP and TCP
	Delay time.Duration // each way
	Queue time.Duration // a packet that would wait longer is dropped
}

// A bottleneck is the state of a Bottleneck.
type bottleneck struct {
	in, out direction
	bypass  sync.Map // the host's TCP ports whose packets do not cross it
}

// A direction is a first-in, first-out queue that drains at a fixed rate.
type direction struct {
	Bottleneck
	mu        sync.Mutex
	busyUntil time.Time
	packets   chan queuedPacket
}

type queuedPacket struct {
	bytes []byte
	to    *host
	due   time.Time
}

// Narrow puts a host behind a bottleneck, until the network is closed. Bypass exempts one of the host's TCP ports.
func (n *Network) Narrow(name string, b Bottleneck) (bypass func(port uint16)) {
	const mostPackets = 1 << 17
	link := &bottleneck{}
	for _, d := range []*direction{&link.in, &link.out} {
		d.Bottleneck = b
		d.packets = make(chan queuedPacket, mostPackets)
		go d.deliver(n.closed)
	}
	n.host(name).bottleneck.Store(link)
	return func(port uint16) { link.bypass.Store(port, true) }
}

// SetRate changes the rate of a host's bottleneck, for the packets that come from now on.
func (n *Network) SetRate(name string, rate float64) {
	link := n.host(name).bottleneck.Load()
	for _, d := range []*direction{&link.in, &link.out} {
		d.mu.Lock()
		d.Rate = rate
		d.mu.Unlock()
	}
}

// crossing returns the direction of a bottleneck that an IPv4 packet must take, if any.
func crossing(from, to *host, packet []byte) *direction {
	ports := packet[min(4*int(packet[0]&0xf), len(packet)):]
	if len(ports) < 4 {
		return nil
	}
	if link := from.bottleneck.Load(); link != nil && !link.bypasses(ports[0:]) {
		return &link.out
	}
	if link := to.bottleneck.Load(); link != nil && !link.bypasses(ports[2:]) {
		return &link.in
	}
	return nil
}

func (b *bottleneck) bypasses(port []byte) bool {
	_, exempt := b.bypass.Load(binary.BigEndian.Uint16(port))
	return exempt
}

func (d *direction) send(to *host, packet []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	wait := max(d.busyUntil.Sub(now), 0)
	if wait > d.Queue || len(d.packets) == cap(d.packets) {
		return
	}
	d.busyUntil = now.Add(wait + time.Duration(float64(len(packet))/d.Rate*float64(time.Second)))
	d.packets <- queuedPacket{slices.Clone(packet), to, d.busyUntil.Add(d.Delay)}
}

func (d *direction) deliver(closed <-chan struct{}) {
	for {
		select {
		case p := <-d.packets:
			time.Sleep(time.Until(p.due))
			p.to.device.Write(p.bytes)
		case <-closed:
			return
		}
	}
}
