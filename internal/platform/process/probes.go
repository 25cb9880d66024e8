package process

import (
	"crypto/tls"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/platform/access"
)

// A twoWayListener speaks TLS, but lets a probe on this machine do without.
type twoWayListener struct {
	net.Listener
	security *tls.Config
	lobby    access.Unauthenticated
	accepted chan accepted
	closed   chan struct{}
}

type accepted struct {
	conn net.Conn
	err  error
}

func listenTwoWays(l net.Listener, security *tls.Config) net.Listener {
	t := &twoWayListener{Listener: l, security: security, accepted: make(chan accepted), closed: make(chan struct{})}
	go t.sort()
	return t
}

func (t *twoWayListener) Accept() (net.Conn, error) {
	select {
	case a := <-t.accepted:
		return a.conn, a.err
	case <-t.closed:
		return nil, net.ErrClosed
	}
}

// Close is called once, as http.Server does.
func (t *twoWayListener) Close() error {
	close(t.closed)
	return t.Listener.Close()
}

func (t *twoWayListener) sort() {
	for {
		conn, err := t.Listener.Accept()
		if err == nil {
			go func() { t.pass(accepted{conn: t.choose(conn.(*net.TCPConn))}) }()
		} else if !t.pass(accepted{err: err}) {
			return
		}
	}
}

func (t *twoWayListener) pass(a accepted) bool {
	select {
	case t.accepted <- a:
		return true
	case <-t.closed:
		if a.conn != nil {
			a.conn.Close()
		}
		return false
	}
}

// choose looks at the first byte without taking it. Every HTTP method begins with a capital letter, and no TLS record does.
func (t *twoWayListener) choose(conn *net.TCPConn) net.Conn {
	var first [1]byte
	if raw, err := conn.SyscallConn(); err == nil && conn.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		defer t.lobby.Add(conn)()
		_ = conn.SetReadDeadline(time.Now().Add(headerTimeout))
		_ = raw.Read(func(fd uintptr) bool {
			_, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
			return err != syscall.EAGAIN && err != syscall.EINTR
		})
	}
	if 'A' <= first[0] && first[0] <= 'Z' {
		return conn
	}
	return tls.Server(&access.UnderTLS{Conn: conn}, t.security)
}

// onlyProbesInPlain keeps a client that has forgotten the s of https from seeming to work.
func onlyProbesInPlain(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS == nil && r.URL.Path != "/healthz" && r.URL.Path != "/metrics" {
			(&access.Refusal{Status: http.StatusBadRequest, Detail: "this node speaks https"}).Write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
