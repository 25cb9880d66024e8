package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/schedule"
)

// MaxBatch is the most readings that one call of Stream.Send takes.
const MaxBatch = batch.MaxReadings

// ErrBacklog means that a batch was not sent, because too many earlier ones are not yet acknowledged.
var ErrBacklog = errors.New("too many readings are waiting for an ack")

// SendOptions are the settings of a Stream or a Sender. The zero value works.
type SendOptions struct {
	Token string      // sent as a bearer token
	TLS   *tls.Config // for https stations; by default the system's roots are trusted

	// Timeout is how long a batch may wait for its ack before the connection counts as broken. The default of 10 s allows for a
	// station holding a reading that is stamped 5 s ahead.
	Timeout time.Duration
	// Backlog is how many readings may wait for an ack on one connection. The default is 2^20.
	Backlog int
	// ReportGrace makes each status say at which age its reading was saved. Without it, all that are saved have the status Saved.
	// It is off by default, since programs that compare a status with Saved would take the others for failures. Turn it on to
	// learn which answers count a reading (journal/one-setting.md).
	ReportGrace bool

	// The rest are for a Sender only.

	// Silence is how long a station may acknowledge nothing while batches wait, before their readings go to another station as well.
	// It should be a little over the city's commit_ms. The default is 650 ms. A station that has lately been slow gets up to 1.8 times as long.
	Silence time.Duration
	// Grace is what the sender takes for the city's grace_ms until a station has stated it. The default is 500 ms.
	Grace time.Duration
	// MaxHeld is how many readings from Submit may be unsettled. Beyond it, the oldest calls are settled as they stand.
	// The default is 2^23, which is about 300 MB with the caller's own readings. Send has no such limit, since its caller waits.
	// A settled reading does not count. Only its status is kept until its call is settled, and there may be 32 times as many of those.
	MaxHeld int
	// GiveUpAfter, if set, is how long readings may stay unsettled before they are sent no more.
	GiveUpAfter time.Duration
	// NoHeadingFill sends readings exactly as they are given. Otherwise one that lacks a heading gets it from the vehicle's earlier
	// readings, where their positions and speeds agree on one (docs/feeds.md). The caller's readings never change.
	NoHeadingFill bool
	// NoRetryBudget makes the sender resend at least every second, however loaded the cluster is. It is for testing clusters.
	NoRetryBudget bool
	// NoRouting keeps a sender to the stations that it was given, even in a data centre. It is off because stations must then forward
	// most readings (journal/routing.md). Turn it on if the sender may not connect to the addresses that stations advertise.
	NoRouting bool

	cluster string // if set, stations of any other refuse the stream
}

// A Stream is one connection on which batches go to a station without waiting for one another.
// A batch is settled when the statuses of its readings are reported to the caller.
// A Stream never resends and never reconnects; a Sender does both. It is safe for concurrent use.
type Stream struct {
	conn      net.Conn
	header    http.Header       // of the station's reply to the upgrade
	times     schedule.Schedule // as that states them
	ackForm   batch.AckForm
	timeout   time.Duration
	backlog   int
	silence   time.Duration
	onSilence func()        // if set, is called when batches have waited that long without any ack
	wake      chan struct{} // there is something in unsent
	ended     chan struct{} // closed when the stream has ended and every batch's settled function has been called

	mu       sync.Mutex
	unsent   []byte
	number   uint32
	pending  map[uint32]pendingBatch
	readings int // how many are in pending, plus one for each batch so that empty batches count towards the backlog
	pings    int // how many of those batches are pings, whose acks do not end a silence
	err      error

	handshake     time.Duration // how long the station took to grant it, which is about one round trip
	expectedSince time.Time     // zero if no ack is awaited
	longestGap    time.Duration
}

// A pendingBatch is a batch, or a ping, that has been sent on a stream and awaits its ack.
type pendingBatch struct {
	size    int
	sent    time.Time
	settled func([]ReadingStatus)
	isPing  bool
}

// DialStream connects to the station at a URL such as http://127.0.0.1:8500. The context governs the connecting only.
func DialStream(ctx context.Context, station string, o SendOptions) (*Stream, error) {
	return dialStream(ctx, station, o, nil)
}

