package ruler

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// selectorShards is the number of records in which a rule with a selector is saved. It keeps each small enough for etcd.
const selectorShards = 16

// A rule is an alert rule with the states of its matches. A rule for one query has one match.
type rule struct {
	alert.Rule
	ruler    *Ruler
	text     []byte // as it is saved
	key      string // tells the rule from any other rule with its id
	selector labels.Selector
	memory   int

	shards   []*shard
	counts   map[string]int             // of the matches, by the name of their state
	networks map[string]*watchedNetwork // by query
	usual    map[int64]*usualHour       // by its start
	outages  outages

	selected  map[string]selection // by query
	queries   int                  // that its subscriber follows
	overLimit bool
	room      int    // for matches, while it is over the limit
	standIn   string // the query that lacks data for all that the rule has no room for
	sending

	subscriber *gateway.Subscriber
	held       *heldRead
	readable   bool
	isLarge    bool  // its last turn ended with a large table
	backlogMS  int64 // when the window was due that it judged last, if more wait
	checkDue   bool  // its queries are looked up once it has read their last answers
	through    mark  // every window up to it has been judged
	swept      int64 // the revision of the queries that the matches are known to agree with
	retiredMS  int64 // when it was deleted or replaced, or 0
	removing   bool  // a write that removes its records is in flight
}

// A shard is the part of a rule that is saved in one record.
type shard struct {
	rule    *rule
	index   int
	matches map[string]*match
	from    mark // the windows up to it were judged before the shard was loaded
	outbox
	saving
}

// A match is a query or a segment that a rule watches.
type match struct {
	alert.State
	alert.Subject       // which stays the same while its speed alert fires, since Alertmanager goes by it
	raisedSeq     int64 // of that alert's entry in the outbox; 0 if it was loaded
	stirredMS     int64 // the end of the last window before or after which it had an episode
	outage        *outage
	gone          bool // the query has left
	table         int  // of a segment: the number, as in watchedNetwork.tables, of the last table that had it
}

// A mark is a gateway.Position: the windows that end by After, of the queries up to Key.
type mark struct {
	After reading.Second `json:"after"`
	Key   uint64         `json:"key,omitempty"`
}

func compareMarks(a, b mark) int {
	return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.Key, b.Key))
}

func earliest(marks ...mark) mark { return slices.MinFunc(marks, compareMarks) }
func latest(marks ...mark) mark   { return slices.MaxFunc(marks, compareMarks) }

// of returns the time, in Unix milliseconds, up to which the mark covers a query's windows. It is 0 for a query that is newer than the
// mark.
func (m mark) of(q *gateway.Query) int64 {
	if m.Key != 0 && q.Key > m.Key {
		return 0
	}
	return m.After.Millis()
}

const keyLength = 16

func keyOf(text []byte) string { return fmt.Sprintf("%x", sha256.Sum256(text))[:keyLength] }

func (r *Ruler) newRule(text []byte) (w *rule, err error) {
	w = &rule{ruler: r, text: text, key: keyOf(text), counts: map[string]int{}, networks: map[string]*watchedNetwork{}, usual: map[int64]*usualHour{}, selected: map[string]selection{}, swept: -1}
	if err = json.Unmarshal(text, &w.Rule); err != nil {
		return nil, err
	}
	w.memory, w.through = MemoryOf(&w.Rule.Rule), mark{After: reading.SecondOf(w.CreatedMS)}
	w.shards = make([]*shard, 1)
	if w.WatchesMany() && !w.Bottleneck {
		w.shards = make([]*shard, selectorShards)
	}
	w.selector, err = labels.ParseSavedSelector(w.Selector)
	for i := range w.shards {
		w.shards[i] = &shard{rule: w, index: i, matches: map[string]*match{}, from: w.through}
	}
	if w.Query != "" {
		w.matchOf(w.Query)
	}
	w.startSending()
	return w, err
}

func (w *rule) shardOf(key string) *shard {
	return w.shards[xxhash.Sum64String(key)%uint64(len(w.shards))]
}

func (w *rule) shardOfBytes(key []byte) *shard {
	return w.shards[xxhash.Sum64(key)%uint64(len(w.shards))]
}

// matchOf finds a match by the Key of its subject, and adds it if it is new.
func (w *rule) matchOf(key string) (*shard, *match) {
	s := w.shardOf(key)
	x := s.matches[key]
	if x == nil {
		x = &match{State: w.Start(), Subject: alert.SubjectOfKey(key), gone: true}
		s.matches[key] = x
	}
	if x.gone {
		x.gone = false
		w.count(x, 1)
	}
	return s, x
}

func (w *rule) count(x *match, n int) {
	name, _ := x.State.Name()
	w.counts[name] += n
}

