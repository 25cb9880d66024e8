package access

import (
	"container/list"
	"context"
	"io"
	"net/http"
	"sync"
)

const (
	// connectionBytes is about the most that a connection holds outside any other limit: its buffers, its stack, a header and a small body.
	connectionBytes = 100 << 10
	// polledPerPlace connections that have no goroutine and no buffers count as one connection.
	polledPerPlace = 4
	// A token with at most fewConnections never loses a connection to another token.
	fewConnections = 8
	// mostClosing is how many connections may have lost their places and still hold their memory.
	mostClosing = 64
)

// A Conn is a client's connection. Closing it also ends the waits of its requests, which would otherwise hold its memory
// for as long as the token is over its rate. A client that closes its own side does not end them.
type Conn struct {
	socket io.Closer
	open   context.Context
	cancel context.CancelFunc

	spared sync.Mutex // while it is held, the revocation of its token does not close it
}

func newConn(ctx context.Context, socket io.Closer) *Conn {
	open, cancel := context.WithCancel(ctx)
	return &Conn{socket: socket, open: open, cancel: cancel}
}

// ConnOf returns the connection of an HTTP request. It is nil without an Authenticator.
func ConnOf(ctx context.Context) *Conn {
	if c, _ := ctx.Value(connStateKey{}).(*connState); c != nil {
		return c.conn
	}
	return nil
}

// Close closes the socket first, so that nothing more is read after a wait that has ended early.
func (c *Conn) Close() error {
	defer c.cancel()
	return c.socket.Close()
}

// Spare keeps the revocation of the connection's token from closing it until done is called.
func (c *Conn) Spare() (done func()) {
	if c == nil {
		return func() {}
	}
	c.spared.Lock()
	return c.spared.Unlock
}

func (c *Conn) closed() <-chan struct{} {
	if c == nil {
		return nil
	}
	return c.open.Done()
}

// A connectionPool limits the connections of all tokens together, except the root token's. When the pool is full, the token that uses most of its
// own limit gives way to a token that uses less, so that early comers cannot lock the others out. It is safe for concurrent use.
type connectionPool struct {
	mu            sync.Mutex
	most          int // 0 for no limit
	open, closing int
	polled        int                       // how many of the open connections are polled
	byToken       map[*Principal]*list.List // of *place, the oldest first
}

// A place is one connection's entry in the pool. It is lost once the connection has been closed to make room for another token's.
type place struct {
	conn         io.Closer
	polled, lost bool
}

// LimitConnections keeps the tokens' connections to as many as fit in memory bytes.
func (k *Keyring) LimitConnections(memory int) {
	k.connections.mu.Lock()
	defer k.connections.mu.Unlock()
	k.connections.most = memory / connectionBytes
}

// MostConnections is that limit, or 0 if there is none.
func (k *Keyring) MostConnections() int {
	k.connections.mu.Lock()
	defer k.connections.mu.Unlock()
	if k.Disabled() {
		return 0
	}
	return k.connections.most
}

// take gives a connection a place until leave is called.
func (c *connectionPool) take(p *Principal, conn io.Closer, polled bool) (leave func(), _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.most > 0 && c.open-c.polled+c.polled/polledPerPlace >= c.most {
		other := c.yieldingTo(p)
		if other == nil || c.closing >= mostClosing {
			return nil, refuse(http.StatusTooManyRequests, "this node has memory for only %d connections of all tokens together", c.open)
		}
		newest := c.remove(other, c.byToken[other].Back())
		newest.lost = true
		c.closing++
		go newest.conn.Close()
	}
	if c.byToken[p] == nil {
		c.byToken[p] = list.New()
	}
	own := &place{conn: conn, polled: polled}
	if polled {
		c.polled++
	}
	element := c.byToken[p].PushBack(own)
	c.open++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if own.lost {
			c.closing--
		} else {
			c.remove(p, element)
		}
	}, nil
}

// yieldingTo returns the token that must give up a connection for p, or nil. That is the token which uses the greatest part of its own
// limit, if it has more than fewConnections. Once p has that many itself, the other's part must also be greater than p's would be.
func (c *connectionPool) yieldingTo(p *Principal) (fullest *Principal) {
	part := func(of *Principal, connections int) float64 {
		return float64(connections) / float64(of.Limits.Connections)
	}
	highest := 0.0
	if own := c.byToken[p]; own != nil && own.Len() >= fewConnections {
		highest = part(p, own.Len()+1)
	}
	for other, places := range c.byToken {
		if used := part(other, places.Len()); places.Len() > fewConnections && used > highest {
			fullest, highest = other, used
		}
	}
	return fullest
}

func (c *connectionPool) remove(p *Principal, element *list.Element) *place {
	places := c.byToken[p]
	if places.Len() == 1 {
		delete(c.byToken, p)
	}
	c.open--
	if element.Value.(*place).polled {
		c.polled--
	}
	return places.Remove(element).(*place)
}
