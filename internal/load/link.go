package load

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/client"
)

// redialPause is the least time between attempts to reach a station.
const redialPause = 250 * time.Millisecond

// A link is the way to one station.
type link struct {
	sender  *Sender
	station int
	url     string
	options client.SendOptions
	paced   atomic.Bool // a pacer flushes it at every tick

	mu       sync.Mutex
	outbox   []parcel
	stream   *client.Stream
	dialling bool
	dialled  time.Time
	err      error
}

func (l *link) post(p parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outbox = append(l.outbox, p)
}

// flush sends the outbox in as few batches as it can.
func (l *link) flush() {
	l.mu.Lock()
	parcels := l.outbox
	l.outbox = nil
	l.mu.Unlock()
	for len(parcels) > 0 {
		n, size := 0, 0
		for ; n < len(parcels) && size+len(parcels[n].indexes) <= client.MaxBatch; n++ {
			size += len(parcels[n].indexes)
		}
		if !l.send(parcels[:n]) {
			for _, p := range parcels[:n] {
				p.sendOn()
			}
		}
		parcels = parcels[n:]
	}
}

var batches = sync.Pool{New: func() any { return new([]client.Reading) }}

// send reports false if nothing was sent.
func (l *link) send(parcels []parcel) bool {
	stream := l.connected()
	if stream == nil {
		return false
	}
	batch := batches.Get().(*[]client.Reading)
	defer batches.Put(batch)
	readings := (*batch)[:0]
	for _, p := range parcels {
		for _, i := range p.indexes {
			readings = append(readings, p.lot.Readings[i])
		}
	}
	*batch = readings
	return stream.Send(readings, func(verdicts []client.ReadingStatus) {
		for _, p := range parcels {
			p.settle(verdicts[:len(p.indexes)])
			verdicts = verdicts[len(p.indexes):]
		}
	}) == nil
}

// connected returns a stream that works, or starts to dial one and returns nil. It never waits.
func (l *link) connected() *client.Stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stream != nil && l.stream.Err() == nil {
		return l.stream
	}
	if !l.dialling && time.Since(l.dialled) > redialPause && l.sender.stopped.Err() == nil {
		l.dialling = true
		l.sender.dialling.Go(l.dial)
	}
	return nil
}

func (l *link) dial() {
	stream, err := (*client.Stream)(nil), errors.New("a station has not joined the cluster")
	if l.url != "" {
		stream, err = client.DialStream(l.sender.stopped, l.url, l.options)
	}
	l.mu.Lock()
	l.stream, l.err, l.dialling, l.dialled = stream, err, false, time.Now()
	l.mu.Unlock()
	if l.sender.stopped.Err() != nil {
		l.close()
	}
}

// failure is why the last dial failed.
func (l *link) failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

func (l *link) close() {
	l.mu.Lock()
	stream := l.stream
	l.mu.Unlock()
	if stream != nil {
		stream.Close()
	}
}
