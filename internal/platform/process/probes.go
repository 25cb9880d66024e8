package process

import (
	"crypto/tls"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/platform/access"
)

// An optionalTLSListener speaks TLS, but lets a health check or metrics scraper on this machine use plain HTTP.
type optionalTLSListener struct {
	net.Listener
	security        *tls.Config
	unauthenticated access.Unauthenticated
	accepted        chan accepted
	closed          chan struct{}
}

type accepted struct {
	conn net.Conn
	err  error
}

func newOptionalTLSListener(l net.Listener, security *tls.Config) net.Listener {
	t := &optionalTLSListener{Listener: l, security: security, accepted: make(chan accepted), closed: make(chan struct{})}
	go t.acceptLoop()
	return t
}

func (t *optionalTLSListener) Accept() (net.Conn, error) {
	select {
	case a := <-t.accepted:
		return a.conn, a.err
	case <-t.closed:
		return nil, net.ErrClosed
	}
}

// Close is called once, as http.Server does.
func (t *optionalTLSListener) Close() error {
	close(t.closed)
	return t.Listener.Close()
}

func (t *optionalTLSListener) acceptLoop() {
	for {
		conn, err := t.Listener.Accept()
		if err == nil {
			go func() { t.deliver(accepted{conn: t.detectTLS(conn.(*net.TCPConn))}) }()
		} else if !t.deliver(accepted{err: err}) {
			return
		}
	}
}

func (t *optionalTLSListener) deliver(a accepted) bool {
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

// detectTLS peeks at the first byte. Every HTTP method begins with a capital letter, and no TLS record does.
func (t *optionalTLSListener) detectTLS(conn *net.TCPConn) net.Conn {
	var first [1]byte
	if raw, err := conn.SyscallConn(); err == nil && conn.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		defer t.unauthenticated.Add(conn)()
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

// requireTLSExceptProbes refuses all other plain HTTP, so that a client that uses http:// by mistake fails at once.
func requireTLSExceptProbes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS == nil && r.URL.Path != "/healthz" && r.URL.Path != "/livez" && r.URL.Path != "/metrics" {
			(&access.Refusal{Status: http.StatusBadRequest, Detail: "this node speaks https"}).Write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
