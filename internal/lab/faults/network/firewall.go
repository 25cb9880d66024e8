//go:build linux

package network

import (
	"encoding/binary"
	"net/netip"
	"sync"
)

// A Firewall lets through only the TCP connections that it has seen opened. A new one has forgotten them all.
type Firewall struct {
	opened sync.Map // by both ends, in either order
}

func (f *Firewall) passes(packet []byte) bool {
	const (
		protocol, source, destination = 9, 12, 16 // in IPv4's header
		tcp, flags, syn, ack          = 6, 13, 0x02, 0x10
	)
	segment := packet[min(4*int(packet[0]&0x0f), len(packet)):]
	if packet[protocol] != tcp || len(segment) <= flags {
		return true
	}
	from := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[source:])), binary.BigEndian.Uint16(segment))
	to := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[destination:])), binary.BigEndian.Uint16(segment[2:]))
	if segment[flags]&(syn|ack) == syn {
		f.opened.Store([2]netip.AddrPort{from, to}, true)
		f.opened.Store([2]netip.AddrPort{to, from}, true)
	}
	_, known := f.opened.Load([2]netip.AddrPort{from, to})
	return known
}
