package access

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// net/http keeps a header of short lines in about twenty times its size, and reads it before anybody knows who sent it.
// So there is a limit on each header, and another on all that a port has read of requests that have shown no token.
const (
	maxHeaderBytes  = 16 << 10
	maxHeaderFields = 100
	// maxAnonymousBytes leaves room for the TLS handshakes of maxUnauthenticated connections.
	maxAnonymousBytes = 6 << 20
	// maxAnonymousPerConn is the most that one connection counts for, since it holds one header at a time.
	maxAnonymousPerConn = 2 * maxHeaderBytes
)

// anonymousBytes counts what each connection has sent since it last showed a token. When that is too much in all,
// the one that has sent most is closed, which spares the short requests of honest clients.
type anonymousBytes struct {
	mu     sync.Mutex
	byConn map[*countedConn]int
	total  int
}

func (a *anonymousBytes) add(c *countedConn, bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !c.counting.Load() {
		return
	}
	bytes = min(bytes, maxAnonymousPerConn-a.byConn[c])
	a.byConn[c] += bytes
	for a.total += bytes; a.total > maxAnonymousBytes; {
		largest := c
		for other, sent := range a.byConn {
			if sent > a.byConn[largest] {
				largest = other
			}
		}
		a.remove(largest)
		go largest.Close() // which waits for its reader, who may be waiting here
	}
}

func (a *anonymousBytes) remove(c *countedConn) {
	c.counting.Store(false)
	a.total -= a.byConn[c]
	delete(a.byConn, c)
}

// A countedConn is a socket whose input counts towards an anonymousBytes, except while a token's request is being served.
type countedConn struct {
	net.Conn
	all      *anonymousBytes
	counting atomic.Bool
	stamped  *stampedSocket // which reads in its place, or nil
}

func (c *countedConn) Read(b []byte) (n int, err error) {
	if c.stamped != nil {
		n, err = c.stamped.Read(b)
	} else {
		n, err = c.Conn.Read(b)
	}
	if c.counting.Load() {
		c.all.add(c, n)
	}
	return n, err
}

// CloseWrite lets net/http get a refusal through to a client that is still sending.
func (c *countedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *countedConn) startCounting() { c.counting.Store(true) }

func (c *countedConn) stopCounting() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.all.remove(c)
}

// A countingListener puts a countedConn at the bottom of each connection. TLS must have an UnderTLS beneath it.
type countingListener struct {
	net.Listener
	all *anonymousBytes
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return &countedConn{Conn: conn, all: l.all, stamped: stampedSocketOf(conn)}, nil
	}
	under := secured.NetConn().(*UnderTLS)
	under.Conn = &countedConn{Conn: under.Conn, all: l.all, stamped: stampedSocketOf(under.Conn)}
	return conn, nil
}

// Hijack takes over a request's connection as its listener made it, so that the caller can reach the socket.
func Hijack(w http.ResponseWriter) (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if counted, ok := SocketOf(conn).(*countedConn); !ok {
		return conn, buffered, err
	} else if secured, ok := conn.(*tls.Conn); ok {
		secured.NetConn().(*UnderTLS).Conn = counted.Conn
	} else {
		conn = counted.Conn
	}
	return conn, buffered, err
}

func headerFields(h http.Header) (n int) {
	for _, values := range h {
		n += len(values)
	}
	return n
}
