package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load/acks"
)

// A Record is a whole run written down: every ack that senders got, and every answer
// that subscribers got. The zero Record is empty. It is safe for concurrent use.
type Record struct {
	mu       sync.Mutex
	readings map[identity]entry
	streams  []*Stream
}

// An identity is what makes two readings the same.
type identity struct {
	vehicle  uint64
	time     int64
	position client.Position
}

type entry struct {
	speed        client.Speed
	attributes   client.Attributes
	statuses     acks.Set
	copiesDiffer bool // in speed, heading or class, and a sender cannot know which was saved first
}

// fastest is the greatest speed that a station accepts.
const fastest client.Speed = 16380

// Ack records the status that a sender got for a reading. Record Unknown before sending it, if there is any chance that no status will
// be recorded afterwards.
func (r *Record) Ack(sent client.Reading, v client.ReadingStatus) {
	if v == client.Invalid && sent.Speed > fastest {
		return // that says nothing about a copy with a better speed
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.readings == nil {
		r.readings = map[identity]entry{}
	}
	id := identity{sent.Vehicle, sent.Time, sent.Position}
	e, known := r.readings[id]
	r.readings[id] = entry{sent.Speed, sent.Attributes, e.statuses.With(v), e.copiesDiffer || known && id.with(e) != sent}
}

// Unsettled returns, in order of time, the readings that must be resent before every answer can be checked exactly.
func (r *Record) Unsettled() []client.Reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	var readings []client.Reading
	for id, e := range r.readings {
		if e.statuses.Doubtful() {
			readings = append(readings, id.with(e))
		}
	}
	slices.SortFunc(readings, inOrder)
	return readings
}

func (id identity) with(e entry) client.Reading {
	return client.Reading{Vehicle: id.vehicle, Time: id.time, Position: id.position, Speed: e.speed, Attributes: e.attributes}
}

func inOrder(a, b client.Reading) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Vehicle, b.Vehicle),
		cmp.Compare(a.Position.X, b.Position.X), cmp.Compare(a.Position.Y, b.Position.Y))
}

// A Stream is the answers that one subscriber got for one query.
type Stream struct {
	record    *Record
	query     *Query
	afterMS   int64
	throughMS int64
	answers   []api.Answer
}

// Subscribe starts the record of a subscriber that must get the query's windows that end after afterMS.
func (r *Record) Subscribe(q *Query, afterMS int64) *Stream {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &Stream{record: r, query: q, afterMS: afterMS}
	r.streams = append(r.streams, s)
	return s
}

// Got notes the subscriber's next answer.
func (s *Stream) Got(a api.Answer) {
	s.record.mu.Lock()
	defer s.record.mu.Unlock()
	s.answers = append(s.answers, a)
}

// Due records that every window that ends at or before throughMS must have arrived by now.
func (s *Stream) Due(throughMS int64) {
	s.record.mu.Lock()
	defer s.record.mu.Unlock()
	s.throughMS = throughMS
}

// Check makes every check on every ack and answer.
func (r *Record) Check(ctx context.Context) Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	var result Result
	var claims []Claim
	for _, s := range r.streams {
		f := s.query.CheckStream(s.afterMS)
		for _, a := range s.answers {
			result.Add(f.Take(&a))
			claims = append(claims, Claim{s.query, a})
		}
		result.Add(f.Finish(s.throughMS))
	}
	var certain, doubtful, contradictory []client.Reading
	for id, e := range r.readings {
		switch {
		case e.statuses.Doubtful(), e.statuses.Saved() && e.copiesDiffer:
			doubtful = append(doubtful, id.with(e))
		case e.statuses.Saved():
			certain = append(certain, id.with(e))
		}
		if e.statuses.Contradictory() {
			contradictory = append(contradictory, id.with(e))
		}
	}
	slices.SortFunc(contradictory, inOrder)
	for _, c := range contradictory {
		result.Add(Contradicted(c, r.readings[identity{c.Vehicle, c.Time, c.Position}].statuses))
	}
	result.Merge(Verify(ctx, claims, TruthOf(certain, doubtful)))
	return result
}

// Contradicted is the violation of a reading that got contradictory statuses.
func Contradicted(r client.Reading, f acks.Set) *Violation {
	return &Violation{Kind: Contradiction, Detail: fmt.Sprintf("the reading at %d from %d, %d was called %s", r.Time, r.Position.X, r.Position.Y, f)}
}

// TruthOf is the truth of lists of different readings: those that were saved, and those that may have been.
func TruthOf(saved, doubtful []client.Reading) Truth {
	if len(saved)+len(doubtful) == 0 {
		return Truth{}
	}
	t := Truth{
		First: math.MaxInt64, End: math.MinInt64,
		SouthWest: client.Position{X: math.MaxInt32, Y: math.MaxInt32},
		NorthEast: client.Position{X: math.MinInt32, Y: math.MinInt32},
	}
	batches := map[int64][2][]client.Reading{}
	for kind, readings := range [][]client.Reading{saved, doubtful} {
		for _, r := range readings {
			second := int64(math.Floor(float64(r.Time) / 1000))
			batch := batches[second]
			batch[kind] = append(batch[kind], r)
			batches[second] = batch
			t.First = min(t.First, second)
			t.End = max(t.End, second+1)
			t.Rate = max(t.Rate, len(batch[kind]))
			t.SouthWest = client.Position{X: min(t.SouthWest.X, r.Position.X), Y: min(t.SouthWest.Y, r.Position.Y)}
			t.NorthEast = client.Position{X: max(t.NorthEast.X, r.Position.X), Y: max(t.NorthEast.Y, r.Position.Y)}
		}
	}
	t.Second = func(second int64, take func([]client.Reading, bool)) {
		for kind, batch := range batches[second] {
			if len(batch) > 0 {
				take(batch, kind == 1)
			}
		}
	}
	return t
}
