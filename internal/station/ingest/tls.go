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
	// maxUnsent is far more than a window's acks. Only a sender that provokes TLS replies and never reads them reaches
	// it.
	maxUnsent = 8 << 20
	// Rate limits count plaintext bytes, so the TLS records must not be many times larger than their plaintext.
	maxOverheadRatio = 4
	maxExcessBytes   = 256 << 10
)

var errOverhead = errors.New("the sender's TLS records hold almost nothing")

// nonblockingTLS lets the logic read a TLS connection without blocking, so that Collect can poll it like any other.
//
// Package tls keeps a partial record when a read times out, which is all that reading needs. But a read may also
// write, to answer a key update, and would then wait for a writer that is itself waiting for the sender. So package
// tls writes only to memory here, and the method write does the waiting, with no lock held.
type nonblockingTLS struct {
	net.Conn // the socket
	socket   socket
	tls      *tls.Conn

	// Only the station's logic uses these.
	drained bool // the last read emptied the socket
	excess  int  // bytes read beyond maxOverheadRatio

	mu            sync.Mutex
	unsent, spare []byte
}

// newNonblockingTLS puts itself between a TLS connection and its socket. It returns nil if it cannot. Nobody else
// may be using conn.
func newNonblockingTLS(conn net.Conn) *nonblockingTLS {
	over, ok := conn.(*tls.Conn)
	if !ok {
		return nil
	}
	under, ok := over.NetConn().(*access.UnderTLS)
	if !ok || !socketOf(under.Conn).usable() {
		return nil
	}
	s := &nonblockingTLS{Conn: under.Conn, socket: socketOf(under.Conn), tls: over}
	under.Conn = s
	return s
}

// read is socket.read for the plaintext.
func (s *nonblockingTLS) read(b []byte) (total int, err error) {
	for s.drained = false; total < len(b) && err == nil; {
		var n int
		n, err = s.tls.Read(b[total:])
		total += n
		s.excess = max(0, s.excess-maxOverheadRatio*n)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return total, err
}

// Read is for package tls.
func (s *nonblockingTLS) Read(b []byte) (n int, err error) {
	if s.excess > maxExcessBytes {
		return 0, errOverhead
	}
	if !s.drained {
		n, err = s.socket.read(b)
		s.drained = n < len(b)
		s.excess += n
	}
	if n == 0 && err == nil {
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}

// Write is for package tls.
func (s *nonblockingTLS) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > maxUnsent {
		return 0, net.ErrClosed
	}
	s.unsent = append(s.unsent, b...)
	return len(b), nil
}

// write sends bytes through TLS, and waits until the socket has taken them. Only one goroutine calls it.
func (s *nonblockingTLS) write(b []byte) (int, error) {
	if n, err := s.tls.Write(b); err != nil {
		return n, err
	}
	s.mu.Lock()
	s.spare, s.unsent = s.unsent, s.spare[:0]
	s.mu.Unlock()
	_, err := rawconn.Conn(s.Conn).Write(s.spare)
	return len(b), err
}
