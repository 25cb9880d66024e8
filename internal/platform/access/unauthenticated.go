package access

import (
	"container/list"
	"io"
	"sync"
)

// maxUnauthenticated is how many connections an Unauthenticated holds.
const maxUnauthenticated = 2048

// Unauthenticated holds the connections that have not yet presented a token or certificate. When it is full the
// oldest is closed. An honest client authenticates within a round trip or two, so idle connections cannot
// lock it out, as they could if new connections were refused. The zero value is empty.
type Unauthenticated struct {
	mu      sync.Mutex
	waiting list.List // of io.Closer
}

// Add adds a connection until leave is called, which may be done more than once.
func (u *Unauthenticated) Add(conn io.Closer) (leave func()) {
	var oldest io.Closer
	u.mu.Lock()
	if u.waiting.Len() == maxUnauthenticated {
		oldest = u.waiting.Remove(u.waiting.Front()).(io.Closer)
	}
	element := u.waiting.PushBack(conn)
	u.mu.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.waiting.Remove(element)
	}
}
