package process

import (
	"net"
	"runtime"
	"testing"
)

// A boundTo is a listener that has only an address.
type boundTo struct {
	net.Listener
	ip net.IP
}

func (l boundTo) Addr() net.Addr { return &net.TCPAddr{IP: l.ip, Port: 7000} }

func TestOnlyTheSameSocketHasTheSameID(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says which boot this is")
	}
	one, another := boundTo{ip: net.IPv4(127, 0, 0, 1)}, boundTo{ip: net.IPv4(127, 0, 0, 2)}
	if first, again, other := socketID(one), socketID(one), socketID(another); first != again || first == other {
		t.Errorf("%x, then %x, and another has %x", first, again, other)
	}
}
