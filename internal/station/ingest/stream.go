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
	"github.com/gridline/gridline/internal/model/schedule"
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
	appendAck func([]byte, uint32, []reading.Status) []byte
	window    atomic.Int64 // the weight of its offers, which the logic lessens

	namesGraces bool
	graces      []schedule.Grace // the later ones that its header listed
	outdated    bool             // it has ended because those are too few
}

var protocols = []string{batch.Protocol, batch.SecondProtocol, batch.FirstProtocol}

// switchingProtocols returns the reply with which a stream begins.
func (st *stream) switchingProtocols(protocol string) []byte {
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	st.server.do(func(node.Now) {
		times := st.server.schedule()
		st.graces = times.Later()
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
	if !s.reserve() {
		refuse(w, http.StatusServiceUnavailable, "the station has as many streams as it allows: use another station")
		return
	}
	st := &stream{nextBatch: batch.NextBatch, appendAck: batch.AppendAck}
	st.server, st.protocol, st.principal = s, st, access.PrincipalOf(r.Context())
	if protocol == batch.FirstProtocol {
		st.nextBatch = batch.NextFirstBatch
	}
	if st.namesGraces = protocol == batch.Protocol; !st.namesGraces {
		st.appendAck = batch.AppendAckWithoutGraces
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

// take ends the stream at a malformed batch.
func (st *stream) take(b []byte, h *harvest) []byte {
	for {
		m, complete, err := st.nextBatch(b)
		if st.ended = err != nil; !complete {
			return b
		}
		st.principal.ChargeInput(batchBytes)
		o, before := st.newOffer(batchBytes+m.Size()), len(h.readings)
		h.readings = m.AppendReadings(h.readings)
		o.conn, o.stream, o.number, o.size = &st.conn, st, m.Number, len(h.readings)-before
		o.inWindow = o.size + batchWeight
		st.window.Add(int64(o.inWindow))
		h.offers = append(h.offers, o)
		b = b[m.Size():]
	}
}

func (st *stream) settle(o *offer) {
	if !st.closed {
		st.endIfOutdated(o)
		st.countAsWriters(o.statuses, o.writersDelays)
		st.replies = st.appendAck(st.replies, o.number, o.statuses)
	}
	st.window.Add(-int64(o.inWindow))
	o.free()
}

// endIfOutdated ends the stream rather than give a code that its header's list of graces does not explain, because the city has gained one.
// Those readings are unknown, and get their codes on the sender's next stream.
func (st *stream) endIfOutdated(o *offer) {
	if !st.namesGraces || o.latest == nil || len(o.latest.Later()) == len(st.graces) {
		return
	}
	present := o.latest.Later()
	for i, status := range o.statuses {
		if grace, later := status.LaterGrace(); later && (grace >= len(st.graces) || st.graces[grace].Delay != present[grace].Delay) {
			o.statuses[i], st.ended, st.outdated = reading.Unknown, true, true
		}
	}
}

// countAsWriters makes codes count the graces too that have been added while the station was out of touch with the coordinators.
// A code only grows by that, so it is an upper bound in the header's list as well as in the city's.
func (st *stream) countAsWriters(statuses []reading.Status, known []reading.Second) {
	if len(known) <= len(st.graces) {
		return
	}
	for i, status := range statuses {
		if grace, later := status.LaterGrace(); later && grace < len(st.graces) {
			statuses[i] = reading.SavedLater(max(grace, slices.Index(known, st.graces[grace].Delay)))
		}
	}
}

func (st *stream) reply(time.Duration) bool { return false }

func (st *stream) full() bool {
	return int(st.window.Load())+(len(st.out)+st.writing)/ackRunBytes >= streamWindow
}

// An outdated stream waits for no ack. One may take seconds, in which its sender would go on sending what nobody reads.
func (st *stream) owed() bool { return !st.outdated && st.window.Load() > 0 }
