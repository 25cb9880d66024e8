package access

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// longestJiffy is the most by which the kernel's coarse clock can overstate an age.
const longestJiffy = 10 * time.Millisecond

// StampArrivals has the kernel note when bytes reach the connections of a TCP listener, also before they are accepted.
func StampArrivals(l net.Listener) (err error) {
	raw, err := l.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) })
	return errors.Join(closed, err)
}

// A stampedSocket remembers when the bytes that it read last had arrived.
type stampedSocket struct {
	tcp     *net.TCPConn
	control [64]byte
	last    atomic.Pointer[time.Time]
}

// stampedSocketOf returns nil unless the connection's listener stamps arrivals.
func stampedSocketOf(conn net.Conn) *stampedSocket {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	on := 0
	withDescriptor(tcp, func(fd int) { on, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW) })
	if on != 1 {
		return nil
	}
	return &stampedSocket{tcp: tcp}
}

func withDescriptor(tcp *net.TCPConn, f func(fd int)) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) }) // it fails only if the connection is closed
	}
}

// Read returns errors as a net.Conn does, since net/http goes by their type.
func (s *stampedSocket) Read(b []byte) (n int, failure error) {
	raw, err := s.tcp.SyscallConn()
	if err != nil || len(b) == 0 {
		return 0, err
	}
	var controlBytes int
	err = raw.Read(func(fd uintptr) bool {
		for failure = unix.EINTR; errors.Is(failure, unix.EINTR); {
			n, controlBytes, _, _, failure = unix.Recvmsg(int(fd), b, s.control[:], 0)
		}
		return !errors.Is(failure, unix.EAGAIN)
	})
	if err != nil {
		failure = errors.Unwrap(err)
	}
	switch {
	case failure != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.tcp.LocalAddr(), Addr: s.tcp.RemoteAddr(), Err: failure}
	case n == 0:
		return 0, io.EOF
	}
	s.last.Store(new(stampOf(s.control[:controlBytes])))
	return n, nil
}

// stampOf returns the time in a control message, on the monotonic clock, or else the present.
func stampOf(control []byte) time.Time {
	now := time.Now()
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) == 1 && len(messages[0].Data) == 16 {
		data := messages[0].Data
		stamp := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
		return now.Add(min(stamp.Sub(now), 0))
	}
	return now
}

func (s *stampedSocket) arrival() time.Time {
	var info *unix.TCPInfo
	now := time.Now()
	withDescriptor(s.tcp, func(fd int) { info, _ = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO) })
	if info == nil || info.State != unix.BPF_TCP_ESTABLISHED {
		return time.Time{}
	}
	// The stamp is of the wall clock, which may have been set back since. The coarse clock never is.
	latest := now.Add(longestJiffy - time.Duration(info.Last_data_recv)*time.Millisecond)
	if stamp := s.last.Load(); stamp != nil && stamp.Before(latest) {
		return *stamp
	}
	return latest
}
