package ingest

import (
	"io"
	"net"
	"syscall"

	"github.com/gridline/gridline/internal/platform/rawconn"
)

// A socket is a plain TCP connection that can be read without waiting.
type socket struct {
	tcp *net.TCPConn
	raw syscall.RawConn
}

func socketOf(conn net.Conn) socket {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return socket{tcp, raw}
		}
	}
	return socket{}
}

func (s socket) usable() bool { return s.raw != nil }

// onReadable calls f at once, and again whenever more has arrived, until f says stop.
func (s socket) onReadable(f func() (stop bool)) error {
	return s.raw.Read(func(uintptr) bool { return f() })
}

// read returns what has arrived, which may be nothing. It does not disturb a goroutine that waits in onReadable.
func (s socket) read(b []byte) (n int, err error) {
	if closed := s.raw.Control(func(fd uintptr) { n, err = rawconn.Read(fd, b) }); closed != nil {
		return 0, closed
	}
	switch {
	case err == syscall.EAGAIN:
		return 0, nil
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// wakeAt sets how many bytes must have arrived for the socket to count as readable. Fewer can still be read.
func (s socket) wakeAt(bytes int) bool { return rawconn.WakeAt(s.tcp, bytes) }

// closeRead makes sure that a goroutine in onReadable hears of the end.
func (s socket) closeRead() { _ = s.tcp.CloseRead() }
