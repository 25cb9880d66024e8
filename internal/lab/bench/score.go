package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/reading"
)

// mostNotes bounds the notes of one part.
const mostNotes = 10

// A trackedQuery is one that a part registers and subscribes to. Its score's lock guards what changes.
type trackedQuery struct {
	lifetime
	score                *score
	times                audit.Times
	*audit.StreamChecker // nil until the query is acknowledged

	askedAt  time.Time
	near     bool          // it touches a surging cell
	whole    bool          // it covers the whole city
	answered chan struct{} // closed at its first complete answer
	finished chan struct{} // closed when its last window has come

	counting   bool  // it has had a complete answer
	scoredToMS int64 // the windows up to here are in the score, or are not due
	closed     bool
}

// waitMS is by how much the query's windows are due later than others'.
func (f *trackedQuery) waitMS() int64 {
	if f.Asked.GraceMS == 0 {
		return 0
	}
	return int64(f.Asked.GraceMS) - f.times.GraceMS
}

// A score turns answers into a subscribers' record. Every window that is due enters it exactly
// once: with its latency if it came complete, and otherwise as a wait that never ended.
type score struct {
	profile Profile
	drawn   float64 // the chance that an answer is checked exactly

	mu      sync.Mutex
	startMS int64 // far off until the start is known
	seen    Answers
	notes   []string
}

func newScore(p Profile) *score {
	s := &score{profile: p, drawn: 1, startMS: math.MaxInt64 / 2, seen: newAnswers(p.Seconds)}
	if p.Checks > 0 {
		s.drawn = float64(p.Checks) / float64(p.standing()*p.Seconds)
	}
	return s
}

func (s *score) begin(start reading.Second, queries []*trackedQuery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startMS = start.Millis()
	for _, f := range queries {
		if f.score == s && f.StreamChecker != nil {
			s.finishIfDone(f)
		}
	}
}

func (s *score) admit(f *trackedQuery, q *audit.Query, askedAt, ackedAt time.Time, near bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.StreamChecker = q.CheckStream(0)
	f.askedAt = askedAt
	f.near = near
	s.seen.Audit.Add(q.CheckFirstEnd(askedAt.UnixMilli(), ackedAt.UnixMilli()))
	s.finishIfDone(f)
}

func (s *score) lastEndMS(f *trackedQuery) int64 { return s.startMS + int64(f.goes)*1000 - f.waitMS() }

func (s *score) finishIfDone(f *trackedQuery) {
	if f.NextEndMS > s.lastEndMS(f) && !isClosed(f.finished) {
		close(f.finished)
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// take scores an answer that the subscriber held at the given time.
func (s *score) take(f *trackedQuery, a *api.Answer, at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f == nil {
		s.seen.Audit.Add(&audit.Violation{Kind: audit.Malformed, Query: a.Query, EndMS: a.EndMS, Detail: "was not subscribed to"})
		return
	}
	if f.closed {
		return
	}
	s.seen.Audit.Add(cmp.Or(f.Take(a), f.times.CheckCutoff(f.Query, a)))
	defer s.finishIfDone(f)
	if a.Status == api.Incomplete || a.Status == api.Gap {
		if missed := s.miss(f, a.EndMS); a.Status == api.Gap {
			s.seen.Gaps += missed
		} else {
			s.seen.Incomplete += missed
		}
		return
	}
	s.miss(f, a.EndMS-1)
	if !f.counting {
		f.counting = true
		close(f.answered)
		s.firstAnswer(f, func(h latency.Histogram) { h.Add(at.Sub(f.askedAt), 1) })
	}
	if a.EndMS > max(s.startMS, f.scoredToMS) && a.EndMS <= s.lastEndMS(f) {
		f.scoredToMS = a.EndMS
		s.window(f, a.EndMS, func(h latency.Histogram) { h.Add(at.Sub(time.UnixMilli(a.EndMS+int64(f.Asked.GraceMS))), 1) })
	}
	if s.draws(f, a) {
		a.Query = ""
		a.Area = api.Area{}
		s.seen.Samples = append(s.seen.Samples, Sample{f.number, *a})
	}
}

// miss scores as never answered the windows up to a time that are not yet scored, and returns how many were due.
func (s *score) miss(f *trackedQuery, throughMS int64) (missed int) {
	if !f.isNew || f.counting {
		next := (max(s.startMS, f.scoredToMS)/f.RefreshMS() + 1) * f.RefreshMS()
		for end := next; end <= min(throughMS, s.lastEndMS(f)); end += f.RefreshMS() {
			s.window(f, end, func(h latency.Histogram) { h.AddEndless(1) })
			missed++
		}
	}
	f.scoredToMS = max(f.scoredToMS, throughMS)
	return missed
}

// window adds to each histogram in which a window belongs.
func (s *score) window(f *trackedQuery, endMS int64, add func(latency.Histogram)) {
	if f.isRoad {
		add(s.seen.Roads)
		return
	} else if f.waitMS() > 0 {
		add(s.seen.Waiting)
		return
	}
	add(s.seen.Latency)
	add(s.seen.BySecond[(endMS-s.startMS-1)/1000])
	if !f.near {
		add(s.seen.Far)
	}
	if f.whole {
		add(s.seen.Whole)
	}
}

// firstAnswer adds to each histogram in which the wait for a query's first answer belongs.
func (s *score) firstAnswer(f *trackedQuery, add func(latency.Histogram)) {
	if f.isNew && f.isRoad {
		add(s.seen.FirstOfRoads)
	} else if f.isNew && f.waitMS() == 0 {
		add(s.seen.First)
		if f.Asked.RefreshS == 1 && f.Asked.WindowS <= 60 {
			add(s.seen.FirstOfEverySecond)
		}
	}
}

// draws decides by the seed whether an answer is to be checked exactly.
func (s *score) draws(f *trackedQuery, a *api.Answer) bool {
	if s.profile.Used && a.StartMS < s.startMS {
		return false
	}
	drawn := s.drawn
	if f.isRoad {
		drawn *= float64(f.Asked.RefreshS)
	} else if s.profile.Country { // as many again as of the roads
		drawn *= float64(s.profile.standing()) / float64(s.profile.Queries)
	}
	if drawn >= 1 {
		return true
	}
	batch := rand.NewPCG(s.profile.Seed, uint64(f.number)<<32|uint64(uint32(a.EndMS-s.startMS)))
	batch.Uint64()
	return a.EndMS > s.startMS && rand.New(batch).Float64() < drawn
}

// close ends the wait for a query's windows.
func (s *score) close(f *trackedQuery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.closed = true
	s.seen.Audit.Add(f.Finish(s.lastEndMS(f)))
	s.miss(f, s.lastEndMS(f))
	if !f.counting && f.FirstEndMS <= s.lastEndMS(f) {
		s.firstAnswer(f, func(h latency.Histogram) { h.AddEndless(1) })
	}
}

// failedToAdd scores a new query that could not be registered or subscribed to.
func (s *score) failedToAdd(why error) {
	s.note("%v", why)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen.First.AddEndless(1)
}

func (s *score) note(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.notes) < mostNotes {
		s.notes = append(s.notes, fmt.Sprintf(format, args...))
	}
}
