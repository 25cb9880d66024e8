package ingest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gridline/gridline/internal/batch"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/reading"
)

const (
	// MaxBodyBytes is the largest JSON request, enough for about 150,000 readings.
	MaxBodyBytes = 16 << 20

	// Requests are let in while their bodies add up to no more than this, each counting as
	// at least leastBodyBytes. One that has waited roomTimeout for its turn is refused.
	maxBodiesBytes = 128 << 20
	leastBodyBytes = 8 << 10
	roomTimeout    = time.Second

	// senderTimeout is how long a sender may take over writing a body or reading a reply.
	senderTimeout = 30 * time.Second
	// verdictTimeout only guards against a station that has stopped: a running one answers sooner.
	verdictTimeout = 15 * time.Second
)

// A receipt is the reply to a JSON request.
type receipt struct {
	Saved  int     `json:"saved"`
	Others []other `json:"others"`
}

// An other is a reading that was not saved.
type other struct {
	Index  int    `json:"index"`
	Status string `json:"status"`
	Detail string `json:"detail,omitempty"`
}

var bodyPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (s *Server) post(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength > MaxBodyBytes {
		refuseSize(w)
		return
	}
	room := &allowance{ctx: r.Context(), bodies: s.bodies, body: http.MaxBytesReader(w, r.Body, MaxBodyBytes)}
	defer room.release()
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(senderTimeout))
	sent, err := readBody(room)
	switch {
	case errors.As(err, new(*http.MaxBytesError)):
		refuseSize(w)
	case errors.Is(err, errTooMany):
		refuse(w, http.StatusRequestEntityTooLarge, err.Error())
	case errors.Is(err, errNoRoom):
		refuse(w, http.StatusServiceUnavailable, err.Error())
	case err != nil:
		refuse(w, http.StatusBadRequest, err.Error())
	default:
		_ = control.SetReadDeadline(time.Time{})
		statuses := s.settle(sent.readings)
		_ = control.SetWriteDeadline(time.Now().Add(senderTimeout))
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(sent.receipt(statuses))
	}
}

func refuseSize(w http.ResponseWriter) {
	refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is larger than %d MiB: send smaller batches", MaxBodyBytes>>20))
}

func readBody(room *allowance) (submission, error) {
	body := bodyPool.Get().(*bytes.Buffer)
	defer bodyPool.Put(body)
	body.Reset()
	if _, err := body.ReadFrom(room); err != nil {
		return submission{}, fmt.Errorf("reading the body: %w", err)
	}
	return decodeRequest(body.Bytes())
}

// An allowance reads a body, and takes room for it as it really arrives. So a sender
// that announces a large body and then dawdles keeps no one else out.
type allowance struct {
	ctx        context.Context
	bodies     *semaphore.Weighted
	body       io.Reader
	read, held int64
}

var errNoRoom = errors.New("the station is overloaded, and took none of these readings: send them again, to any station")

func (a *allowance) Read(b []byte) (int, error) {
	n, err := a.body.Read(b)
	a.read += int64(n)
	if more := max(a.read, leastBodyBytes) - a.held; more > 0 {
		if !a.bodies.TryAcquire(more) {
			ctx, cancel := context.WithTimeout(a.ctx, roomTimeout)
			defer cancel()
			if a.bodies.Acquire(ctx, more) != nil {
				return n, errNoRoom
			}
		}
		a.held += more
	}
	return n, err
}

func (a *allowance) release() { a.bodies.Release(a.held) }

// settle offers readings in batches of the usual size, and waits for their statuses.
func (s *Server) settle(readings []reading.Reading) []reading.Status {
	if len(readings) == 0 {
		return nil
	}
	statuses, left, done := make([]reading.Status, len(readings)), len(readings), make(chan struct{})
	s.do(func(now node.Now) {
		for first := 0; first < len(readings); first += batch.MaxReadings {
			s.station.Offer(now, readings[first:min(first+batch.MaxReadings, len(readings))], func(settled []reading.Status) {
				if left -= copy(statuses[first:], settled); left == 0 {
					close(done)
				}
			})
		}
	})
	timeout := time.NewTimer(verdictTimeout)
	defer timeout.Stop()
	select {
	case <-done:
		return statuses
	case <-timeout.C:
		return slices.Repeat([]reading.Status{reading.Unknown}, len(readings))
	}
}

// outsideDetail is the one reason that a station has to refuse a reading whose fields are all in range.
const outsideDetail = "lon, lat: the position is outside the city"

// receipt puts the faults back among the statuses of the readings that were offered.
func (sent submission) receipt(statuses []reading.Status) receipt {
	out, faults := receipt{Others: []other{}}, sent.faults
	for index := range len(statuses) + len(faults) {
		if len(faults) > 0 && faults[0].index == index {
			out.Others = append(out.Others, other{index, reading.Invalid.String(), faults[0].detail})
			faults = faults[1:]
			continue
		}
		switch status := statuses[0]; status {
		case reading.Saved:
			out.Saved++
		case reading.Invalid:
			out.Others = append(out.Others, other{index, status.String(), outsideDetail})
		default:
			out.Others = append(out.Others, other{index, status.String(), ""})
		}
		statuses = statuses[1:]
	}
	return out
}
