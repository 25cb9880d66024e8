package ingest

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gridline/gridline/internal/platform/access"
)

const (
	// JSON is accepted while all the bodies being handled add up to no more than maxBodiesBytes. A body counts as at
	// least minBodyBytes, and each invalid reading as the memory that reporting it takes.
	maxBodiesBytes      = 128 << 20
	minBodyBytes        = 2 << 10
	invalidReadingBytes = 256
	// A body that has waited this long for memory is refused.
	reserveTimeout = time.Second
)

var errOverloaded = errors.New("the station is overloaded, and took none of these readings: send them again, to any station")

// A reservation is the part of the server's memory budget that one body holds, from its first byte until its reply.
type reservation struct {
	bodies     *semaphore.Weighted
	principal  *access.Principal // whose quota is only a part of the budget
	used, held int64
}

func (a *reservation) take(bytes int) error {
	a.used += int64(bytes)
	more := max(a.used, minBodyBytes) - a.held
	if a.principal.Acquire(access.BodyBytes, int(more)) != nil {
		return errOverloaded
	}
	if more > 0 && !a.bodies.TryAcquire(more) {
		ctx, cancel := context.WithTimeout(context.Background(), reserveTimeout)
		defer cancel()
		if a.bodies.Acquire(ctx, more) != nil {
			a.principal.Release(access.BodyBytes, int(more))
			return errOverloaded
		}
	}
	a.held += more
	return nil
}

func (a *reservation) release() {
	a.bodies.Release(a.held)
	a.principal.Release(access.BodyBytes, int(a.held))
}

func (a *reservation) decode(body []byte, decode func([]byte) (submission, error)) (submission, error) {
	sent, err := decode(body)
	if err == nil {
		a.principal.ThrottleInput(invalidReadingBytes * len(sent.invalid))
		err = a.take(invalidReadingBytes * len(sent.invalid))
	}
	return sent, err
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
