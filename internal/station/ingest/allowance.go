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
	// JSON is let in while all that is being handled adds up to no more than maxBodiesBytes.
	// A body counts as at least leastBodyBytes, and each fault as what reporting it takes.
	maxBodiesBytes = 128 << 20
	leastBodyBytes = 2 << 10
	faultBytes     = 256
	// A body that has waited this long for room is refused.
	roomTimeout = time.Second
)

var errNoRoom = errors.New("the station is overloaded, and took none of these readings: send them again, to any station")

// An allowance is the room that one body takes up, from its first byte until its reply.
type allowance struct {
	bodies     *semaphore.Weighted
	pass       *access.Principal // which may hold only a part of the room
	used, held int64
}

func (a *allowance) take(bytes int) error {
	a.used += int64(bytes)
	more := max(a.used, leastBodyBytes) - a.held
	if a.pass.Acquire(access.BodyBytes, int(more)) != nil {
		return errNoRoom
	}
	if more > 0 && !a.bodies.TryAcquire(more) {
		ctx, cancel := context.WithTimeout(context.Background(), roomTimeout)
		defer cancel()
		if a.bodies.Acquire(ctx, more) != nil {
			a.pass.Release(access.BodyBytes, int(more))
			return errNoRoom
		}
	}
	a.held += more
	return nil
}

func (a *allowance) release() {
	a.bodies.Release(a.held)
	a.pass.Release(access.BodyBytes, int(a.held))
}

func (a *allowance) decode(body []byte, decode func([]byte) (submission, error)) (submission, error) {
	sent, err := decode(body)
	if err == nil {
		a.pass.ThrottleInput(faultBytes * len(sent.faults))
		err = a.take(faultBytes * len(sent.faults))
	}
	return sent, err
}

// An allowedReader takes room for bytes as they really arrive. So a sender
// that announces a large body and then dawdles keeps no one else out.
type allowedReader struct {
	room *allowance
	io.Reader
}

func (r allowedReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if err := r.room.take(n); err != nil {
		return 0, err
	}
	return n, err
}
