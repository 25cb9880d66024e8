package ruler

import (
	"errors"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// The owner has one write in flight, and repeats it until the leader answers. So a try that arrives late finds that its
// records have changed since, and the leader refuses it.

const (
	// The coordinators keep every version of a record for a while, and send each to all mergers and gateways. So
	// however many alerts there are, the owner writes at most once in writeEvery, and about bytesPerSecond.
	writeEvery     = 20 * time.Millisecond
	bytesPerSecond = 1 << 20
	recordOverhead = 1 << 10
	bytesPerWrite  = 256 << 10

	// A new owner judges the windows after the checkpoint again, and gateways keep five minutes of them.
	// A hold time keeps the checkpoint back until its state is saved.
	checkpointEvery = 5 * time.Second
	longestUnsaved  = 30 * time.Second

	afterRefusal = 2 * time.Second
	// confirmedFor is how long the leader's word that the term goes on is good for a post.
	confirmedFor = time.Second

	never = time.Duration(1 << 62)
)

// A committer is the state of the owner's writes.
type committer struct {
	write      *write
	unanswered time.Duration // for how long the ruler has run since the leader last answered a write that waited
	unsaved    []*shard      // in the order in which they became so
	obsolete   []obsoleteRecords

	nextWrite, nextShards, nextCheckpoint time.Duration

	nextProgress    int // the rules take turns
	checkpoints     int
	checkpointAt    time.Duration // when the view last had a new one
	confirmedUntil  time.Duration
	mustConfirm     bool
	toldOfNoLeader  bool
	noLeaderSinceMS int64
}

// saving is how far a shard's record trails its memory.
type saving struct {
	version, savedVersion int64
	stored                bool // there is a record

	waits   bool          // it is in committer.unsaved
	due     time.Duration // when it is to be written
	safe    mark          // the record has all that the windows up to it have led to
	refusal string        // why the leader did not take its last write
}

// obsoleteRecords are removed once some shards have been saved.
type obsoleteRecords struct {
	keys  []string
	after map[*shard]int64 // the versions
}

// A write is a request, and what it was made of.
type write struct {
	control.DutyWrite
	bytes   int
	paused  bool // the process was paused since the request was first sent, so the reply may be old
	shards  []*shard
	safe    []mark // of each shard
	removes []*rule
	done    []func()
}

func (w *write) put(key string, value []byte) {
	w.Records = append(w.Records, control.Record{Key: key, Value: value})
	w.bytes += len(value) + recordOverhead
}

// saveWithin notes that a shard has changed and is to be written within d, and returns its new version. Only the owner saves anything.
func (s *shard) saveWithin(now node.Now, d time.Duration) int64 {
	if s.rule.ruler.term != 0 {
		s.version++
		s.await(now.Mono+d, s.rule.through)
	}
	return s.version
}

// saveSoon is saveWithin for a change that a new owner could make again from the answers. Its deadline counts from the window that was
// judged, and not from now. Otherwise a series of short-lived owners could each put off the same change, until its window is no longer
// kept.
func (s *shard) saveSoon(now node.Now) int64 {
	seen := &s.rule.ruler.seen
	behind := time.Duration(max(seen.millis-s.rule.through.After.Millis(), 0)) * time.Millisecond
	return s.saveWithin(now, max(min(longestUnsaved, seen.retention/5)-behind, 0))
}

func (s *shard) await(due time.Duration, safe mark) {
	if r := s.rule.ruler; !s.waits {
		s.waits, s.due, s.safe, r.unsaved = true, due, safe, append(r.unsaved, s)
	}
	s.safe = earliest(s.safe, safe)
	if s.refusal == "" {
		s.due = min(s.due, due)
	}
}

func (c *committer) forgetConfirmation() {
	c.confirmedUntil = 0
	if c.write != nil {
		c.write.paused = true
	}
}

// confirmed reports whether the leader has just said that this gateway's term goes on. If not, the next write asks. Posts wait for that, so
// that a gateway which has lost the duty does not repeat an old notification after the new owner's later one.
func (r *Ruler) confirmed(now node.Now) bool {
	r.mustConfirm = now.Mono >= r.confirmedUntil
	return !r.mustConfirm
}

// commit starts the next write, if there is need and room for one. It returns when to try again.
func (r *Ruler) commit(now node.Now) (wake time.Duration) {
	if r.term == 0 || r.write != nil {
		return never
	}
	if now.Mono < r.nextWrite {
		return r.nextWrite
	}
	w := &write{DutyWrite: control.DutyWrite{Duty: view.AlertDuty, Term: r.term}}
	if !r.addRefusedShard(now, w) {
		r.addCheckpoint(now, w)
		r.addProgress(w)
		r.addObsolete(w)
		r.addShards(now, w)
	}
	if len(w.Records) == 0 && !r.mustConfirm {
		if now.Mono < r.nextShards {
			return r.nextShards
		}
		return never
	}
	r.write, r.mustConfirm, r.nextWrite = w, false, now.Mono+writeEvery
	r.call(w)
	return never
}

func (r *Ruler) call(w *write) {
	r.env.Call(&control.Request{DutyWrite: &w.DutyWrite}, func(now node.Now, err error) {
		r.noteTime(now)
		switch {
		case r.write != w:
		case errors.Is(err, control.ErrUnavailable):
			r.call(w)
		case errors.Is(err, control.ErrConflict):
			r.ended = w.Term
			r.CatchUp(now)
		default:
			r.finish(now, w, err)
		}
	})
}

func (r *Ruler) finish(now node.Now, w *write, refusal error) {
	r.write, r.unanswered, r.toldOfNoLeader = nil, 0, false
	if !w.paused {
		r.confirmedUntil = now.Mono + confirmedFor
	}
	for _, rule := range w.removes {
		rule.removing = false
	}
	if refusal == nil {
		for _, done := range w.done {
			done()
		}
		return
	}
	r.Log.Warn("the coordinators do not take the alerts' records", "error", refusal)
	if len(w.shards) == 0 {
		r.nextWrite = now.Mono + afterRefusal
	}
	for i, s := range w.shards {
		s.await(0, w.safe[i])
		s.refusal, s.due = refusal.Error(), now.Mono+afterRefusal
	}
}

func (r *Ruler) addCheckpoint(now node.Now, w *write) {
	if now.Mono < r.nextCheckpoint || len(r.rules) == 0 && r.checkpoints > 0 {
		return
	}
	r.nextCheckpoint = now.Mono + checkpointEvery
	r.checkpoints++
	c := checkpoint{Term: r.term, Number: r.checkpoints, Through: map[string]mark{}}
	for _, rule := range r.rules {
		c.Through[rule.key] = rule.through
	}
	for _, s := range r.unsaved {
		c.Through[s.rule.key] = earliest(c.Through[s.rule.key], s.safe)
	}
	w.put(checkpointKey, encode(c))
}

// addProgress adds to a write the progress of the rules that have posted since it was saved. It also removes the retired rules that owe
// nothing.
func (r *Ruler) addProgress(w *write) {
	for i := 0; i < len(r.rules) && w.bytes < bytesPerWrite/2; i++ {
		r.nextProgress = (r.nextProgress + 1) % len(r.rules)
		rule := r.rules[r.nextProgress]
		switch changed := rule.progressChanged; {
		case changed > rule.progressSaved:
			w.put(rule.progressKey(), encode(progress{rule.sent, rule.failure, rule.retiredMS}))
			w.done = append(w.done, func() { rule.progressSaved = changed })
		case rule.retiredMS != 0 && !rule.owes() && !rule.busy():
			r.addRemoval(w, rule)
		}
	}
}

// addRemoval removes a rule's records. The progress is last in the order of keys, so if the commit is cut short, nothing is posted again.
func (r *Ruler) addRemoval(w *write, rule *rule) {
	for _, s := range rule.shards {
		w.put(s.key(), nil)
	}
	w.put(rule.progressKey(), nil)
	r.unsaved = slices.DeleteFunc(r.unsaved, func(s *shard) bool { return s.rule == rule })
	for _, s := range rule.shards {
		s.waits = false
	}
	rule.removing, w.removes = true, append(w.removes, rule)
	w.done = append(w.done, func() {
		if rule.retiredMS == 0 || rule.owes() { // It has been made again.
			return
		}
		for _, s := range rule.shards {
			s.savedVersion = s.version
			r.removeDeliveredPages(s)
		}
		r.remove(rule)
	})
}

func (r *Ruler) addObsolete(w *write) {
	for i := range r.obsolete {
		o := &r.obsolete[i]
		for s, version := range o.after {
			if s.savedVersion >= version {
				delete(o.after, s)
			}
		}
		if len(o.after) > 0 || len(o.keys) == 0 {
			continue
		}
		some := o.keys[:min(len(o.keys), bytesPerWrite/recordOverhead/2)]
		for _, key := range some {
			w.put(key, nil)
		}
		w.done = append(w.done, func() {
			r.obsolete[i].keys = r.obsolete[i].keys[len(some):]
			r.obsolete = slices.DeleteFunc(r.obsolete, func(o obsoleteRecords) bool { return len(o.keys) == 0 })
		})
		return
	}
}

// addRefusedShard retries a refused shard in a write of its own, so that a shard which is too large holds up no other.
func (r *Ruler) addRefusedShard(now node.Now, w *write) bool {
	i := slices.IndexFunc(r.unsaved, func(s *shard) bool { return s.refusal != "" && s.due <= now.Mono })
	if i < 0 || now.Mono < r.nextShards {
		return false
	}
	r.addShard(now, w, r.unsaved[i])
	r.unsaved = slices.Delete(r.unsaved, i, i+1)
	return true
}

func (r *Ruler) addShards(now node.Now, w *write) {
	if now.Mono < r.nextShards {
		return
	}
	r.unsaved = slices.DeleteFunc(r.unsaved, func(s *shard) bool {
		if s.due > now.Mono || w.bytes >= bytesPerWrite {
			return false
		}
		r.addShard(now, w, s)
		return true
	})
}

func (r *Ruler) addShard(now node.Now, w *write, s *shard) {
	before, version, lastSeq := w.bytes, s.version, s.lastSeq
	w.put(s.key(), s.encode())
	r.nextShards = max(r.nextShards, now.Mono) + time.Duration(w.bytes-before)*time.Second/bytesPerSecond
	s.waits, w.shards = false, append(w.shards, s)
	w.safe = append(w.safe, s.safe)
	w.done = append(w.done, func() {
		s.stored, s.savedVersion, s.savedSeq, s.refusal = true, version, lastSeq, ""
		r.removeDeliveredPages(s)
	})
}