func dialStream(ctx context.Context, station string, o SendOptions, onSilence func()) (*Stream, error) {
	s := &Stream{
		timeout:   cmp.Or(o.Timeout, 10*time.Second),
		backlog:   cmp.Or(o.Backlog, 1<<20),
		wake:      make(chan struct{}, 1),
		ended:     make(chan struct{}),
		pending:   map[uint32]pendingBatch{},
		silence:   o.Silence,
		onSilence: onSilence,
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	var err error
	if s.conn, s.header, s.handshake, err = openStream(ctx, station, o); err != nil {
		return nil, fmt.Errorf("station %s: %w", station, err)
	}
	s.ackForm = batch.Plain
	if o.ReportGrace {
		s.ackForm = batch.WithAges
	}
	s.times, _ = batch.Graces(s.header)
	go s.write()
	go s.read()
	go s.watch()
	return s, nil
}

// Send queues a batch. It never blocks, and the caller may reuse the slice at once.
//
// If it returns nil, settled is called exactly once, with a status for each reading; they are all Unknown if the connection breaks
// first.
// The calls come one at a time from the stream's own goroutine, and must not keep the slice. If Send returns an error,
// nothing was sent and settled is not called.
func (s *Stream) Send(readings []Reading, settled func([]ReadingStatus)) error {
	if len(readings) > MaxBatch {
		return fmt.Errorf("a batch of %d readings is over the limit of %d", len(readings), MaxBatch)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return s.err
	}
	if waiting := s.readings - s.pings; waiting > 0 && waiting+len(readings) > s.backlog {
		return ErrBacklog
	}
	s.queue(readings, pendingBatch{settled: settled})
	if len(s.pending)-s.pings == 1 {
		s.expectAck()
	}
	return nil
}

// ping calls done once the station has read all that was sent before, or the stream has ended.
func (s *Stream) ping(done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.pings++
		s.queue(nil, pendingBatch{settled: func([]ReadingStatus) { done() }, isPing: true})
	}
}

// queue adds a batch to what is written. The caller holds the lock.
func (s *Stream) queue(readings []Reading, p pendingBatch) {
	s.number++
	p.size, p.sent = len(readings), time.Now()
	s.pending[s.number] = p
	s.readings += len(readings) + 1
	s.unsent = batch.Append(s.unsent, s.number, readings)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Graces returns the city's grace and, if it has a late_s, the two together, as the station stated them when the stream began.
func (s *Stream) Graces() []time.Duration { return s.times.Lengths() }

// Err returns why the stream has ended, or nil while it works.
func (s *Stream) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// Close ends the stream, and returns when the batches that were waiting have been settled as Unknown.
// It must not be called from a settled function.
func (s *Stream) Close() error {
	s.fail(net.ErrClosed)
	<-s.ended
	return nil
}

func (s *Stream) fail(err error) {
	s.mu.Lock()
	s.err = cmp.Or(s.err, err)
	s.mu.Unlock()
	s.conn.Close()
}

func (s *Stream) write() {
	var writing []byte
	for {
		select {
		case <-s.wake:
		case <-s.ended:
			return
		}
		s.mu.Lock()
		writing, s.unsent = s.unsent, writing[:0]
		s.mu.Unlock()
		if len(writing) == 0 {
			continue
		}
		if _, err := s.conn.Write(writing); err != nil {
			s.fail(err)
			return
		}
	}
}

// watch breaks a stream whose station has gone silent, as one that is paused or cut off does.
func (s *Stream) watch() {
	tick := time.NewTicker(max(s.timeout/4, time.Millisecond))
	defer tick.Stop()
	for {
		select {
		case <-s.ended:
			return
		case <-tick.C:
			if s.overdue() {
				s.fail(fmt.Errorf("no ack within %v", s.timeout))
			}
		}
	}
}

func (s *Stream) overdue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	limit := time.Now().Add(-s.timeout)
	for _, p := range s.pending {
		if p.sent.Before(limit) {
			return true
		}
	}
	return false
}

func (s *Stream) read() {
	defer close(s.ended)
	s.fail(s.readAcks())
	s.mu.Lock()
	unacked := s.pending
	s.pending = nil
	s.mu.Unlock()
	for _, p := range unacked {
		p.settled(slices.Repeat([]ReadingStatus{Unknown}, p.size))
	}
}

func (s *Stream) readAcks() error {
	var statuses []ReadingStatus
	in := make([]byte, 0, 4096)
	for {
		in = slices.Grow(in, 1024)
		n, err := s.readPastSilence(in[len(in):cap(in)])
		if n == 0 && err != nil {
			return fmt.Errorf("connection to the station broke: %w", err)
		}
		rest := in[:len(in)+n]
		heard := false // anything but the ack of a ping
		for {
			m, complete, err := s.ackForm.Next(rest)
			if err != nil {
				return err
			}
			if !complete {
				break
			}
			var isPing bool
			if statuses, isPing, err = s.settle(m, statuses); err != nil {
				return err
			}
			rest, heard = rest[m.Size():], heard || !isPing
		}
		in = append(in[:0], rest...)
		if !heard && len(rest) == 0 {
			continue
		}
		s.mu.Lock()
		s.noteGap()
		s.expectAck()
		s.mu.Unlock()
	}
}

