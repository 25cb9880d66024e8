package rawconn

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Conn wraps a plain TCP connection so that it uses raw system calls, and returns any other as it is. TLS goes on top of it.
func Conn(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return conn{c, raw}
		}
	}
	return c
}

type conn struct {
	net.Conn
	raw syscall.RawConn
}

func (c conn) Read(b []byte) (int, error) {
	n, err := await(c.raw.Read, "read", syscall.SYS_READ, b)
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c conn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		n, err = await(c.raw.Write, "write", syscall.SYS_WRITE, b[written:])
		written += n
	}
	return written, err
}

// TryWrite writes as much as a connection from Conn takes without waiting. To any other it writes nothing.
// It leaves errors for the next Write to find, and must not be called during one.
func TryWrite(c net.Conn, b []byte) (n int) {
	if plain, ok := c.(conn); ok {
		_ = plain.raw.Control(func(fd uintptr) { n, _ = transfer(syscall.SYS_WRITE, fd, b) })
	}
	return n
}

// WakeAt sets how many bytes must have arrived for a TCP connection to count as readable, and reports whether it could.
// Fewer can still be read, and the connection's end always counts.
func WakeAt(c net.Conn, bytes int) (ok bool) {
	if plain, isTCP := Conn(c).(conn); isTCP {
		_ = plain.raw.Control(func(fd uintptr) {
			ok = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) == nil
		})
	}
	return ok
}

// Read is syscall.Read for a descriptor that does not block.
func Read(fd uintptr, b []byte) (int, error) { return transfer(syscall.SYS_READ, fd, b) }

// await makes one read or write, once the socket is ready for it.
func await(whenReady func(func(fd uintptr) bool) error, name string, call uintptr, b []byte) (n int, err error) {
	if stopped := whenReady(func(fd uintptr) bool {
		n, err = transfer(call, fd, b)
		return err != syscall.EAGAIN
	}); stopped != nil {
		return 0, stopped
	}
	return n, os.NewSyscallError(name, err)
}

func transfer(call, fd uintptr, b []byte) (int, error) {
	for {
		switch n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))); errno {
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
