package ingest

import (
	"crypto/tls"
	"errors"
	"net"
	"os"

	"github.com/gridline/gridline/internal/platform/access"
)

const (
	// Rate limits count plaintext bytes, so the TLS records must not be many times larger than their plaintext.
	maxOverheadRatio = 4
	maxExcessBytes   = 256 << 10
	// An MQTT ping is far smaller than its record, so one record in each read is exempt from the ratio.
	recordOverhead = 32
)

var errOverhead = errors.New("the sender's TLS records hold almost nothing")

// polledTLS lies between package tls and a socket, so that neither reading nor writing ever waits.
//
// Package tls keeps a partial record when a read times out, which is all that reading needs. It writes only to memory here.
type polledTLS struct {
	net.Conn // the original connection, which is closed, and serves only for its addresses
	conn     *conn
	tls      *tls.Conn

	drained bool // the last read emptied the socket
	excess  int  // bytes read beyond maxOverheadRatio
}

// newPolledTLS needs a connection that has an access.UnderTLS beneath it.
func newPolledTLS(c *conn, over *tls.Conn) *polledTLS {
	under := over.NetConn().(*access.UnderTLS)
	s := &polledTLS{Conn: under.Conn, conn: c, tls: over}
	under.Conn = s
	return s
}

// read returns the plaintext that has arrived, which may be none.
func (s *polledTLS) read(b []byte) (total int, err error) {
	for s.drained = false; total < len(b) && err == nil; {
		var n int
		n, err = s.tls.Read(b[total:])
		total += n
		s.excess = max(0, s.excess-maxOverheadRatio*n)
	}
	if total > 0 {
		s.excess = max(0, s.excess-recordOverhead)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return total, err
}

func (s *polledTLS) write(b []byte) error {
	_, err := s.tls.Write(b)
	return err
}

// Read gives package tls the socket's bytes. It never waits: an empty socket is reported as a timeout.
func (s *polledTLS) Read(b []byte) (n int, err error) {
	if s.excess > maxExcessBytes {
		return 0, errOverhead
	}
	if !s.drained {
		n, err = s.conn.socket.Read(b)
		s.drained = n < len(b)
		s.excess += n
	}
	if n == 0 && err == nil {
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}

// Write takes package tls's records into the connection's buffer.
func (s *polledTLS) Write(b []byte) (int, error) {
	s.conn.out = append(s.conn.out, b...)
	return len(b), nil
}
