package access

import (
	"container/list"
	"io"
	"sync"
)

// maxStrangers is how many connections a Lobby holds.
const maxStrangers = 2048

// A Unauthenticated is the connections that have not yet shown whose they are. When it is full the oldest is
// closed. An honest client leaves it within a round trip or two, so silent connections cannot
// keep one out, as they could if newcomers were refused. The zero Lobby is empty.
type Unauthenticated struct {
	mu      sync.Mutex
	waiting list.List // of io.Closer
}

// Add adds a connection until leave is called, which may be done more than once.
func (l *Unauthenticated) Add(conn io.Closer) (leave func()) {
	var oldest io.Closer
	l.mu.Lock()
	if l.waiting.Len() == maxStrangers {
		oldest = l.waiting.Remove(l.waiting.Front()).(io.Closer)
	}
	place := l.waiting.PushBack(conn)
	l.mu.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place)
	}
}
