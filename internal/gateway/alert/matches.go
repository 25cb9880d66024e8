package alert

import (
	"bytes"
	"encoding/json"
	"iter"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/labels"
)

// Shards is the number of records in which the states of one rule's matches are saved. It keeps each small enough for etcd.
const Shards = 16

// Matches is the state of each query that a rule's selector matches.
//
// Only the states that have an episode are saved, or have had one since the time up to which every query has been evaluated.
// A gateway that starts goes on from that time.
type Matches struct {
	rule      *Rule
	shards    [Shards]shard
	throughMS int64
	counts    map[string]int    // by the name of the state
	inherited map[string][]Note // by query
}

type shard struct {
	Progress
	matches map[string]*match
	trails  bool // the record that was last adopted has alerts of windows that are still to be evaluated
}

type match struct {
	State
	name      string // the query's
	stirredMS int64  // the end of the last window before or after which it had an episode
}

// Progress says how new the states of a shard are.
type Progress struct {
	ThroughMS int64 `json:"through_ms"`     // every window that ends by then has been evaluated
	ChangedMS int64 `json:"changed_ms"`     // the end of the newest window that raised or resolved an alert
	StirredMS int64 `json:"stirred_ms"`     // and of the newest that was part of an episode, or ended one
	Owed      int   `json:"owed,omitempty"` // in a record: how many resolutions were waiting
}

// An Event is the raising or the resolving of one query's alert. It becomes a Notification only when it is posted.
type Event struct {
	Query, Name string
	transition
}

// NewMatches goes on from the records of the shards, of which any may be nil. It also returns the events that had not been delivered.
// The records lack the queries' names and labels, so it looks those up.
func NewMatches(r *Rule, records [Shards][]byte, lookUp func(id string) (name string, _ labels.Set)) (m *Matches, unsent []Event) {
	m = &Matches{rule: r, counts: map[string]int{}, inherited: map[string][]Note{}}
	for i, record := range records {
		progress, states := decodeShard(record, true)
		progress.ThroughMS = max(progress.ThroughMS, r.CreatedMS)
		m.shards[i] = shard{Progress: progress, matches: map[string]*match{}}
		if i == 0 || progress.ThroughMS < m.throughMS {
			m.throughMS = progress.ThroughMS
		}
		for id, s := range states {
			x := &match{State: s.State, stirredMS: s.EndMS}
			x.name, x.Labels = lookUp(id)
			s.Labels = x.Labels
			if unsent = x.events(unsent, id, s.owed()); s.EndMS != 0 { // Otherwise only its debt is left.
				m.shards[i].matches[id] = x
				m.count(x, 1)
			}
		}
	}
	return m, unsent
}

func shardIndex(id string) int { return int(xxhash.Sum64String(id) % Shards) }

func (m *Matches) shardOf(id string) *shard { return &m.shards[shardIndex(id)] }

func (m *Matches) count(x *match, n int) {
	name, _ := x.Name()
	m.counts[name] += n
}

func (x *match) events(events []Event, id string, changes []transition) []Event {
	for _, t := range changes {
		events = append(events, Event{Query: id, Name: x.name, transition: t})
	}
	return events
}

// matchOf adds the match if it is new.
func (m *Matches) matchOf(id string) *match {
	s := m.shardOf(id)
	x := s.matches[id]
	if x == nil {
		x = &match{State: State{EndMS: s.ThroughMS}}
		s.matches[id] = x
		m.count(x, 1)
	}
	return x
}

// DueMS is as in Pace.
func (m *Matches) DueMS(id string) (int64, bool) {
	if x := m.shardOf(id).matches[id]; x != nil {
		return x.DueMS, true
	}
	return 0, false
}

// Step evaluates an answer, and appends what that raises and resolves to events.
func (m *Matches) Step(events []Event, q *gateway.Query, a *api.Answer, flow answer.Flow) []Event {
	s, x := m.shardOf(q.ID), m.matchOf(q.ID)
	from, to := x.State, m.rule.Judge(x.State, q, a, flow)
	was, _ := from.Name()
	if is, _ := to.Name(); is != was {
		m.counts[was]--
		m.counts[is]++
	}
	x.State, x.name = to, q.Name
	if events = m.settleNotes(events, q.ID, x, a); !from.hasEpisode() && !to.hasEpisode() {
		return events
	}
	x.stirredMS, s.StirredMS = to.EndMS, max(s.StirredMS, to.EndMS)
	had := len(events)
	if events = x.events(events, q.ID, transitions(from, to)); len(events) > had {
		s.ChangedMS = max(s.ChangedMS, to.EndMS)
	}
	return events
}

