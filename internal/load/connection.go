package load

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/client"
)

// redialPause is the least time between attempts to reach a station.
const redialPause = 250 * time.Millisecond

// A connection is the stream to one station, and the requests that wait to be sent on it.
type connection struct {
	sender  *Sender
	station int
	url     string
	options client.SendOptions
	paced   atomic.Bool // a pacer flushes it at every tick

	mu       sync.Mutex
	queue    []request
	stream   *client.Stream
	dialling bool
	dialled  time.Time
	err      error
}

func (c *connection) enqueue(r request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = append(c.queue, r)
}

// flush sends the queue in as few batches as it can.
func (c *connection) flush() {
	c.mu.Lock()
	requests := c.queue
	c.queue = nil
	c.mu.Unlock()
	for len(requests) > 0 {
		n, size := 0, 0
		for ; n < len(requests) && size+len(requests[n].indexes) <= client.MaxBatch; n++ {
			size += len(requests[n].indexes)
		}
		if !c.send(requests[:n]) {
			for _, r := range requests[:n] {
				r.retry()
			}
		}
		requests = requests[n:]
	}
}

var batches = sync.Pool{New: func() any { return new([]client.Reading) }}

// send reports false if nothing was sent.
func (c *connection) send(requests []request) bool {
	stream := c.connected()
	if stream == nil || stream.Silent() && c.hasLiveNeighbour() {
		return false
	}
	batch := batches.Get().(*[]client.Reading)
	defer batches.Put(batch)
	readings := (*batch)[:0]
	for _, r := range requests {
		for _, i := range r.indexes {
			readings = append(readings, r.second.Readings[i])
		}
	}
	*batch = readings
	return stream.Send(readings, func(statuses []client.ReadingStatus) {
		for _, r := range requests {
			r.handleAck(statuses[:len(r.indexes)])
			statuses = statuses[len(r.indexes):]
		}
	}) == nil
}

// hasLiveNeighbour reports whether one of the nearest stations still acknowledges. If none does, the cause
// is one that they share, such as a disk, and each station had better be sent its own readings.
func (c *connection) hasLiveNeighbour() bool {
	return slices.ContainsFunc(c.sender.target.route(c.station)[1:immediateTries], func(i int) bool {
		stream := c.sender.connections[i].connected()
		return stream != nil && !stream.Silent()
	})
}

// connected returns a stream that works, or starts to dial one and returns nil. It never waits.
func (c *connection) connected() *client.Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil && c.stream.Err() == nil {
		return c.stream
	}
	if !c.dialling && time.Since(c.dialled) > redialPause && c.sender.stopped.Err() == nil {
		c.dialling = true
		c.sender.dialling.Go(c.dial)
	}
	return nil
}

func (c *connection) dial() {
	stream, err := (*client.Stream)(nil), errors.New("a station has not joined the cluster")
	if c.url != "" {
		stream, err = client.DialStream(c.sender.stopped, c.url, c.options)
	}
	c.mu.Lock()
	c.stream = stream
	c.err = err
	c.dialling = false
	c.dialled = time.Now()
	c.mu.Unlock()
	if c.sender.stopped.Err() != nil {
		c.close()
	}
}

// failure is why the last dial failed.
func (c *connection) failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

func (c *connection) close() {
	c.mu.Lock()
	stream := c.stream
	c.mu.Unlock()
	if stream != nil {
		stream.Close()
	}
}
