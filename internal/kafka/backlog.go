package kafka

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/load"
)

const (
	// maxReplaying is how many readings of the backlog may be unsettled before no more of it is read.
	maxReplaying = 1 << 18
	// replayPoll is the longest that the backlog's reader takes to notice new work.
	replayPoll = 250 * time.Millisecond
)

// An offsetRange is a partition's messages from a held offset up to, but not including, until.
type offsetRange struct {
	from  *hold
	until int64
}

// A backlog is the ranges that have to be read again, or for the first time. They stay at the broker meanwhile. It is safe for concurrent use.
type backlog struct {
	mu     sync.Mutex
	ranges map[*ledger][]offsetRange // in order, and apart
}

// add puts some ranges in the backlog, which takes over their holds.
func (b *backlog) add(ranges ...offsetRange) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ranges == nil {
		b.ranges = map[*ledger][]offsetRange{}
	}
	for _, s := range ranges {
		b.ranges[s.from.ledger] = joined(append(b.ranges[s.from.ledger], s))
	}
}

// joined sorts ranges, and joins ranges that touch.
func joined(ranges []offsetRange) []offsetRange {
	slices.SortFunc(ranges, func(a, b offsetRange) int { return cmp.Compare(a.from.Offset, b.from.Offset) })
	out := ranges[:1]
	for _, s := range ranges[1:] {
		if last := &out[len(out)-1]; s.from.Offset <= last.until {
			last.until = max(last.until, s.until)
			s.from.release()
		} else {
			out = append(out, s)
		}
	}
	return out
}

// take removes and returns all the ranges.
func (b *backlog) take() (byPartition [][]offsetRange) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer clear(b.ranges)
	return slices.Collect(maps.Values(b.ranges))
}

// A pass reads through some ranges of one partition, and then on until the transactions that began in them have ended.
type pass struct {
	cursor
	ranges []offsetRange // their holds are released, since the cursor's own does not pass them until they are read
	queue  queue
}

func newPass(ranges []offsetRange) *pass {
	first := ranges[0].from
	p := &pass{cursor: cursor{ledger: first.ledger, next: first.Offset, at: first.ledger.hold(first.EpochOffset)}}
	p.extend(ranges)
	return p
}

// extend adds further ranges to be read, and reports whether the pass has to go back for
// them. It never skips forward, so it misses no marker of an open transaction.
func (p *pass) extend(ranges []offsetRange) (back bool) {
	first := ranges[0].from
	for _, s := range p.ranges {
		if s.until > p.next {
			ranges = append(ranges, offsetRange{p.ledger.hold(kgo.EpochOffset{Epoch: -1, Offset: max(s.from.Offset, p.next)}), s.until})
		}
	}
	back = first.Offset < p.next
	if back {
		p.next, p.at, p.caughtUp, p.queue = first.Offset, lower(p.at, p.ledger.hold(first.EpochOffset)), false, queue{}
	}
	p.ranges = joined(ranges)
	for _, s := range p.ranges {
		s.from.release()
	}
	return back
}

// wants reports whether a message is in one of the ranges. Offsets must come in order.
func (p *pass) wants(offset int64) bool {
	for len(p.ranges) > 1 && offset >= p.ranges[0].until {
		p.ranges = p.ranges[1:]
	}
	return p.ranges[0].from.Offset <= offset && offset < p.ranges[0].until
}

func (p *pass) until() int64 { return p.ranges[len(p.ranges)-1].until }

func (p *pass) hasReadAll() bool { return p.next >= p.until() }

func (p *pass) isDone() bool { return p.hasReadAll() && len(p.open) == 0 || p.ledger.isRevoked() }

// A task says which ranges a replayer reads. Each task has its own replayer, so that none holds up another.
type task int

const (
	readsBacklog task = iota
	readsStalled
	readsSkipped
)

// A replayer reads a backlog, with a consumer that is in no group.
type replayer struct {
	*Source
	reader
	task    task
	backlog *backlog
	passes  map[topicPartition]*pass

	readTo map[*ledger]int64 // the offsets up to which its Filler has followed the vehicles
	readAt time.Time         // of its last turn
}

func (s *Source) newReplayer(task task) (*replayer, error) {
	backlogs := []*backlog{readsBacklog: &s.backlog, readsStalled: &s.stalled.backlog, readsSkipped: new(backlog)}
	r := &replayer{Source: s, task: task, backlog: backlogs[task], passes: map[topicPartition]*pass{}, readTo: map[*ledger]int64{}}
	r.forget = r.restart
	return r, s.connect(&r.reader)
}

