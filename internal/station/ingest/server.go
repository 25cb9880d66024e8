// Package ingest receives readings for a station: as JSON over HTTP, as a binary stream on the same port, and over
// MQTT.
//
// Each protocol turns bytes into batches of readings, offers them to the station's logic (its single-threaded
// node.Logic), and returns each reading's status to the sender. The logic decides the status, with two exceptions: a
// reading that cannot be converted to integers is invalid, and one that arrives during overload is unknown. Each
// protocol bounds its memory, and a sender that is slow to write or to read holds up nobody else.
//
// A station's costs are its wake-ups and system calls far more than its readings. So a busy stream does not wake the
// station when a batch arrives: the batches wait in the socket until the station polls it for its next round
// (collect.go), and all of a round's acks leave in one write.
package ingest

import (
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// A Station is the logic that decides each reading's status.
type Station interface {
	// Offer hands over a batch, which may hold any values at all. The station calls done exactly
	// once, as part of its logic and perhaps before Offer returns, with a status for each reading.
	// The readings are the station's to read until then, and the statuses are not kept afterwards.
	Offer(now node.Now, readings []reading.Reading, done func([]reading.Status))
}

// A Server takes readings from senders and offers them to a station.
type Server struct {
	// Backpressure, if set, is asked after each offer how long the station needs before it reads any more.
	Backpressure func(node.Now) time.Duration
	pausedUntil  atomic.Int64 // since startedAt
	startedAt    time.Time

	do      func(func(node.Now))
	station Station

	bodies  *semaphore.Weighted // bytes of the JSON requests and MQTT messages that are being handled
	streams *semaphore.Weighted

	// Only the station's logic uses these.
	collecting bool      // the station calls Collect
	collected  []*stream // the streams that Collect reads
	waiting    int       // readings from streams that wait for an ack
}

// New returns a server that reaches the station's logic through do.
func New(do func(func(node.Now)), station Station) *Server {
	return &Server{
		startedAt: time.Now(),
		do:        do,
		station:   station,
		bodies:    semaphore.NewWeighted(maxBodiesBytes),
		streams:   semaphore.NewWeighted(maxStreams),
	}
}

func (s *Server) offer(now node.Now, readings []reading.Reading, done func([]reading.Status)) {
	if s.station.Offer(now, readings, done); s.Backpressure == nil {
		return
	}
	if pause := s.Backpressure(now); pause > 0 {
		s.pausedUntil.Store(int64(time.Since(s.startedAt) + pause))
	}
}

// pauseLeft is how long senders' bytes must still be left in their sockets.
func (s *Server) pauseLeft() time.Duration {
	return time.Duration(s.pausedUntil.Load()) - time.Since(s.startedAt)
}

func (s *Server) awaitBackpressure() {
	for left := s.pauseLeft(); left > 0; left = s.pauseLeft() {
		time.Sleep(left)
	}
}

// Mount adds the server's routes.
func (s *Server) Mount(mux *access.Router) {
	mux.HandleFunc("/v1/readings", access.Send, only(http.MethodPost, s.post))
	mux.HandleFunc(batch.Path, access.Send, only(http.MethodGet, s.upgrade))
}

func only(method string, handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != method {
			w.Header().Set("Allow", method)
			refuse(w, http.StatusMethodNotAllowed, "use "+method)
			return
		}
		handle(w, r)
	}
}

// refuse answers with an RFC 9457 problem.
func refuse(w http.ResponseWriter, code int, detail string) {
	(&access.Refusal{Status: code, Detail: detail}).Write(w)
}
