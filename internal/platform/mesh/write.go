package mesh

import (
	"bytes"
	"runtime"
	"sync"
)

const (
	// mostAtOnce is how much is handed to a connection before waiting for its socket.
	mostAtOnce = 1 << 20
	smallWrite = 512     // such as an acknowledgement, which waits for no turn
	pacedChunk = 8 << 10 // small, so that peers share a limited uplink evenly
	// peersOfFlusher is how many peers may wait before a further goroutine writes to them.
	peersOfFlusher = 64
)

// startWriter sees to it that the queue is written. The caller holds the lock.
func (p *peer) startWriter() {
	if p.hasWriter || !p.canWrite() {
		return
	}
	p.hasWriter = true
	switch {
	case p.mesh.uplink != nil:
		go p.writeAll(nil)
	case p.mesh.writeInline:
		p.tryWrite()
	default:
		p.mesh.flusher.add(p)
	}
}

func (p *peer) canWrite() bool { return p.queue.Len() > 0 && len(p.conns) > 0 }

// tryWrite empties the queue as far as that needs no wait, and leaves the rest to a goroutine. The caller is the writer, and holds the lock.
func (p *peer) tryWrite() {
	for p.canWrite() {
		if p.queue.Len() > mostAtOnce {
			go p.writeAll(nil)
			return
		}
		c, b := p.takeQueue()
		p.mu.Unlock()
		if _, err := c.stream.Write(b.Bytes()); err != nil {
			c.Close()
		}
		release(b)
		p.mu.Lock()
		p.writing = c.unsent()
		if p.writing > 0 {
			go p.writeAll(c)
			return
		}
	}
	p.hasWriter = false
}

// takeQueue returns messages that must all go to one connection.
func (p *peer) takeQueue() (*conn, *bytes.Buffer) {
	taken := p.queue
	p.queue, p.writing = &emptyQueue, taken.Len()
	return p.conns[len(p.conns)-1], taken
}

func release(b *bytes.Buffer) {
	b.Reset()
	if b.Cap() <= maxKeptBuffer {
		buffers.Put(b)
	}
}

// writeAll finishes any write that is begun, and empties the queue. What is sent while it is busy leaves in one further write.
func (p *peer) writeAll(begun *conn) {
	if begun != nil && begun.flush() != nil {
		p.drop(begun)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.canWrite() {
		c, b := p.takeQueue()
		p.mu.Unlock()
		if p.write(c, b.Bytes()) != nil {
			p.drop(c)
		}
		release(b)
		p.mu.Lock()
	}
	p.hasWriter, p.writing = false, 0
	p.urgent.Store(false)
}

func (p *peer) write(c *conn, b []byte) error {
	for len(b) > 0 {
		size := min(len(b), mostAtOnce)
		if p.mesh.uplink != nil {
			size = min(size, pacedChunk)
			if err := p.mesh.pace(size, p.urgent.Load() || size <= smallWrite); err != nil {
				return err
			}
		}
		if _, err := c.stream.Write(b[:size]); err != nil {
			return err
		}
		if err := c.flush(); err != nil {
			return err
		}
		b = b[size:]
	}
	return nil
}

// pace waits until the uplink has room for some bytes. Writes that are not urgent queue for one turn, so all of them together get no more
// of the uplink than one urgent peer.
func (m *Mesh) pace(size int, urgent bool) error {
	if !urgent {
		m.turn <- struct{}{}
		defer func() { <-m.turn }()
	}
	return m.uplink.WaitN(m.ctx, size)
}

// A flusher writes to many peers from a few goroutines, beside the logic that goes on sending.
type flusher struct {
	mu      sync.Mutex
	waiting []*peer
	running int
}

func (f *flusher) add(p *peer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = append(f.waiting, p)
	if f.running == 0 || len(f.waiting) > f.running*peersOfFlusher && f.running < runtime.GOMAXPROCS(0) {
		f.running++
		go f.run()
	}
}

func (f *flusher) run() {
	for p := f.next(); p != nil; p = f.next() {
		p.mu.Lock()
		p.tryWrite()
		p.mu.Unlock()
	}
}

func (f *flusher) next() (p *peer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting) == 0 {
		f.running--
		return nil
	}
	p, f.waiting = f.waiting[0], f.waiting[1:]
	return p
}
