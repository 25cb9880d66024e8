package access

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// An Authenticator tracks which token each of an HTTP server's connections belongs to, if any.
type Authenticator struct {
	unauthenticated Unauthenticated
	conns           sync.Map // of *connState by net.Conn
}

// NewAuthenticator puts an Authenticator in front of a server whose handler leads to a Router.
// The server must serve the listener that is returned in place of l.
func NewAuthenticator(server *http.Server, l net.Listener) net.Listener {
	a := new(Authenticator)
	server.MaxHeaderBytes = maxHeaderBytes
	server.ConnContext = a.opened
	server.ConnState = a.stateChanged
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A connection that a handler hijacks lasts for as long as that handler.
		defer func() {
			if c := connStateOf(r); c.hijacked {
				c.leave()
			}
		}()
		if headerFields(r.Header) > maxHeaderFields {
			w.Header().Set("Connection", "close")
			_ = http.NewResponseController(w).SetReadDeadline(time.Now())
			refuse(http.StatusRequestHeaderFieldsTooLarge, "a header may have at most %d fields", maxHeaderFields).Write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
	return countingListener{l, &anonymousBytes{byConn: map[*countedConn]int{}}}
}

// A connState is the state of one connection. It has one request at a time, so only one goroutine uses it.
type connState struct {
	socket    *countedConn
	conn      *Conn
	principal *Principal // of its last authenticated request
	leave     func()
	hijacked  bool
}

type connStateKey struct{}

func connStateOf(r *http.Request) *connState {
	c, _ := r.Context().Value(connStateKey{}).(*connState)
	return c
}

func (a *Authenticator) opened(ctx context.Context, conn net.Conn) context.Context {
	c := &connState{socket: SocketOf(conn).(*countedConn)}
	c.conn = newConn(ctx, c.socket)
	c.socket.startCounting()
	c.leave = a.unauthenticated.Add(c.socket)
	a.conns.Store(conn, c)
	return context.WithValue(c.conn.open, connStateKey{}, c)
}

func (a *Authenticator) stateChanged(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		SocketOf(conn).(*countedConn).startCounting()
	}
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	if found, ok := a.conns.LoadAndDelete(conn); ok {
		c := found.(*connState)
		c.socket.stopCounting()
		c.hijacked = state == http.StateHijacked
		if !c.hijacked {
			c.leave()
		}
	}
}

// assign counts the connection as a token's. Behind a proxy, each request may come with another token.
func (c *connState) assign(p *Principal) error {
	if c == nil {
		return nil
	}
	if c.principal == p {
		c.socket.stopCounting()
		return nil
	}
	leave, err := p.Connect(c.conn)
	if err == nil {
		c.socket.stopCounting()
		c.leave()
		c.principal = p
		c.leave = leave
	}
	return err
}

// Leave gives up the place of a request's hijacked connection, which is to outlast its handler and must take another.
func Leave(r *http.Request) {
	if c := connStateOf(r); c != nil {
		c.leave()
		c.leave = func() {}
	}
}

// SocketOf returns what lies under any TLS. Closing that never waits for the other side.
func SocketOf(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if under, ok := conn.(*UnderTLS); ok {
		conn = under.Conn
	}
	return conn
}

// UnderTLS is a socket that a handler can replace, beneath TLS, once it has hijacked the connection.
type UnderTLS struct{ net.Conn }

// An UnderTLSListener makes an UnderTLS of each connection.
type UnderTLSListener struct{ net.Listener }

// Accept implements net.Listener.
func (l UnderTLSListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &UnderTLS{conn}, nil
}
