package access

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// A Authenticator knows whose each of an HTTP server's connections is. One is a stranger's until it shows a token.
type Authenticator struct {
	lobby  Unauthenticated
	visits sync.Map // of *visit by net.Conn
}

// NewAuthenticator puts a door in front of a server whose handler leads to a Router.
func NewAuthenticator(server *http.Server) {
	d, next := new(Authenticator), server.Handler
	server.ConnContext, server.ConnState = d.enter, d.follow
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A connection that a handler takes over lasts for as long as that handler.
		defer func() {
			if v := visitOf(r); v.hijacked {
				v.leave()
			}
		}()
		next.ServeHTTP(w, r)
	})
}

// A visit is one connection. It has one request at a time, so only one goroutine uses it.
type visit struct {
	socket   net.Conn
	pass     *Principal // of its last request that had one
	leave    func()
	hijacked bool
}

type visitKey struct{}

func visitOf(r *http.Request) *visit {
	v, _ := r.Context().Value(visitKey{}).(*visit)
	return v
}

func (d *Authenticator) enter(ctx context.Context, conn net.Conn) context.Context {
	v := &visit{socket: SocketOf(conn)}
	v.leave = d.lobby.Add(v.socket)
	d.visits.Store(conn, v)
	return context.WithValue(ctx, visitKey{}, v)
}

func (d *Authenticator) follow(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	if found, ok := d.visits.LoadAndDelete(conn); ok {
		v := found.(*visit)
		if v.hijacked = state == http.StateHijacked; !v.hijacked {
			v.leave()
		}
	}
}

// claim makes the connection a token's. Behind a proxy, it may be another's with each request.
func (v *visit) claim(p *Principal) error {
	if v == nil || v.pass == p {
		return nil
	}
	leave, err := p.Connect(v.socket)
	if err == nil {
		v.leave()
		v.pass, v.leave = p, leave
	}
	return err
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

// UnderTLS is a socket that a handler can replace, beneath TLS, once it has taken the connection over.
type UnderTLS struct{ net.Conn }