// noteGap remembers the longest recent wait for an ack, which fades by 10 ms a second. A station that is often
// slow is then given longer, as TCP does, since hedges would only add to its machine's load. The caller holds the lock.
func (s *Stream) noteGap() {
	if !s.expectedSince.IsZero() {
		gap := time.Since(s.expectedSince)
		s.longestGap = max(s.longestGap-gap/100, min(gap, 3*s.silence/2))
	}
}

// expectAck starts the wait for the next ack, if one is due. The caller holds the lock.
func (s *Stream) expectAck() {
	if s.onSilence == nil || s.silence < 0 {
		return
	}
	var deadline time.Time
	s.expectedSince = (time.Time{})
	if len(s.pending) > s.pings {
		s.expectedSince = time.Now()
		deadline = s.expectedSince.Add(max(s.silence, s.longestGap*6/5))
	}
	_ = s.conn.SetReadDeadline(deadline) // a connection that refuses is broken, and the next read says so
}

// readPastSilence reads from the connection, and calls onSilence if that takes too long.
func (s *Stream) readPastSilence(into []byte) (int, error) {
	// A sender that was not running itself finds its deadline passed, with acks in the socket. So it reads for this much longer.
	const lastLook = 5 * time.Millisecond
	for looked := false; ; looked = !looked {
		n, err := s.conn.Read(into)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		wait := lastLook
		if looked {
			s.onSilence()
			wait = s.silence
		}
		_ = s.conn.SetReadDeadline(time.Now().Add(wait))
	}
}

func (s *Stream) settle(m batch.Message, buffer []ReadingStatus) (_ []ReadingStatus, isPing bool, _ error) {
	s.mu.Lock()
	p, ok := s.pending[m.Number]
	s.mu.Unlock()
	if !ok {
		return nil, false, fmt.Errorf("ack for batch %d, which is not waiting for one", m.Number)
	}
	statuses, err := m.Statuses(buffer, p.size)
	if err != nil {
		return nil, false, err
	}
	s.mu.Lock()
	delete(s.pending, m.Number)
	s.readings -= p.size + 1
	if p.isPing {
		s.pings--
	}
	s.mu.Unlock()
	p.settled(statuses)
	return statuses, p.isPing, nil
}

// A StreamRefusal is a station's HTTP reply to a request for a stream that it did not grant.
type StreamRefusal struct {
	Code int
	Body string
}

func (r *StreamRefusal) Error() string {
	return fmt.Sprintf("stream refused with %d %s: %s", r.Code, http.StatusText(r.Code), r.Body)
}

func openStream(ctx context.Context, station string, o SendOptions) (_ net.Conn, _ http.Header, handshake time.Duration, _ error) {
	request, err := http.NewRequest(http.MethodGet, strings.TrimSuffix(station, "/")+batch.Path, nil)
	if err != nil {
		return nil, nil, 0, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", batch.SecondProtocol)
	if o.ReportGrace {
		request.Header.Set("Upgrade", batch.Protocol)
	}
	if o.Token != "" {
		request.Header.Set("Authorization", "Bearer "+o.Token)
	}
	if o.cluster != "" {
		request.Header.Set(batch.ClusterHeader, o.cluster)
	}
	conn, err := dialStation(ctx, request, o.TLS)
	if err != nil {
		return nil, nil, 0, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	began := time.Now()
	header, err := upgrade(conn, request)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, nil, 0, err
	}
	return conn, header, time.Since(began), nil
}

func dialStation(ctx context.Context, request *http.Request, config *tls.Config) (net.Conn, error) {
	host := request.URL.Hostname()
	port := request.URL.Port()
	switch request.URL.Scheme {
	case "http":
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, cmp.Or(port, "80")))
	case "https":
		config = cmp.Or(config, new(tls.Config)).Clone()
		config.NextProtos = []string{"http/1.1"} // HTTP/2 has no Upgrade
		return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", net.JoinHostPort(host, cmp.Or(port, "443")))
	}
	return nil, errors.New("the URL must begin with http:// or https://")
}

// upgrade makes the HTTP Upgrade handshake. Its read buffer can be dropped, because a station sends nothing more until it has been sent a batch.
func upgrade(conn net.Conn, request *http.Request) (http.Header, error) {
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		body, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return nil, &StreamRefusal{response.StatusCode, string(body)}
	}
	return response.Header, nil
}
