package ingest

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/rawconn"
)

const (
	maxStreams = 4096

	// A stream is not read while this many of its readings wait for their verdicts to be given or
	// written, each batch counting as batchWeight more. TCP then holds its sender back.
	streamWindow = 1 << 19
	batchWeight  = 16
	// Batches from all streams are answered unknown while this many readings wait for a verdict.
	maxWaiting = 1 << 21

	// A batch or an MQTT packet counts against its token's rate as this many bytes more than it has.
	batchBytes = 256

	leastReadBytes = 4 << 10
	mostReadBytes  = 1 << 20
)

// A stream is one sender's connection. Its handler reads, a second goroutine writes, and the logic stands between them.
type stream struct {
	server        *Server
	pass          *access.Principal
	conn          net.Conn
	socket        socket                    // not usable on every system
	readNow, send func([]byte) (int, error) // through TLS, if there is any; readNow needs the socket

	// These belong to the logic, and in to the handler while it reads a connection without a socket.
	in        []byte // read, and not yet a whole batch
	unread    bool   // the socket may hold more
	ended     bool
	heardAt   time.Duration
	collected bool

	mu       sync.Mutex
	changed  sync.Cond // for the handler: window has shrunk, or broken is set
	verdicts []byte
	answered int // the part of window that writing the verdicts will free
	window   int
	broken   bool
	wake     chan struct{} // for the writer
}

func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	if !strings.EqualFold(r.Header.Get("Upgrade"), batch.Protocol) || r.ProtoMajor != 1 {
		w.Header().Set("Upgrade", batch.Protocol)
		refuse(w, http.StatusUpgradeRequired, "ask in HTTP/1.1 with Connection: Upgrade and Upgrade: "+batch.Protocol)
		return
	}
	if !s.streams.TryAcquire(1) {
		refuse(w, http.StatusServiceUnavailable, "the station has as many streams as it allows: use another station")
		return
	}
	defer s.streams.Release(1)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		refuse(w, http.StatusInternalServerError, err.Error())
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Time{})
	if _, err := conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + batch.Protocol + "\r\n\r\n")); err != nil {
		return
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	st := &stream{server: s, pass: access.PrincipalOf(r.Context()), conn: conn, socket: socketOf(conn), in: slices.Clone(early), heardAt: -idleGap, wake: make(chan struct{}, 1)}
	st.readNow, st.send, st.changed.L = st.socket.read, rawconn.Conn(conn).Write, &st.mu
	if s := secure(conn); s != nil {
		st.socket, st.readNow, st.send = s.socket, s.read, s.write
	}
	st.run()
}

func (st *stream) run() {
	stop := make(chan struct{})
	defer close(stop)
	go st.write(stop)
	st.server.do(st.offerBatches)
	if st.socket.usable() {
		st.readSocket()
	} else {
		st.readConn()
	}
	// A sender that has closed only its own side still gets its verdicts.
	giveUp := time.AfterFunc(verdictTimeout, st.fail)
	defer giveUp.Stop()
	st.awaitWindow(1)
}

// readConn offers batches as they arrive.
func (st *stream) readConn() {
	for more := true; more && st.awaitWindow(streamWindow); {
		st.server.rest()
		n, err := st.conn.Read(st.room())
		st.filled(n)
		st.pass.ThrottleInput(n)
		more = false
		st.server.do(func(now node.Now) {
			st.offerBatches(now)
			more = err == nil && !st.ended
		})
	}
}

// room returns where to read to.
func (st *stream) room() []byte {
	st.in = slices.Grow(st.in, leastReadBytes)
	return st.in[len(st.in):cap(st.in)]
}

// filled takes in n bytes of the room. The buffer grows until one read is enough to empty the socket.
func (st *stream) filled(n int) (full bool) {
	st.in = st.in[:len(st.in)+n]
	full = len(st.in) == cap(st.in)
	if full && cap(st.in) < mostReadBytes {
		st.in = slices.Grow(st.in, len(st.in))
	}
	return full
}

// offerBatches offers the whole batches that have been read. A malformed one ends the stream.
func (st *stream) offerBatches(now node.Now) {
	rest := st.in
	for {
		m, whole, err := batch.NextBatch(rest)
		if err != nil {
			st.ended = true
		}
		if !whole {
			break
		}
		st.offer(now, m)
		rest = rest[m.Size():]
	}
	st.in = append(st.in[:0], rest...)
}

// An offer is a batch that waits for its verdict. Offers are reused, so that a stream makes no garbage.
type offer struct {
	stream   *stream
	number   uint32
	readings []reading.Reading
	settled  func([]reading.Status) // settle, bound once
}

var offerPool sync.Pool

func (st *stream) offer(now node.Now, m batch.Message) {
	o, _ := offerPool.Get().(*offer)
	if o == nil {
		o = new(offer)
		o.settled = o.settle
	}
	o.stream, o.number, o.readings = st, m.Number, m.Readings(o.readings)
	st.pass.ChargeInput(batchBytes)
	st.mu.Lock()
	st.window += o.weight()
	st.mu.Unlock()
	if st.server.waiting += o.weight(); st.server.waiting > maxWaiting || len(o.readings) == 0 {
		o.settle(slices.Repeat([]reading.Status{reading.Unknown}, len(o.readings)))
		return
	}
	st.server.offer(now, o.readings, o.settled)
}

func (o *offer) weight() int { return len(o.readings) + batchWeight }

// settle leaves the verdict for the writer. That runs when the logic has
// finished, and so finds all the verdicts of a round together.
func (o *offer) settle(statuses []reading.Status) {
	st := o.stream
	st.server.waiting -= o.weight()
	st.mu.Lock()
	st.verdicts = batch.AppendAck(st.verdicts, o.number, statuses)
	st.answered += o.weight()
	st.mu.Unlock()
	select {
	case st.wake <- struct{}{}:
	default:
	}
	o.stream = nil
	offerPool.Put(o)
}

func (st *stream) write(stop <-chan struct{}) {
	var verdicts []byte
	for {
		select {
		case <-stop:
			return
		case <-st.wake:
		}
		st.mu.Lock()
		verdicts, st.verdicts = st.verdicts, verdicts[:0]
		answered := st.answered
		st.answered = 0
		st.mu.Unlock()
		if len(verdicts) == 0 {
			continue
		}
		if _, err := st.send(verdicts); err != nil {
			st.fail()
			return
		}
		st.mu.Lock()
		st.window -= answered
		st.mu.Unlock()
		st.changed.Signal()
	}
}

func (st *stream) fail() {
	st.mu.Lock()
	st.broken = true
	st.mu.Unlock()
	st.changed.Signal()
	access.SocketOf(st.conn).Close()
}

// awaitWindow waits until the window is below limit. It reports false if the stream has broken.
func (st *stream) awaitWindow(limit int) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	for st.window >= limit && !st.broken {
		st.changed.Wait()
	}
	return !st.broken
}

func (st *stream) windowIsFull() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.window >= streamWindow
}
