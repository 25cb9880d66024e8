package load

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// Outcomes counts readings by their final status. A reading that was sent twice counts once.
type Outcomes struct {
	Readings uint64 `json:"readings"` // all of the following
	Saved    uint64 `json:"saved"`
	Late     uint64 `json:"late"`
	Early    uint64 `json:"early"`
	Invalid  uint64 `json:"invalid"`
	Unknown  uint64 `json:"unknown"` // still, when the sender gave up
	Expired  uint64 `json:"expired"`
	Shed     uint64 `json:"shed"`   // the cluster had no room, or no station could be reached
	Unsent   uint64 `json:"unsent"` // the load was stopped first
}

// Merge adds other counts.
func (f *Outcomes) Merge(o Outcomes) {
	*f = Outcomes{f.Readings + o.Readings, f.Saved + o.Saved, f.Late + o.Late, f.Early + o.Early,
		f.Invalid + o.Invalid, f.Unknown + o.Unknown, f.Expired + o.Expired, f.Shed + o.Shed, f.Unsent + o.Unsent}
}

// Outcome returns the most informative of the statuses that a reading got, or false if it was never sent.
func Outcome(f acks.Set) (client.ReadingStatus, bool) {
	for _, v := range [...]client.ReadingStatus{client.Saved, client.Late, client.Invalid, client.Expired, client.Unknown, client.Early, client.Shed} {
		if f.Has(v) {
			return v, true
		}
	}
	return 0, false
}

func (f *Outcomes) add(statuses acks.Set, n uint64) {
	f.Readings += n
	if v, sent := Outcome(statuses); sent {
		*[...]*uint64{client.Saved: &f.Saved, client.Late: &f.Late, client.Early: &f.Early,
			client.Invalid: &f.Invalid, client.Unknown: &f.Unknown, client.Expired: &f.Expired, client.Shed: &f.Shed}[v] += n
	} else {
		f.Unsent += n
	}
}

// Totals is what a sender has seen so far.
type Totals struct {
	Outcomes  Outcomes
	Resent    uint64            // times that a reading was sent again
	Unsettled uint64            // copies of readings that were given up, and neither saved, late nor invalid
	Acks      latency.Histogram // from when each reading was due to be sent, until its last ack
	Lag       latency.Histogram // by how much the sender itself was behind at each tick

	Delayed  map[int]int64 // saved readings that missed their seal, by the grace_ms that bounds them
	Lateness schedule.Lateness
	// LongestHiddenMS is the longest time from the first ack of a delayed reading to the first cut-off that counts it.
	LongestHiddenMS int64

	Contradictions []acks.Contradiction
}

// Err describes the contradictions, or is nil if there are none.
func (t Totals) Err() error {
	if len(t.Contradictions) == 0 {
		return nil
	}
	return fmt.Errorf("%d readings got contradictory statuses; for one, %w", len(t.Contradictions), t.Contradictions[0])
}

// Totals may be called while a load runs. Outcomes are counted one StationSecond at a time.
func (s *Sender) Totals() Totals {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.totals
	for _, f := range s.feeds {
		if f.sender != nil {
			t.Resent += f.sender.Resent()
		}
	}
	t.Acks = maps.Clone(t.Acks)
	t.Delayed = maps.Clone(t.Delayed)
	t.Lag = maps.Clone(t.Lag)
	t.Contradictions = slices.Clone(t.Contradictions)
	return t
}

func (s *Sender) noteLag(lag time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.Lag.Add(lag, 1)
}

func (s *Sender) noteAck(r request, unknown int, late schedule.Lateness) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.Acks.Add(time.Since(r.due), len(r.indexes)-unknown)
	s.totals.Acks.AddEndless(unknown)
	s.totals.Lateness.Merge(late)
}

func (s *Sender) noteCountedFrom(arrival reading.Second) {
	hidden := s.target.City.Schedule.CountedFrom(arrival) - time.Now().UnixMilli()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.LongestHiddenMS = max(s.totals.LongestHiddenMS, hidden)
}

func (s *Sender) noteUnsettled(resent, givenUp int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.Resent += uint64(resent)
	s.totals.Unsettled += uint64(givenUp)
}

func (s *Sender) addToTotals(ss *StationSecond) {
	var counts [1 << 8]uint64
	var contradictions []acks.Contradiction
	var delayed, graceMS int64
	for i, statuses := range ss.Statuses {
		delayed += int64(min(ss.Ages[i], 1))
		counts[statuses]++
		if statuses.Contradictory() {
			contradictions = append(contradictions, acks.Contradiction{Reading: ss.Readings[i], Statuses: statuses})
		}
	}
	if sender := s.feeds[ss.Station].sender; delayed > 0 && sender != nil {
		graceMS = slices.Max(sender.Graces()).Milliseconds()
	}
	if s.done != nil {
		s.done(ss)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for statuses, n := range counts {
		if n > 0 {
			s.totals.Outcomes.add(acks.Set(statuses), n)
		}
	}
	if delayed > 0 {
		s.totals.Delayed[int(graceMS)] += delayed
	}
	s.totals.Contradictions = append(s.totals.Contradictions, contradictions...)
}