// replay sends the backlog until ctx ends, as fast as the stations take it.
func (r *replayer) replay(ctx context.Context, sending context.Context, fail func(error)) {
	for ctx.Err() == nil {
		if !r.assign() {
			r.follow(ctx, fail)
		}
		if len(r.passes) == 0 || !r.hasRoom(time.Now()) {
			load.SleepUntil(ctx, time.Now().Add(linger))
			continue
		}
		b := r.readPasses(ctx, &r.reader, r.passes, r.Tally, fail)
		for _, p := range r.passes {
			r.backlog.add(p.takeReread()...)
			r.readTo[p.ledger] = min(p.next, p.until())
		}
		r.readAt = time.Now()
		r.fillHeadings(&r.reader, b)
		own := part{readings: r.ownShare(b, time.Now())}
		own.setAside(r.Stations.oldestUseful())
		r.Tally.add(TooOld, int64(len(own.unsent)))
		b.readings = own.readings
		r.settle(sending, &r.reader, b, r.Stations.Schedule().Longest(), fail)
	}
}

// readPasses gives the passes a turn, and decodes what they want.
func (s *Source) readPasses(ctx context.Context, r *reader, passes map[topicPartition]*pass, tally *Tally, fail func(error)) batch {
	s.fetchForTurn(ctx, r, passes, fail)
	return r.decode(takeTurn(passes), func(p kgo.FetchTopicPartition) func() part {
		pass := passes[topicPartition{p.Topic, p.Partition}]
		pass.passCompacted(p.FetchPartition)
		return func() part {
			readings, read := pass.take(p.Records, pass.wants, s.Decode, tally)
			pass.caughtUp = pass.next+endSlack >= p.HighWatermark
			return part{readings: readings, read: read}
		}
	})
}

// assign ends the passes that are done, and gives the new ranges to passes. It reports whether those go on from what was read last.
func (r *replayer) assign() (goesOn bool) {
	ended, begun := map[string][]int32{}, map[string]map[int32]kgo.Offset{}
	for of, p := range r.passes {
		if p.isDone() {
			p.at.release()
			delete(r.passes, of)
			ended[of.topic] = append(ended[of.topic], of.number)
		}
	}
	goesOn = true
	wasIdle := len(r.passes) == 0
	if r.task == readsSkipped {
		r.takeSkipped(time.Now())
	}
	for _, ranges := range r.backlog.take() {
		l := ranges[0].from.ledger
		of := l.topicPartition
		p := r.passes[of]
		if l.isRevoked() {
			continue
		}
		// Every piece of a skipped range goes back, so looking back for each partition's would take longer than reading them.
		if readTo, known := r.readTo[l]; wasIdle || r.task != readsSkipped {
			goesOn = goesOn && known && ranges[0].from.Offset >= readTo && !(wasIdle && time.Since(r.readAt) > settleWithin)
		}
		if p == nil || p.ledger != l {
			r.passes[of] = newPass(ranges)
		} else if !p.extend(ranges) {
			continue
		}
		if p != nil {
			ended[of.topic] = append(ended[of.topic], of.number)
		}
		seek(begun, of, r.passes[of].next)
	}
	r.consumer.RemoveConsumePartitions(ended)
	r.consumer.AddConsumePartitions(begun)
	return goesOn
}

// takeSkipped gives up the skipped ranges in which nothing can be saved any more. It then queues the next piece of a skipped range for each
// partition that has no pass, or whose pass only waits for a transaction to end.
func (r *replayer) takeSkipped(now time.Time) {
	r.Tally.add(TooOld, r.skipped.giveUp(now.Add(-r.Stations.Schedule().Longest()-settleWithin)))
	r.backlog.add(r.skipped.takePieces(func(of topicPartition) bool {
		p := r.passes[of]
		return p == nil || p.hasReadAll() && p.caughtUp
	})...)
}

func seek(in map[string]map[int32]kgo.Offset, of topicPartition, offset int64) {
	if in[of.topic] == nil {
		in[of.topic] = map[int32]kgo.Offset{}
	}
	in[of.topic][of.number] = kgo.NewOffset().At(offset)
}

// restart returns what is left of a topic's passes to the backlog. Either they are of a topic that is gone, and the live reader
// revokes them, or they are of its successor, which this consumer had not yet heard of.
func (r *replayer) restart(topic string) {
	for of, p := range r.passes {
		if of.topic == topic {
			r.backlog.add(p.jumpTo(max(p.next, p.until())))
			p.at.release()
			delete(r.passes, of)
		}
	}
}
