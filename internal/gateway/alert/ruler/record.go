package ruler

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// A commit of several records may be cut short, so each is true by itself. They are compressed JSON:
//
//	alerts/KEY/N     a shardRecord, written when an alert of the shard fires or ends, and now and then during a hold time
//	alerts/KEY/sent  a progress, written after each post
//	alerts/judged    a checkpoint, written every few seconds
const (
	recordPrefix  = "alerts/"
	checkpointKey = recordPrefix + "judged"
	progressName  = "sent"
)

// A shardRecord has the states that a new owner cannot do without, and the outbox that goes with them.
type shardRecord struct {
	Rule    json.RawMessage `json:"rule"` // so that a deleted rule's alerts can be delivered
	Through mark            `json:"through"`
	Matches []savedMatch    `json:"matches,omitempty"` // the matches that have an episode, or have had one since Through
	Outages outages         `json:"outages,omitzero"`
	LastSeq int64           `json:"last_seq,omitempty"`
	Pages   []pageRun       `json:"pages,omitempty"`
	Entries []*entry        `json:"entries,omitempty"` // the outbox's entries that come after the pages
	Missed  alert.Missed    `json:"missed,omitzero"`
}

type savedMatch struct {
	alert.Subject
	State *alert.State `json:"state"`
}

// progress is how far a rule's outboxes have been delivered.
type progress struct {
	Sent      []int64 `json:"sent"` // for each shard, the Seq of the last entry
	Failure   string  `json:"failure,omitempty"`
	RetiredMS int64   `json:"retired_ms,omitempty"`
}

// A checkpoint says, by the rules' keys, up to where the records have all that the windows have led to.
type checkpoint struct {
	Term    int64           `json:"term"`
	Number  int             `json:"number"` // within the term, so that other gateways see that there is an owner
	Through map[string]mark `json:"through"`
}

func (w *rule) progressKey() string { return recordPrefix + w.key + "/" + progressName }
func (s *shard) key() string        { return fmt.Sprint(recordPrefix, s.rule.key, "/", s.index) }

var (
	compressor   = sync.OnceValue(func() *zstd.Encoder { e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)); return e })
	decompressor = sync.OnceValue(func() *zstd.Decoder { d, _ := zstd.NewReader(nil); return d })
)

func encode(record any) []byte {
	text, _ := json.Marshal(record) // Records hold no value that JSON lacks.
	return compressor().EncodeAll(text, nil)
}

func decode(packed []byte, record any) error {
	text, err := decompressor().DecodeAll(packed, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, record)
}

func (s *shard) encode() []byte {
	w := s.rule
	record := shardRecord{Rule: w.text, Through: latest(w.through, s.from), LastSeq: s.lastSeq, Pages: s.pages, Entries: s.tail, Missed: s.missed}
	for _, x := range s.sorted(func(x *match) bool { return x.HasEpisode() || x.stirredMS > record.Through.After.Millis() }) {
		saved := savedMatch{x.Subject, &x.State}
		if !x.Speed.Firing {
			saved.Subject = alert.Subject{Query: x.Query, Segment: x.Segment}
		}
		record.Matches = append(record.Matches, saved)
	}
	if s.index == 0 {
		record.Outages = w.outages
	}
	return encode(record)
}

// load starts afresh from the records, when the gateway starts or its term changes.
func (r *Ruler) load(now node.Now, records map[string][]byte) {
	earlier := r.byKey
	for _, w := range r.rules {
		r.unsubscribe(w)
	}
	r.rules, r.byKey, r.byID = nil, map[string]*rule{}, map[string][]*rule{}
	r.turns.small, r.turns.large, r.turns.lastOf = nil, nil, map[string]int{}
	r.committer, r.pager = committer{checkpointAt: now.Mono}, pager{shared: pageStore{Store: r.Store, writes: pageAccess{fails: r.Store == nil}}, own: pageStore{Store: r.Shelf}}
	r.asked = &questions{byWindow: map[window]*question{}, countedAt: now.Mono}
	var judged checkpoint
	r.decodeRecord(checkpointKey, records[checkpointKey], &judged)
	keys := slices.Sorted(maps.Keys(records))
	for _, key := range keys {
		if strings.HasPrefix(key, control.RulePrefix) {
			r.applyRule(now, key, records[key])
		}
	}
	for _, key := range keys { // A rule's shards come before its progress.
		r.applyState(key, records[key], true)
	}
	r.upgrade(now, records)
	r.unmarked = judged.Term == 0 && r.seen.upgraded
	for _, w := range slices.Clone(r.rules) {
		w.resume(judged.Through[w.key], earlier[w.key])
		if w.retiredMS != 0 {
			r.retire(now, w)
		}
	}
	r.loadedAt, r.nextTick = now.Mono, now.Mono
	if r.term != 0 {
		r.Log.Info("owning the alerts", "term", r.term, "rules", len(r.rules))
	}
}

