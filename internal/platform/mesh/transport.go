package mesh

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/gridline/gridline/internal/platform/poll"
)

// errDrained ends a turn at reading. It counts as temporary, so TLS keeps its place.
var errDrained error = syscall.EAGAIN

// A transport is a connection under any TLS. It is an ordinary one during the greetings. Once it has a socket, reads and writes never wait.
type transport struct {
	net.Conn
	socket *poll.Socket
	budget int // bytes that the reader may still take in this turn
	sent   *atomic.Uint64

	mu       sync.Mutex // TLS also writes while it reads
	spilt    []byte     // what the socket has had no room for
	flushing bool
}

func (t *transport) Read(b []byte) (int, error) {
	if t.socket == nil {
		return t.Conn.Read(b)
	}
	if t.budget <= 0 {
		return 0, errDrained
	}
	n, err := t.socket.Read(b)
	t.budget -= n
	if n < len(b) { // Another call would find nothing.
		t.budget = 0
	}
	if n == 0 && err == nil {
		err = errDrained
	}
	return n, err
}

func (t *transport) Write(b []byte) (n int, err error) {
	if t.socket == nil {
		return t.Conn.Write(b)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.spilt) > 2*mostAtOnce { // Only a peer that keeps asking TLS for replies, and reads none, gets so far.
		return 0, syscall.ENOBUFS
	}
	if t.spilt == nil && !t.flushing {
		if n, err = t.socket.TryWrite(b); err != nil {
			return 0, err
		}
		t.sent.Add(uint64(n))
	}
	t.spilt = append(t.spilt, b[n:]...)
	return len(b), nil
}

func (t *transport) unsent() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.spilt)
}

// flush waits until the socket has taken all that was written.
func (t *transport) flush() error {
	for {
		t.mu.Lock()
		b := t.spilt
		t.spilt, t.flushing = nil, b != nil
		t.mu.Unlock()
		if b == nil {
			return nil
		}
		n, err := t.socket.Write(b)
		t.sent.Add(uint64(n))
		if err != nil {
			return err
		}
	}
}