// setState keeps the counts right, and raises nothing.
func (w *rule) setState(x *match, to alert.State) {
	was, _ := x.State.Name()
	if is, _ := to.Name(); is != was {
		w.counts[was]--
		w.counts[is]++
	}
	x.State = to
}

// sorted returns the shard's matches of which something is true, in order of id.
func (s *shard) sorted(which func(*match) bool) (found []*match) {
	for x := range maps.Values(s.matches) {
		if which(x) {
			found = append(found, x)
		}
	}
	slices.SortFunc(found, func(a, b *match) int {
		return cmp.Or(cmp.Compare(a.Query, b.Query), cmp.Compare(a.Segment, b.Segment))
	})
	return found
}

// judgedMS returns the time up to which a match's windows have been judged, by this owner or an earlier one.
func (s *shard) judgedMS(q *gateway.Query, x *match) int64 {
	return max(s.from.of(q), x.EndMS, s.rule.ruler.unmarkedUntilMS)
}

// judge takes one answer or gap.
func (w *rule) judge(now node.Now, e *gateway.Event, a *api.Answer) {
	q := e.Query
	s, x := w.matchOf(q.ID)
	endMS, judgedMS := a.EndMS+q.Delay.Millis(), s.judgedMS(q, x)
	if endMS <= s.from.of(q) {
		return
	}
	if (e.Gap == gateway.Expired || e.Gap == gateway.Changed) && endMS > judgedMS { // These two raise no alert for missing data.
		s.miss(now, alert.Missed{FromMS: max(a.FirstEndMS+q.Delay.Millis(), judgedMS), UntilMS: endMS, Windows: true})
	}
	w.move(now, s, x, w.against(e).Judge(x.State, e.Place(), a, e.Answer.Flow), alert.SubjectOf(e.Place()))
}

// move takes a match to its next state, and queues what that raises and resolves.
func (w *rule) move(now node.Now, s *shard, x *match, to alert.State, subject alert.Subject) {
	from := x.State
	w.setState(x, to)
	if !from.HasEpisode() && !to.HasEpisode() {
		x.Subject = subject
		return
	}
	x.stirredMS = max(x.stirredMS, to.EndMS)
	if from.EndsHiding(&to) && x.outage == nil {
		s.miss(now, alert.Missed{FromMS: from.Data.SinceMS, UntilMS: from.EndMS, Windows: true})
	}
	same := from.Speed == to.Speed
	if from.Speed.Firing && !same {
		s.enqueue(now, from.Raising(alert.SpeedAlert, x.Subject).ResolvedBy(&to))
	}
	if !from.Speed.Firing || !same {
		x.Subject = subject
	}
	if to.Speed.Firing && !same {
		x.raisedSeq = s.enqueue(now, to.Raising(alert.SpeedAlert, x.Subject)).Seq
	}
	if !same || from.Data != to.Data || from.Queue != to.Queue || to.Holds() {
		s.saveSoon(now)
	}
	w.trackOutage(now, x)
}

// drop resolves the alerts of a query that the rule no longer watches.
func (w *rule) drop(now node.Now, s *shard, x *match) {
	judgedMS := x.EndMS
	w.move(now, s, x, x.Unwatched(w.ruler.seen.millis), x.Subject)
	w.count(x, -1)
	x.EndMS, x.stirredMS, x.gone = judgedMS, min(x.stirredMS, judgedMS), true
}

// retire ends a rule that has been deleted or replaced. It stays until its outboxes are empty.
func (r *Ruler) retire(now node.Now, w *rule) {
	r.unsubscribe(w)
	w.held = nil
	if w.retiredMS == 0 {
		w.retiredMS = max(r.seen.millis, w.CreatedMS, 1)
		w.progressChanged++
	}
	for _, s := range w.shards {
		for _, x := range s.sorted(func(x *match) bool { return !x.gone && x.HasEpisode() }) {
			w.drop(now, s, x)
		}
		s.matches = map[string]*match{}
	}
	clear(w.counts)
	clear(w.networks)
	clear(w.selected)
	w.endEmptyOutages(now)
}

// A deleted rule's webhook is tried for keepRetired. The cluster may have been down for that time, so each owner tries for a while.
const keepRetired, ownerTries = 24 * time.Hour, 5 * time.Minute

func (r *Ruler) giveUpIfOld(now node.Now, w *rule) {
	old := r.seen.millis-w.retiredMS >= keepRetired.Milliseconds() && now.Mono-max(r.loadedAt, r.awakeSince) >= ownerTries
	if !old || r.term == 0 || w.failure == "" || w.busy() || !w.owes() {
		return
	}
	r.Log.Error("giving up on the alerts of a rule that was deleted a day ago, since its webhook does not take them", "rule", w.ID)
	for _, s := range w.shards {
		s.discard(now)
	}
}

// uncommitted is a raisedSeq that no record has yet.
const uncommitted = math.MaxInt64