// resume readies a rule that has been loaded. Until its next windows, it shows the quiet states that this gateway had before.
func (w *rule) resume(judged mark, earlier *rule) {
	var from []mark
	if earlier != nil {
		w.usual = earlier.usual
	}
	for _, s := range w.shards {
		s.from = latest(s.from, judged)
		from = append(from, s.from)
		for _, x := range s.sorted(func(x *match) bool { return x.Data.Firing }) {
			w.join(x)
		}
		if earlier == nil || w.retiredMS != 0 || w.Bottleneck {
			continue
		}
		for query, old := range earlier.shards[s.index].matches {
			if x := s.matches[query]; !old.gone && !old.HasEpisode() && (x == nil || x.State == w.Start()) {
				_, x = w.matchOf(query)
				w.setState(x, w.Start().ShownAs(&old.State))
			}
		}
	}
	w.through = earliest(from...)
}

func (r *Ruler) decodeRecord(key string, packed []byte, record any) bool {
	if len(packed) == 0 {
		return false
	}
	err := decode(packed, record)
	if err != nil {
		r.Log.Error("cannot read a record of alerts", "key", key, "error", err)
	}
	return err == nil
}

// applyRecords follows the records that have changed. The owner has written all but the rules itself.
func (r *Ruler) applyRecords(now node.Now, records map[string][]byte) {
	for _, key := range slices.Sorted(maps.Keys(records)) {
		switch {
		case strings.HasPrefix(key, control.RulePrefix):
			r.applyRule(now, key, records[key])
		case key == checkpointKey:
			r.checkpointAt = now.Mono
		case r.term == 0:
			r.applyState(key, records[key], false)
		default:
			r.noteLeftovers(key, records[key])
		}
	}
}

// applyRule starts, replaces or retires a rule.
func (r *Ruler) applyRule(now node.Now, key string, text []byte) {
	old := r.standing(strings.TrimPrefix(key, control.RulePrefix))
	if old != nil && string(old.text) == string(text) {
		return
	}
	if old != nil {
		r.retire(now, old)
		r.removeIfUnsaved(old)
	}
	if w := r.ruleOf(text); w != nil {
		w.retiredMS = 0
		r.markReadable(w)
	}
}

// ruleOf returns the rule that has a text, or nil. A rule that is new to the ruler counts as retired.
func (r *Ruler) ruleOf(text []byte) *rule {
	if w := r.byKey[keyOf(text)]; w != nil || len(text) == 0 {
		return w
	}
	w, err := r.newRule(text)
	if err != nil {
		r.Log.Error("cannot read an alert rule", "error", err)
		return nil
	}
	w.retiredMS = max(r.seen.millis, w.CreatedMS, 1)
	r.add(w)
	return w
}

// removeIfUnsaved has a gateway that is not the owner forget a retired rule, unless the owner has yet to finish with it.
func (r *Ruler) removeIfUnsaved(w *rule) {
	if r.term == 0 && w.retiredMS != 0 && !slices.ContainsFunc(w.shards, func(s *shard) bool { return s.stored }) {
		r.remove(w)
	}
}

// applyState takes a shard's record or a rule's progress.
func (r *Ruler) applyState(key string, packed []byte, loading bool) {
	path, ours := strings.CutPrefix(key, recordPrefix)
	ruleKey, name, ofRule := strings.Cut(path, "/")
	if !ours || !ofRule {
		return
	}
	w := r.byKey[ruleKey]
	if name == progressName {
		var p progress
		r.decodeRecord(key, packed, &p)
		if w != nil {
			w.applyProgress(&p)
		} else if r.term != 0 {
			r.obsolete = append(r.obsolete, obsoleteRecords{keys: []string{key}})
		}
		return
	}
	var record shardRecord
	stored := r.decodeRecord(key, packed, &record)
	if w == nil {
		w = r.ruleOf(record.Rule)
	}
	index, _ := strconv.Atoi(name)
	if w == nil || index >= len(w.shards) {
		return
	}
	s := w.shards[index]
	s.stored = stored
	if loading {
		s.load(&record)
	} else if w.retiredMS == 0 {
		s.follow(&record)
	}
	if index == 0 {
		w.outages = record.Outages
	}
	r.removeIfUnsaved(w)
}

func (s *shard) load(record *shardRecord) {
	s.from = latest(s.from, record.Through)
	for _, saved := range record.Matches {
		s.loadMatch(saved)
	}
	if s.rule.ruler.term != 0 {
		s.outbox = outbox{lastSeq: record.LastSeq, savedSeq: record.LastSeq, pages: record.Pages, tail: record.Entries, missed: record.Missed}
	}
}

func (s *shard) loadMatch(saved savedMatch) *match {
	_, x := s.rule.matchOf(saved.Key())
	s.rule.setState(x, *saved.State)
	x.Subject, x.stirredMS, x.raisedSeq = saved.Subject, x.EndMS, 0
	return x
}

// follow has a gateway that is not the owner agree with a record on which speed alerts fire.
func (s *shard) follow(record *shardRecord) {
	committed := map[*match]bool{}
	for _, saved := range record.Matches {
		if !saved.State.Speed.Firing {
			continue
		}
		x := s.matches[saved.Key()]
		if x == nil || x.Speed != saved.State.Speed {
			x = s.loadMatch(saved)
			s.rule.swept = -1
		}
		x.Subject, x.raisedSeq, committed[x] = saved.Subject, 0, true
	}
	for _, x := range s.matches {
		if x.Speed.Firing && !committed[x] && (x.raisedSeq == 0 || x.Speed.SinceMS <= record.Through.After.Millis()) {
			s.rule.setState(x, alert.State{CreatedMS: x.CreatedMS, EndMS: x.EndMS})
		}
	}
}