// Drop forgets a query that no longer matches, and appends the resolutions of its alerts to events.
func (m *Matches) Drop(events []Event, id string, nowMS int64) []Event {
	s := m.shardOf(id)
	x := s.matches[id]
	for _, e := range x.events(nil, id, transitions(x.State, State{EndMS: nowMS, reason: notWatched})) {
		s.ChangedMS = max(s.ChangedMS, nowMS)
		events = append(events, e)
	}
	m.count(x, -1)
	delete(s.matches, id)
	return m.settleNotes(events, id, x, nil)
}

// Forget takes back a false alarm.
func (m *Matches) Forget(a Alarm) {
	if x := m.shardOf(a.Of).matches[a.Of]; x != nil {
		x.State = x.Without(a)
	}
}

// Advance says that every window which ends by some time has been evaluated.
func (m *Matches) Advance(throughMS int64) { m.throughMS = max(m.throughMS, throughMS) }

// ThroughMS is the time after which windows are still to be evaluated.
func (m *Matches) ThroughMS() int64 { return m.throughMS }

// Counts returns how many queries are in each state.
func (m *Matches) Counts() api.Matches {
	c := m.counts
	return api.Matches{Firing: c[api.Firing], Pending: c[api.Pending], NoData: c[api.NoData], Normal: c[api.Normal], NoTraffic: c[api.NoTraffic], NoVerdict: c[api.NoVerdict]}
}

// All yields each query's id and state, in no order.
func (m *Matches) All() iter.Seq2[string, *State] {
	return func(yield func(string, *State) bool) {
		for i := range m.shards {
			for id, x := range m.shards[i].matches {
				if !yield(id, &x.State) {
					return
				}
			}
		}
	}
}

// Firing returns an event for each alert that is raised.
func (m *Matches) Firing() (events []Event) {
	for id, s := range m.All() {
		if s.hasEpisode() {
			events = m.shardOf(id).matches[id].events(events, id, transitions(State{}, *s))
		}
	}
	return events
}

func countEnded(debts map[string]Debt) (n int) {
	for _, d := range debts {
		n += len(d.Ended)
	}
	return n
}

// Supersedes reports whether a shard's saved record should be replaced. Every gateway sees the same changes, and the first saves them.
func (m *Matches) Supersedes(i int, record []byte, debts func(shard int) map[string]Debt) bool {
	s := &m.shards[i]
	saved, _ := decodeShard(record, false)
	unsettled := s.ChangedMS > saved.ThroughMS && m.throughMS >= s.ChangedMS // it was saved while the windows of that time were still coming
	paid := saved.Owed > 0 && s.ChangedMS >= saved.ChangedMS && countEnded(debts(i)) < saved.Owed
	return m.throughMS >= saved.ThroughMS && (s.ChangedMS > saved.ChangedMS || unsettled || paid || s.StirredMS-saved.StirredMS >= saveEveryMS)
}

// Record copies a shard's states, and its queries' debts. The function that it returns encodes them, on any goroutine.
func (m *Matches) Record(i int, debts map[string]Debt) (encode func() []byte) {
	s, states := &m.shards[i], map[string]Saved{}
	for id, d := range debts {
		states[id] = Saved{Debt: d}
	}
	for id, x := range s.matches {
		if x.hasEpisode() || x.stirredMS > m.throughMS {
			states[id] = Saved{x.State, debts[id]}
		}
	}
	head, _ := json.Marshal(Progress{m.throughMS, s.ChangedMS, s.StirredMS, countEnded(debts)})
	return func() []byte {
		text, _ := json.Marshal(states)
		return compressor().EncodeAll(text, append(head, '\n'))
	}
}

var (
	compressor   = sync.OnceValue(func() *zstd.Encoder { e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)); return e })
	decompressor = sync.OnceValue(func() *zstd.Decoder { d, _ := zstd.NewReader(nil); return d })
)

// decodeShard reads a line of JSON, and then the compressed states. An absent record has neither.
func decodeShard(record []byte, withStates bool) (p Progress, states map[string]Saved) {
	head, rest, _ := bytes.Cut(record, []byte("\n"))
	if json.Unmarshal(head, &p) == nil && withStates {
		text, _ := decompressor().DecodeAll(rest, nil)
		_ = json.Unmarshal(text, &states)
	}
	return p, states
}
