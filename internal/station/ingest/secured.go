package ingest

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"

	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/rawconn"
)

const (
	// maxUnsent is far more than a window's verdicts. Only a sender that makes TLS talk back, and does not listen, reaches it.
	maxUnsent = 8 << 20
	// Limits count the bytes within TLS, so the bytes around them must not be many times more.
	mostOverhead = 4
	maxPadding   = 256 << 10
)

var errPadding = errors.New("the sender's TLS records hold almost nothing")

// A secured stream lets the logic read through TLS without ever waiting, so that it too can be collected.
//
// Package tls keeps half a record when a read times out, and that is all that reading needs. But a
// read may also write, to answer a change of keys, and would wait for a writer that is itself waiting
// for the sender. So TLS writes only to memory here, and write does the waiting, with no lock held.
type secured struct {
	net.Conn // the socket
	socket   socket
	tls      *tls.Conn

	// These belong to the logic.
	drained bool // the last read emptied the socket
	padding int  // bytes read beyond mostOverhead

	mu            sync.Mutex
	unsent, spare []byte
}

// secure takes the place of a TLS connection's socket. It returns nil if it cannot. Nobody else may be using conn.
func secure(conn net.Conn) *secured {
	over, ok := conn.(*tls.Conn)
	if !ok {
		return nil
	}
	under, ok := over.NetConn().(*access.UnderTLS)
	if !ok || !socketOf(under.Conn).usable() {
		return nil
	}
	s := &secured{Conn: under.Conn, socket: socketOf(under.Conn), tls: over}
	under.Conn = s
	return s
}

// read is socket.read for the bytes within TLS.
func (s *secured) read(b []byte) (total int, err error) {
	for s.drained = false; total < len(b) && err == nil; {
		var n int
		n, err = s.tls.Read(b[total:])
		total += n
		s.padding = max(0, s.padding-mostOverhead*n)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return total, err
}

// Read is for package tls.
func (s *secured) Read(b []byte) (n int, err error) {
	if s.padding > maxPadding {
		return 0, errPadding
	}
	if !s.drained {
		n, err = s.socket.read(b)
		s.drained, s.padding = n < len(b), s.padding+n
	}
	if n == 0 && err == nil {
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}

// Write is for package tls.
func (s *secured) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > maxUnsent {
		return 0, net.ErrClosed
	}
	s.unsent = append(s.unsent, b...)
	return len(b), nil
}

// write sends bytes through TLS, and waits until the socket has taken them. Only one goroutine calls it.
func (s *secured) write(b []byte) (int, error) {
	if n, err := s.tls.Write(b); err != nil {
		return n, err
	}
	s.mu.Lock()
	s.spare, s.unsent = s.unsent, s.spare[:0]
	s.mu.Unlock()
	_, err := rawconn.Conn(s.Conn).Write(s.spare)
	return len(b), err
}
