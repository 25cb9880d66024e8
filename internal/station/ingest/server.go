// Package ingest receives readings for a station: as JSON over HTTP, as a binary stream on the same port, and over
// MQTT.
//
// Each protocol turns bytes into batches of readings, offers them to the station's logic (its single-threaded
// node.Logic), and returns each reading's status to the sender. The logic decides the status, with two exceptions: a
// reading that cannot be converted to integers is invalid, and one for which the server itself has no room is refused.
// Each protocol bounds its memory, and a sender that is slow to write or to read holds up nobody else.
//
// A station's costs are its wake-ups and system calls far more than its readings, and it may have a connection for each vehicle.
// So streams and MQTT connections have no goroutines (conn.go). One poller keeps them all (connections.go), and they are read in
// passes, on several cores if need be (collect.go). A busy stream's batches wait in its socket for the station's next round,
// and all of a round's acks leave in one write.
//
// # Words
//
//   - An offer is one batch of a stream, or one MQTT message, from when it is decoded until it is acknowledged. It is settled
//     once it has its statuses.
//   - An offer's weight measures its memory, in readings.
//   - A principal is the token with which a sender has authenticated. All but the root token are limited, and have quotas.
//   - A harvest is what one worker has decoded in a pass.
package ingest

import (
	"log/slog"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// A Station is the logic that decides each reading's status.
type Station interface {
	// OfferWithProgress hands over a batch, which may hold any values at all. The station calls done exactly
	// once, as part of its logic and perhaps at once, with a status for each reading. Until then it may tell progress, if that
	// is not nil, how many still wait. The station does not keep the readings, and done does not keep the statuses.
	OfferWithProgress(now node.Now, readings []reading.Reading, progress func(waiting int), done func([]reading.Status))
	// Shed is for a batch that the server has no room for, so that it is not mistaken for little traffic. It returns the statuses.
	Shed(now node.Now, readings []reading.Reading) []reading.Status
	// Refused is like Shed, for about the given number of readings that the server had no room to decode. They are taken to lie in the same places as like.
	Refused(now node.Now, readings int, like []reading.Reading)
	// Invalid counts readings that could not be decoded, and so were never offered. Any goroutine may call it.
	Invalid(readings int)
	// MayDecode reports whether the station's cores have time for about the given number of readings in JSON. Any goroutine may call it.
	MayDecode(readings int) bool
	// Decoded says by how many readings the number that MayDecode was given proved too high. Any goroutine may call it.
	Decoded(fewer int)
	// LiveFrom returns the oldest time, in Unix milliseconds, of a reading that can still be saved.
	LiveFrom(now node.Now) int64
	// Schedule returns the city's times, or the zero Schedule while they are not known.
	Schedule() schedule.Schedule
}

// A Server takes readings from senders and offers them to a station.
type Server struct {
	Log *slog.Logger // it may be replaced before the server is used
	// Writers returns the table of groups' writers, which is empty outside a data centre. It is called within the station's
	// logic, and may be replaced before the server is used.
	Writers func() api.Writers

	do      func(func(node.Now))
	station Station

	bodies     *semaphore.Weighted // bytes of the JSON requests that are being handled, and of what is kept to refuse MQTT messages
	bodyShares shares              // how those bytes are divided among tokens
	decoding   *semaphore.Weighted // turns at decoding large bodies
	waiting    shares              // the weight of the offers that wait for their statuses

	mostBuffered int           // bytes; see maxBufferedBytes
	maxHoldUp    time.Duration // how long an MQTT message may keep the acks of later ones waiting

	// Senders repeat their mistakes, so each kind is logged once a minute.
	acceptLog, bridgeLog, invalidLog rate.Sometimes

	connections
	reader

	// Only the station's state machine uses the following fields.
	times       *schedule.Schedule
	samples     samples
	greatestAge reading.Second // the greatest age of any delayed reading that was acknowledged
	staleFreeAt time.Duration  // the token bucket of freeStaleBytes: when it will have paid for all that was shed at no charge
}

// New returns a server that reaches the station's logic through do.
func New(do func(func(node.Now)), station Station) *Server {
	s := &Server{
		Log:         slog.Default(),
		Writers:     func() api.Writers { return api.Writers{} },
		do:          do,
		station:     station,
		samples:     samples{},
		maxHoldUp:   maxHoldUp,
		acceptLog:   rate.Sometimes{Interval: time.Minute},
		bridgeLog:   rate.Sometimes{Interval: time.Minute},
		invalidLog:  rate.Sometimes{Interval: time.Minute},
		connections: connections{timed: map[*conn]bool{}, ticking: map[*conn]bool{}, buffering: map[*conn]bool{}},
	}
	s.FitMemory(fullMemory)
	return s
}

// fullMemory is what a station needs for all of maxBodiesBytes, maxBufferedBytes, maxWaiting and mostDecoding.
const fullMemory = 1 << 30

// FitMemory shrinks the server's allowances in proportion, for a station with the given bytes of memory. It
// must be called before the server is used. There is always room for the largest request.
func (s *Server) FitMemory(bytes int) {
	part := func(full int) int { return full * min(bytes, fullMemory) / fullMemory }
	s.bodyShares.limit = max(part(maxBodiesBytes), 2*MaxBodyBytes)
	s.bodies = semaphore.NewWeighted(int64(s.bodyShares.limit))
	s.decoding = semaphore.NewWeighted(int64(max(1, min(runtime.NumCPU(), part(mostDecoding)))))
	s.waiting.limit = max(part(maxWaiting), maxWaiting/3)
	s.mostBuffered = part(maxBufferedBytes)
}

// Mount adds the server's routes.
func (s *Server) Mount(mux *access.Router) {
	mux.HandleFunc("/v1/readings", access.Send, only(http.MethodPost, s.post))
	mux.HandleFunc(batch.Path, access.Send, only(http.MethodGet, s.upgrade))
	mux.HandleFunc(batch.WritersPath, access.Send, only(http.MethodGet, s.listWriters))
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
