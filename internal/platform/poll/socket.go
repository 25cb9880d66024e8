package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Socket is a connection that Go's poller does not know. It is safe for concurrent use.
type Socket struct {
	mu   sync.RWMutex // is held during every call on fd, so that its number is not reused meanwhile
	fd   int32        // -1 once it is closed
	shut bool
	set  owner
}

type owner interface{ forget(fd int32) }

// Take makes a Socket of a connection of the operating system, which it closes even if it fails.
func Take(c net.Conn) (*Socket, error) {
	defer c.Close()
	system, ok := c.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	if closed := raw.Control(func(original uintptr) { fd, err = duplicate(original) }); closed != nil || err != nil {
		return nil, errors.Join(closed, err)
	}
	return &Socket{fd: int32(fd)}, nil
}

func duplicate(fd uintptr) (int, error) {
	other, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	return other, os.NewSyscallError("fcntl", err)
}

// Read returns what has arrived, which may be nothing. It never waits.
func (s *Socket) Read(b []byte) (int, error) {
	n, err := s.transfer(read, b)
	switch {
	case err == syscall.EAGAIN:
		return 0, nil
	case n == 0 && err == nil && len(b) > 0:
		return 0, io.EOF
	}
	return n, err
}

// TryWrite writes as much as there is room for, which may be nothing. It never waits.
func (s *Socket) TryWrite(b []byte) (int, error) {
	n, err := s.transfer(write, b)
	if err == syscall.EAGAIN {
		return 0, nil
	}
	return n, err
}

func (s *Socket) transfer(call func(fd int, b []byte) (int, error), b []byte) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for !s.shut {
		if n, err := call(int(s.fd), b); err != syscall.EINTR {
			return max(n, 0), err
		}
	}
	return 0, net.ErrClosed
}

// Write writes all of b. It waits for room until the socket breaks, or is shut down or closed.
func (s *Socket) Write(b []byte) (int, error) {
	n, err := s.TryWrite(b)
	if err != nil || n == len(b) {
		return n, err
	}
	// Waiting is rare, so Go's poller is lent a second descriptor for it.
	s.mu.RLock()
	fd, err := duplicate(uintptr(s.fd))
	s.mu.RUnlock()
	if err != nil {
		return n, err
	}
	lent := os.NewFile(uintptr(fd), "socket")
	defer lent.Close()
	rest, err := lent.Write(b[n:])
	return n + rest, err
}

// Control calls f with the descriptor, unless the socket is closed.
func (s *Socket) Control(f func(fd int) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	return f(int(s.fd))
}

// Shutdown makes every read and write fail. The socket stays in its set, and is ready, so that its reader can close it.
func (s *Socket) Shutdown() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.shut {
		s.shut = true
		_ = unix.Shutdown(int(s.fd), unix.SHUT_RDWR) // It fails only if the connection has already ended.
	}
}

// Close also takes the socket out of its set.
func (s *Socket) Close() error {
	s.Shutdown()
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.fd
	if s.set != nil {
		s.set.forget(fd)
	}
	s.fd, s.set = -1, nil
	if fd < 0 {
		return nil
	}
	return unix.Close(int(fd))
}
