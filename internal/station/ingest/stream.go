package ingest

import (
	"bytes"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/rawconn"
)

const (
	maxStreams = 4096

	// A stream is not read while its offers, and its acks that are not yet written, weigh this much. TCP then holds its sender back.
	streamWindow = 1 << 19
	ackRunBytes  = 5

	// The buffers of all streams, other than those of at most smallBufferBytes, may have maxBufferedBytes together.
	maxBufferedBytes = 128 << 20
	smallBufferBytes = 2 * minReadBytes

	// A batch or an MQTT packet counts against its token's rate as this many bytes more than it has.
	batchBytes = 256

	// One read takes from minReadBytes to maxReadBytes, which fit in the processor's cache. One turn takes at most maxDrainBytes.
	minReadBytes  = 4 << 10
	maxReadBytes  = 64 << 10
	maxDrainBytes = 1 << 20
)

// A stream is one sender's connection. Its HTTP handler reads batches, the station's logic decides their statuses,
// and a second goroutine writes the acks.
type stream struct {
	server        *Server
	principal     *access.Principal
	client        *access.Conn
	conn          net.Conn
	socket        socket                    // not usable on every system
	readNow, send func([]byte) (int, error) // through TLS, if there is any; readNow needs the socket
	nextBatch     func([]byte) (batch.Message, bool, error)
	appendAck     func([]byte, uint32, []reading.Status) []byte

	// Only the station's logic uses these, except that the handler reads into "in" if the socket is not usable.
	in        []byte // read, and not yet a complete batch
	inUse     highwater.Mark
	unread    bool // the socket may hold more
	ended     bool
	activeAt  time.Duration
	collected bool
	batchAt   time.Duration // when a batch was last complete, or the buffer became large
	buffered  int           // its part of the server's

	mu      sync.Mutex
	changed sync.Cond // for the handler: window has shrunk, or broken is set
	acks    []byte
	acked   int // the part of window that writing the acks will free
	window  int
	broken  bool
	wake    chan struct{} // for the writer
}

var protocols = []string{batch.Protocol, batch.SecondProtocol, batch.FirstProtocol}

// switchingProtocols returns the reply with which a stream begins.
func (s *Server) switchingProtocols(protocol string) []byte {
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	s.do(func(node.Now) { batch.SetGraces(header, s.station.Schedule()) })
	reply := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\n")
	_ = header.Write(reply)
	return append(reply.Bytes(), "\r\n"...)
}

func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	protocol := strings.ToLower(r.Header.Get("Upgrade"))
	if !slices.Contains(protocols, protocol) || r.ProtoMajor != 1 {
		w.Header().Set("Upgrade", strings.Join(protocols, ", "))
		refuse(w, http.StatusUpgradeRequired, "ask in HTTP/1.1 with Connection: Upgrade and Upgrade: "+batch.Protocol)
		return
	}
	if !s.streams.TryAcquire(1) {
		refuse(w, http.StatusServiceUnavailable, "the station has as many streams as it allows: use another station")
		return
	}
	defer s.streams.Release(1)
	conn, buffered, err := access.Hijack(w)
	if err != nil {
		refuse(w, http.StatusInternalServerError, err.Error())
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Time{})
	if _, err := conn.Write(s.switchingProtocols(protocol)); err != nil {
		return
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	st := &stream{server: s, principal: access.PrincipalOf(r.Context()), client: access.ConnOf(r.Context()), conn: conn, socket: socketOf(conn), in: slices.Clone(early), activeAt: -idleGap, wake: make(chan struct{}, 1)}
	st.readNow, st.send = st.socket.read, rawconn.Conn(conn).Write
	if st.nextBatch = batch.NextBatch; protocol == batch.FirstProtocol {
		st.nextBatch = batch.NextFirstBatch
	}
	if st.appendAck = batch.AppendAck; protocol != batch.Protocol {
		st.appendAck = batch.AppendAckWithoutGraces
	}
	st.changed.L = &st.mu
	if s := newNonblockingTLS(conn); s != nil {
		st.socket = s.socket
		st.readNow, st.send = s.read, s.write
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
	// A sender that has closed only its own side still gets its acks.
	giveUp := time.AfterFunc(limits.AckTimeout, st.fail)
	defer giveUp.Stop()
	st.awaitWindow(1)
}

// readConn offers batches as they arrive.
func (st *stream) readConn() {
	for more := true; more && st.awaitWindow(streamWindow); {
		n, err := st.conn.Read(st.freeSpace())
		st.filled(n)
		st.principal.ThrottleInput(st.client, n)
		more = false
		st.server.do(func(now node.Now) {
			st.offerBatches(now)
			more = err == nil && !st.ended
		})
	}
}

// freeSpace returns where to read to.
func (st *stream) freeSpace() []byte {
	st.in = slices.Grow(st.in, minReadBytes)
	return st.in[len(st.in):cap(st.in)]
}

// filled records that n bytes were read into freeSpace. The buffer grows until one read is enough to empty the
// socket, or it has maxReadBytes.
func (st *stream) filled(n int) (full bool) {
	st.in = st.in[:len(st.in)+n]
	full = len(st.in) == cap(st.in)
	if full && cap(st.in) < maxReadBytes {
		st.in = slices.Grow(st.in, len(st.in))
	}
	return full
}

// offerBatches offers the complete batches that have been read. A malformed one ends the stream.
func (st *stream) offerBatches(now node.Now) {
	rest := st.in
	oversized := st.inUse.Oversized(len(st.in), cap(st.in), 64)
	for {
		m, complete, err := st.nextBatch(rest)
		if err != nil {
			st.ended = true
		}
		if !complete {
			break
		}
		o := st.server.newOffer(st.principal)
		o.stream, o.number = st, m.Number
		st.batchAt = now.Mono
		st.principal.ChargeInput(batchBytes)
		st.server.decoded = m.Readings(st.server.decoded)
		o.start(now, st.server.decoded, batchBytes+m.Size())
		rest = rest[m.Size():]
	}
	if oversized {
		st.in = nil
	}
	st.in = append(st.in[:0], rest...)
}

func (st *stream) write(stop <-chan struct{}) {
	var acks []byte
	giveUp := time.AfterFunc(senderTimeout, st.fail) // on a sender that does not read
	giveUp.Stop()
	for {
		select {
		case <-stop:
			return
		case <-st.wake:
		}
		st.mu.Lock()
		acks, st.acks = st.acks, acks[:0]
		acked := st.acked
		st.acked = 0
		st.mu.Unlock()
		if len(acks) == 0 {
			continue
		}
		giveUp.Reset(senderTimeout)
		_, err := st.send(acks)
		if giveUp.Stop(); err != nil {
			st.fail()
			return
		}
		st.addToWindow(-acked)
		if cap(acks) > maxReadBytes {
			acks = nil
		}
	}
}

// addToWindow does nothing for a nil stream.
func (st *stream) addToWindow(weight int) {
	if st == nil {
		return
	}
	st.mu.Lock()
	st.window += weight
	st.mu.Unlock()
	if weight < 0 {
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
