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
	// Times must be set before Check if the city has a late_s. Answers' cut-offs are then checked too.
	Times Times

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
	stated       Stated
	statuses     acks.Set
	copiesDiffer bool  // in speed, heading, class or tag, and a sender cannot know which was saved first
	sentMS       int64 // when its first copy was sent; 0 if that was not recorded
	ackedMS      int64 // when it was first called saved; Never if that was not recorded
	aged         bool  // an acknowledgement has stated its age
	least, most  int64 // the ages that were stated, which must agree
}

// fastest is the greatest speed that a station accepts.
const fastest client.Speed = 16380

// Ack records the status that a sender got for a reading. If that says saved, it must state the age, where the city has a late_s.
// Record Unknown before sending it, if there is any chance that no status will be recorded afterwards.
func (r *Record) Ack(sent client.Reading, v client.ReadingStatus) { r.AckAt(sent, v, Never) }

// AckAt is Ack with the time at which the status came, by a clock that is not behind the writer's.
// The reading must then count within CountedWithinMS.
func (r *Record) AckAt(sent client.Reading, v client.ReadingStatus, atMS int64) {
	r.note(sent, v.Plain(), 0, func(e *entry) {
		if age := int64(v.Age()); v.Plain() == client.Saved {
			e.aged, e.least, e.most, e.ackedMS = true, min(e.least, age), max(e.most, age), min(e.ackedMS, atMS)
		}
	})
}

// SavedBy is AckAt for a way of sending that says only that a reading is saved.
func (r *Record) SavedBy(sent client.Reading, atMS int64) {
	r.note(sent, client.Saved, 0, func(e *entry) { e.ackedMS = min(e.ackedMS, atMS) })
}

// Sending is Ack with Unknown for a copy that is about to be sent. No cut-off before atMS can count it,
// so take off as much as faults and wrong clocks may delay a seal.
func (r *Record) Sending(sent client.Reading, atMS int64) {
	r.note(sent, client.Unknown, atMS, func(*entry) {})
}

func (r *Record) note(sent client.Reading, v client.ReadingStatus, sentMS int64, change func(*entry)) {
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
		e.sentMS, e.ackedMS, e.least = sentMS, Never, Never
	}
	e.copiesDiffer = e.copiesDiffer || known && id.with(e) != sent
	e.speed, e.stated, e.statuses = sent.Speed, StatedBy(sent), e.statuses.With(v)
	change(&e)
	r.readings[id] = e
}

// countedFrom returns what the acks say of when a reading counts, given the end of its second.
func (e entry) countedFrom(t Times, endMS int64) CountedFrom {
	from := t.Between(endMS, e.sentMS, e.ackedMS)
	if e.aged {
		from = t.After(endMS, e.least)
	}
	if e.copiesDiffer {
		from.LatestMS = Never
	}
	return from
}

// checkAcks checks a reading's acks against each other, and against the clock.
func (e entry) checkAcks(t Times, r client.Reading) *Violation {
	endMS := 1000 * (secondOf(r.Time) + 1)
	wrong := func(kind Kind, format string, args ...any) *Violation {
		return &Violation{Kind: kind, Detail: fmt.Sprintf("the reading at %d from %d, %d ", r.Time, r.Position.X, r.Position.Y) + fmt.Sprintf(format, args...)}
	}
	switch hidden := t.After(endMS, e.most).LatestMS - e.ackedMS; {
	case e.statuses.Contradictory():
		return Contradicted(r, e.statuses)
	case e.aged && e.least != e.most:
		return wrong(Contradiction, "was acknowledged with the ages %d and %d", e.least, e.most)
	case 1000*e.most > t.lateMS(endMS):
		return wrong(Hidden, "was saved at the age of %d s, which is beyond late_s", e.most)
	case hidden > CountedWithinMS:
		return wrong(Hidden, "counts only from %d ms after its acknowledgement", hidden)
	}
	return nil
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
	return client.Reading{Vehicle: id.vehicle, Time: id.time, Position: id.position, Speed: e.speed, Attributes: e.stated.Attributes, Tag: e.stated.Tag}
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
			result.Add(cmp.Or(f.Take(&a), r.Times.CheckCutoff(s.query, &a)))
			claims = append(claims, Claim{s.query, a})
		}
		result.Add(f.Finish(s.throughMS))
	}
	var faulty []client.Reading
	sorted := batches{}
	for id, e := range r.readings {
		if e.statuses.Doubtful() || e.statuses.Saved() {
			sorted.add(id.with(e), e.countedFrom(r.Times, 1000*(secondOf(id.time)+1)))
		}
		if e.checkAcks(r.Times, id.with(e)) != nil {
			faulty = append(faulty, id.with(e))
		}
	}
	slices.SortFunc(faulty, inOrder)
	for _, f := range faulty {
		result.Add(r.readings[identity{f.Vehicle, f.Time, f.Position}].checkAcks(r.Times, f))
	}
	result.Merge(Verify(ctx, claims, sorted.truth()))
	return result
}

// Contradicted is the violation of a reading that got contradictory statuses.
func Contradicted(r client.Reading, f acks.Set) *Violation {
	return &Violation{Kind: Contradiction, Detail: fmt.Sprintf("the reading at %d from %d, %d was called %s", r.Time, r.Position.X, r.Position.Y, f)}
}

// TruthOf is the truth of lists of different readings: those that were punctual and saved, and those that may have been.
func TruthOf(saved, doubtful []client.Reading) Truth {
	sorted := batches{}
	for _, r := range saved {
		sorted.add(r, CountedFrom{})
	}
	for _, r := range doubtful {
		sorted.add(r, CountedFrom{LatestMS: Never})
	}
	return sorted.truth()
}

func secondOf(ms int64) int64 { return int64(math.Floor(float64(ms) / 1000)) }

// batches holds readings by second and by when they count.
type batches map[int64]map[CountedFrom][]client.Reading

func (b batches) add(r client.Reading, from CountedFrom) {
	second := secondOf(r.Time)
	if b[second] == nil {
		b[second] = map[CountedFrom][]client.Reading{}
	}
	b[second][from] = append(b[second][from], r)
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
	for second, byCutoff := range b {
		t.First = min(t.First, second)
		t.End = max(t.End, second+1)
		for _, batch := range byCutoff {
			t.Rate = max(t.Rate, len(batch))
			for _, r := range batch {
				t.SouthWest = client.Position{X: min(t.SouthWest.X, r.Position.X), Y: min(t.SouthWest.Y, r.Position.Y)}
				t.NorthEast = client.Position{X: max(t.NorthEast.X, r.Position.X), Y: max(t.NorthEast.Y, r.Position.Y)}
			}
		}
	}
	t.Second = func(second int64, take func([]client.Reading, CountedFrom)) {
		for from, batch := range b[second] {
			take(batch, from)
		}
	}
	return t
}
