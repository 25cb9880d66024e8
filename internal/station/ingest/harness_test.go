package ingest

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// A fakeStation gives each reading the status that its vehicle's number names, and saves all others.
type fakeStation struct {
	noTime atomic.Bool // to decode JSON

	*Server
	mux     *access.Router
	invalid atomic.Int64

	mu          sync.Mutex
	holding     bool
	held        []func()
	offered     []reading.Reading
	offeredAt   node.Now
	progress    []func(int) // of the batches that are held
	shed        int
	refused     int
	refusedLike []reading.Reading
	liveFrom    int64
	times       schedule.Schedule
}

func newStation() *fakeStation { return newStationWith(access.NewKeyring("")) }

func newStationWith(keyring *access.Keyring) *fakeStation {
	s := &fakeStation{mux: access.NewRouter(keyring)}
	s.Server = New(s.do, s)
	s.maxHoldUp = time.Hour // so that the order of acks does not depend on how fast a test runs
	s.Mount(s.mux)
	return s
}

func (s *fakeStation) do(f func(node.Now)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(node.Now{})
}

func (s *fakeStation) listen(t testing.TB) string {
	server := mockserver.Start(s.mux)
	t.Cleanup(server.Close)
	return server.URL
}

func statusOf(r reading.Reading) reading.Status {
	if r.Vehicle <= uint64(reading.Shed) || r.Vehicle == uint64(reading.SavedAfter(17)) {
		return reading.Status(r.Vehicle)
	}
	return reading.Saved
}

func (s *fakeStation) Shed(_ node.Now, readings []reading.Reading) []reading.Status {
	s.shed += len(readings)
	return slices.Repeat([]reading.Status{reading.Shed}, len(readings))
}

func (s *fakeStation) Invalid(readings int) { s.invalid.Add(int64(readings)) }

func (s *fakeStation) MayDecode(int) bool { return !s.noTime.Load() }

func (s *fakeStation) Decoded(int) {}

func (s *fakeStation) Refused(_ node.Now, readings int, like []reading.Reading) {
	s.refused, s.refusedLike = s.refused+readings, append(s.refusedLike, like...)
}

func (s *fakeStation) LiveFrom(node.Now) int64 { return s.liveFrom }

func (s *fakeStation) Schedule() schedule.Schedule { return s.times }

func (s *fakeStation) OfferWithProgress(now node.Now, readings []reading.Reading, progress func(int), done func([]reading.Status)) {
	s.offeredAt = now
	s.offered = append(s.offered, readings...)
	statuses := make([]reading.Status, len(readings))
	for i, r := range readings {
		statuses[i] = statusOf(r)
	}
	complete := func() { done(statuses) }
	if s.holding {
		s.held = append(s.held, complete)
		s.progress = append(s.progress, progress)
	} else {
		complete()
	}
}

func (s *fakeStation) hold() { s.do(func(node.Now) { s.holding = true }) }

// release completes what is held, the newest first, and holds no more.
func (s *fakeStation) release() {
	s.do(func(node.Now) {
		for i := len(s.held) - 1; i >= 0; i-- {
			s.held[i]()
		}
		s.holding, s.held, s.progress = false, nil, nil
	})
}

// await returns once a condition on the logic holds.
func (s *fakeStation) await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		s.mu.Lock()
		ok := holds()
		s.mu.Unlock()
		if ok {
			return
		}
	}
	t.Fatalf("timed out waiting until %s", what)
}

// awaitConns is await for a condition on the connections.
func (s *fakeStation) awaitConns(t testing.TB, what string, holds func() bool) {
	t.Helper()
	s.await(t, what, func() bool {
		s.serving.Lock()
		defer s.serving.Unlock()
		return holds()
	})
}

func (s *fakeStation) awaitOffered(t testing.TB, n int) {
	t.Helper()
	s.await(t, "the readings were offered", func() bool { return len(s.offered) >= n })
}
