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
	// Graces must be set before Check if the city has later graces. Answers' cut-offs are then checked too.
	Graces Graces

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
	copiesDiffer bool  // in speed, heading or class, and a sender cannot know which was saved first
	sentMS       int64 // when its first copy was sent; 0 if that was not recorded
	graceMS      int64 // the shortest in which it was called saved; 0 for the first
}

// fastest is the greatest speed that a station accepts.
const fastest client.Speed = 16380

// Ack records the status that a sender got for a reading. Record Unknown before sending it, if there is any chance that no status will
// be recorded afterwards.
func (r *Record) Ack(sent client.Reading, v client.ReadingStatus) { r.note(sent, v, 0, 0) }

// Sending is Ack with Unknown for a copy that is about to be sent. It cannot be saved in a grace that ended before atMS,
// so take off as much as faults and wrong clocks may delay a seal.
func (r *Record) Sending(sent client.Reading, atMS int64) { r.note(sent, client.Unknown, atMS, 0) }

// SavedIn is Ack with Saved for a reading whose acknowledgement names a grace.
func (r *Record) SavedIn(sent client.Reading, graceMS int64) { r.note(sent, client.Saved, 0, graceMS) }

// FirstSavedIn is SavedIn for a copy that was sent after the last grace. Its acknowledgement is no upper bound, but the grace itself.
func (r *Record) FirstSavedIn(sent client.Reading, graceMS int64) {
	r.SavedIn(sent, graceMS)
	r.mu.Lock()
	defer r.mu.Unlock()
	id := identity{sent.Vehicle, sent.Time, sent.Position}
	e := r.readings[id]
	e.sentMS = (sent.Second() + 1).Millis() + graceMS
	r.readings[id] = e
}

func (r *Record) note(sent client.Reading, v client.ReadingStatus, sentMS, graceMS int64) {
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
	if !known {
		e.sentMS, e.graceMS = sentMS, Never
	}
	if v == client.Saved {
		e.graceMS = min(e.graceMS, graceMS)
	}
	r.readings[id] = entry{sent.Speed, sent.Attributes, e.statuses.With(v), e.copiesDiffer || known && id.with(e) != sent, e.sentMS, e.graceMS}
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
			result.Add(cmp.Or(f.Take(&a), r.Graces.CheckCutoff(s.query, &a)))
			claims = append(claims, Claim{s.query, a})
		}
		result.Add(f.Finish(s.throughMS))
	}
	var contradictory []client.Reading
	sorted := batches{}
	for id, e := range r.readings {
		if e.copiesDiffer {
			e.graceMS = Never
		}
		if e.statuses.Doubtful() || e.statuses.Saved() {
			sorted.add(id.with(e), r.Graces.DueOf(1000*(secondOf(id.time)+1), e.sentMS, e.graceMS))
		}
		if e.statuses.Contradictory() {
			contradictory = append(contradictory, id.with(e))
		}
	}
	slices.SortFunc(contradictory, inOrder)
	for _, c := range contradictory {
		result.Add(Contradicted(c, r.readings[identity{c.Vehicle, c.Time, c.Position}].statuses))
	}
	result.Merge(Verify(ctx, claims, sorted.truth()))
	return result
}

// Contradicted is the violation of a reading that got contradictory statuses.
func Contradicted(r client.Reading, f acks.Set) *Violation {
	return &Violation{Kind: Contradiction, Detail: fmt.Sprintf("the reading at %d from %d, %d was called %s", r.Time, r.Position.X, r.Position.Y, f)}
}

// TruthOf is the truth of lists of different readings: those that were saved in the first grace, and those that may have been.
func TruthOf(saved, doubtful []client.Reading) Truth {
	sorted := batches{}
	for _, r := range saved {
		sorted.add(r, Due{})
	}
	for _, r := range doubtful {
		sorted.add(r, Due{LatestMS: Never})
	}
	return sorted.truth()
}

func secondOf(ms int64) int64 { return int64(math.Floor(float64(ms) / 1000)) }

// batches holds readings by second and due time.
type batches map[int64]map[Due][]client.Reading

func (b batches) add(r client.Reading, due Due) {
	second := secondOf(r.Time)
	if b[second] == nil {
		b[second] = map[Due][]client.Reading{}
	}
	b[second][due] = append(b[second][due], r)
}

func (b batches) truth() Truth {
	if len(b) == 0 {
		return Truth{}
	}
	t := Truth{
		First: math.MaxInt64, End: math.MinInt64,
		SouthWest: client.Position{X: math.MaxInt32, Y: math.MaxInt32},
		NorthEast: client.Position{X: math.MinInt32, Y: math.MinInt32},
	}
	for second, byDue := range b {
		t.First = min(t.First, second)
		t.End = max(t.End, second+1)
		for _, batch := range byDue {
			t.Rate = max(t.Rate, len(batch))
			for _, r := range batch {
				t.SouthWest = client.Position{X: min(t.SouthWest.X, r.Position.X), Y: min(t.SouthWest.Y, r.Position.Y)}
				t.NorthEast = client.Position{X: max(t.NorthEast.X, r.Position.X), Y: max(t.NorthEast.Y, r.Position.Y)}
			}
		}
	}
	t.Second = func(second int64, take func([]client.Reading, Due)) {
		for due, batch := range b[second] {
			take(batch, due)
		}
	}
	return t
}
