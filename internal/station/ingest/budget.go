package ingest

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// JSON is accepted while all the bodies being handled add up to no more than maxBodiesBytes. A body counts as at
	// least minBodyBytes, and each invalid reading as the memory that reporting it takes.
	maxBodiesBytes      = 128 << 20
	minBodyBytes        = 2 << 10
	invalidReadingBytes = 256
	// Decoding can take many times a body's size, so bodies of more than this take turns, mostDecoding at a time.
	smallBodyBytes, mostDecoding = 4 << 10, 4
	// A body that has waited this long for memory is refused.
	reserveTimeout = time.Second
	// jsonReadingBytes is about the least that a reading takes in JSON.
	jsonReadingBytes = 80
)

var errOverloaded = errors.New("the station is overloaded, and took none of these readings: send them again, to any station")

// A reservation is the part of the server's memory budget that one body holds, from its first byte until its reply.
type reservation struct {
	server     *Server
	principal  *access.Principal // whose quota is only a part of the budget
	used, held int64
	admitted   int  // the guess at the body's readings with which MayDecode was asked; 0 before then
	hasty      bool // the reservation fails at once, and does not wait for memory
}

// admit asks the station, once, whether it has time to decode a body of some size.
func (a *reservation) admit(size int64) error {
	if a.admitted > 0 {
		return nil
	}
	a.admitted = mostReadings(int(size))
	if !a.server.station.MayDecode(a.admitted) {
		a.noteUnread(errOverloaded, size)
		return errOverloaded
	}
	return nil
}

// mostReadings returns about how many readings fit in the given bytes of JSON.
func mostReadings(bytes int) int { return 1 + bytes/jsonReadingBytes }

// take reserves more bytes, within the token's quota, its share and the server's budget. It returns errOverloaded if there is no
// room.
func (a *reservation) take(bytes int) error {
	a.used += int64(bytes)
	more := max(a.used, minBodyBytes) - a.held
	if a.principal.Acquire(access.BodyBytes, int(more)) != nil {
		return errOverloaded
	}
	if a.principal.Limited() && more > 0 && !a.server.bodyShares.take(a.principal, int(more)) {
		a.principal.Release(access.BodyBytes, int(more))
		return errOverloaded
	}
	if more > 0 && !a.server.bodies.TryAcquire(more) {
		ctx, cancel := context.WithTimeout(context.Background(), reserveTimeout)
		defer cancel()
		if a.hasty || a.server.bodies.Acquire(ctx, more) != nil {
			a.releaseShare(more)
			return errOverloaded
		}
	}
	a.held += more
	return nil
}

func (a *reservation) release() {
	a.server.bodies.Release(a.held)
	a.releaseShare(a.held)
}

func (a *reservation) releaseShare(bytes int64) {
	if a.principal.Limited() {
		a.server.bodyShares.give(a.principal, int(bytes))
		a.principal.Release(access.BodyBytes, int(bytes))
	}
}

// decode decodes a body, if the station has time for it, and reserves the memory for reporting its invalid readings. It also
// charges those to the token's rate, which slows the token's next body. To wait here would be to hold their memory meanwhile.
func (a *reservation) decode(body []byte, decode func([]byte) (submission, error)) (submission, error) {
	if err := a.admit(int64(len(body))); err != nil {
		return submission{}, err
	}
	sent, err := a.server.decodeInTurn(a.principal, body, decode)
	if err != nil {
		a.server.station.Invalid(1)
		return submission{}, err
	}
	a.server.noteDecoded(a.admitted, len(sent.readings))
	if len(sent.invalid) > 0 {
		a.server.station.Invalid(len(sent.invalid))
	}
	charge := invalidReadingBytes * len(sent.invalid)
	a.principal.ChargeInput(charge)
	if err := a.take(charge); err != nil {
		a.server.do(func(now node.Now) { a.server.station.Shed(now, sent.readings) })
		return submission{}, err
	}
	return sent, nil
}

// noteDecoded gives back to admission control the readings by which a guess at a body was too high. At least a quarter of the
// guess still counts, or padding would be decoded for nothing.
func (s *Server) noteDecoded(guessed, readings int) {
	s.station.Decoded(min(guessed-readings, guessed*3/4))
}

// noteUnread tells the station of a body that there was no room to read, so that it is not mistaken for little traffic. Its size may be unknown.
func (a *reservation) noteUnread(err error, size int64) {
	if errors.Is(err, errOverloaded) {
		s, token, readings := a.server, a.principal.Digest(), mostReadings(int(max(size, a.used)))
		s.do(func(now node.Now) { s.station.Refused(now, readings, s.samples.like(token, readings)) })
	}
}

func (s *Server) decodeInTurn(p *access.Principal, body []byte, decode func([]byte) (submission, error)) (submission, error) {
	if p.Limited() && len(body) > smallBodyBytes {
		p.Decoding.Lock() // so that a token has only one place in the queue
		defer p.Decoding.Unlock()
		_ = s.decoding.Acquire(context.Background(), 1) // it fails only when its context ends
		defer s.decoding.Release(1)
	}
	return decode(body)
}

// A reservingReader reserves memory for bytes as they arrive. So a sender that announces a large body and then sends
// it slowly keeps no one else out.
type reservingReader struct {
	memory *reservation
	io.Reader
}

func (r reservingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if err := r.memory.take(n); err != nil {
		return 0, err
	}
	return n, err
}
