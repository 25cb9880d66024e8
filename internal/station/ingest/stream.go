package ingest

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A stream is not read while its offers, and its acks that are not yet written, weigh this much. An ack weighs one for each run of statuses.
	streamWindow = 1 << 19
	ackRunBytes  = 5
)

// A stream is a connection that speaks the binary form of package batch.
type stream struct {
	conn
	nextBatch func([]byte) (batch.Message, bool, error)
	ackForm   batch.AckForm
	window    atomic.Int64 // the weight of its offers, which the logic lowers as their readings get statuses

	late     reading.Second // the late_s that the stream's header stated
	outdated bool           // the stream has been ended because late_s has since been raised
}

var protocols = []string{batch.Protocol, batch.ThirdProtocol, batch.SecondProtocol, batch.FirstProtocol}

// switchingProtocols returns the reply with which a stream begins.
func (st *stream) switchingProtocols(protocol string) []byte {
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	st.server.do(func(node.Now) {
		times := st.server.schedule()
		st.late = times.Late()
		batch.SetGraces(header, *times)
	})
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
	if wanted := r.Header.Get(batch.ClusterHeader); wanted != "" && s.askWriters(r.Context()).Cluster != wanted {
		refuse(w, http.StatusMisdirectedRequest, "the station is not in that cluster")
		return
	}
	if !s.reserve() {
		refuse(w, http.StatusServiceUnavailable, "the station has as many streams as it allows: use another station")
		return
	}
	st := &stream{nextBatch: batch.NextBatch, ackForm: batch.Plain}
	st.server, st.protocol, st.principal = s, st, access.PrincipalOf(r.Context())
	switch protocol {
	case batch.FirstProtocol:
		st.nextBatch = batch.NextFirstBatch
	case batch.ThirdProtocol:
		st.ackForm = batch.WithDelayed
	case batch.Protocol:
		st.ackForm = batch.WithAges
	}
	if st.takeOver(w, r, protocol) != nil {
		s.open.Add(-1)
		return
	}
	s.adopt(&st.conn)
}

// takeOver takes a request's connection from the HTTP server, whose goroutine and buffers then go.
func (st *stream) takeOver(w http.ResponseWriter, r *http.Request, protocol string) error {
	from, buffered, err := access.Hijack(w)
	if err != nil {
		refuse(w, http.StatusInternalServerError, err.Error())
		return err
	}
	defer access.SocketOf(from).Close()
	_ = from.SetDeadline(time.Now().Add(senderTimeout))
	if _, err := from.Write(st.switchingProtocols(protocol)); err != nil {
		return err
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	st.in = append(st.in, early...)
	if err := st.detach(from); err != nil {
		return err
	}
	access.Leave(r)
	if st.leave, err = st.principal.ConnectPolled(&st.conn); err != nil {
		st.socket.Close()
	}
	return err
}

// take decodes the complete batches at the start of b, and returns the rest. A malformed batch ends the stream.
func (st *stream) take(b []byte, h *harvest) []byte {
	for {
		m, complete, err := st.nextBatch(b)
		st.ended = err != nil
		if !complete {
			return b
		}
		st.principal.ChargeInput(batchBytes)
		o, before := st.newOffer(batchBytes+m.Size()), len(h.readings)
		h.readings = m.AppendReadings(h.readings)
		o.conn, o.stream, o.number, o.size = &st.conn, st, m.Number, len(h.readings)-before
		if o.size == 0 {
			st.timedUntil = h.now + idleGap
		}
		o.inWindow = o.size + batchWeight
		st.window.Add(int64(o.inWindow))
		h.offers = append(h.offers, o)
		b = b[m.Size():]
	}
}

func (st *stream) settle(o *offer) {
	if !st.closed {
		st.endIfOutdated(o)
		st.replies = st.ackForm.Append(st.replies, o.number, o.statuses)
	}
	st.window.Add(-int64(o.inWindow))
	o.free()
}

// endIfOutdated ends a stream of the protocol's third version if one of its readings was saved at a greater age than its header
// allows, because late_s has been raised. That version's ack could not say so. The reading is called unknown, and gets its true
// status on the sender's next stream.
func (st *stream) endIfOutdated(o *offer) {
	for i := 0; st.ackForm == batch.WithDelayed && i < len(o.statuses); i++ {
		if o.statuses[i].Age() > st.late {
			o.statuses[i], st.ended, st.outdated = reading.Unknown, true, true
		}
	}
}

func (st *stream) reply(time.Duration) bool { return false }

func (st *stream) full() bool {
	return int(st.window.Load())+(len(st.out)+st.writing)/ackRunBytes >= streamWindow
}

// owed reports whether any batch waits for its ack. An outdated stream is closed without waiting: an ack may take seconds, in
// which the sender would go on sending what nobody reads.
func (st *stream) owed() bool { return !st.outdated && st.window.Load() > 0 }
