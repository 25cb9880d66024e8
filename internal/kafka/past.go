package kafka

import (
	"context"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/track"
)

// pastBytes is about how much of a partition is read for all vehicles' headings, if that is more than its last two minutes.
const pastBytes = 64 << 20

// A start is where the live reader began in a partition, or went on after messages that were too old.
type start struct {
	offset, millis int64
	messageBytes   int64 // the usual size of a message
	reached        time.Time
}

func startAt(offset, millis int64, sample []*kgo.Record) start {
	bytes := 0
	for _, record := range sample {
		bytes += len(record.Value)
	}
	return start{offset, millis, int64(max(bytes/len(sample), 64)), time.Now()}
}

// The past is the messages before each partition's start. None is sent, but they have the headings of the vehicles that stand.
// It is safe for concurrent use.
type past struct {
	needed atomic.Bool // a reading waits for it

	mu     sync.Mutex
	unread map[*ledger]start
}

func (p *past) add(l *ledger, before start) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unread == nil {
		p.unread = map[*ledger]start{}
	}
	p.unread[l] = before
}

func (p *past) isUnread() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.unread, func(l *ledger, _ start) bool { return l.isRevoked() })
	return len(p.unread) > 0
}

// forgetBefore drops the starts that were reached before a time.
func (p *past) forgetBefore(t time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.unread, func(_ *ledger, s start) bool { return s.reached.Before(t) })
}

// readIfNeeded has read go through what is unread, if a reading waits for that.
func (p *past) readIfNeeded(read func(map[*ledger]start) (done bool)) {
	if !p.needed.Load() {
		return
	}
	p.mu.Lock()
	starts := maps.Clone(p.unread)
	p.mu.Unlock()
	if len(starts) == 0 || read(starts) {
		p.mu.Lock()
		defer p.mu.Unlock()
		maps.DeleteFunc(p.unread, func(l *ledger, before start) bool { return starts[l] == before })
		p.needed.Store(false)
	}
}

// readPast reads the past whenever it is needed, until ctx ends. It has a consumer of its own, so that it holds up no other reading.
func (s *Source) readPast(ctx context.Context, fail func(error)) {
	for load.SleepUntil(ctx, time.Now().Add(linger)) {
		s.past.readIfNeeded(func(starts map[*ledger]start) bool { return s.readBefore(ctx, starts, fail) })
		if !s.past.needed.Load() && !s.backlog.hasUnread() { // A vehicle that has been silent for so long gets no heading anyway.
			s.past.forgetBefore(time.Now().Add(-track.MaxStepMS * time.Millisecond))
		}
	}
}

// readBefore reads the messages just before some starts. It leaves a search running for the vehicles that stood all through them.
func (s *Source) readBefore(ctx context.Context, starts map[*ledger]start, fail func(error)) (done bool) {
	parts, earliest, latest := map[*ledger]part{}, int64(math.MaxInt64), int64(0)
	for l, before := range starts {
		recent, said := s.lookUp(ctx, l.topicPartition, before.millis-track.MaxStepMS, before.offset)
		if !said {
			return false
		}
		parts[l] = part{max(0, min(recent, before.offset-pastBytes/before.messageBytes)), before.offset}
		earliest, latest = min(earliest, before.millis), max(latest, before.millis)
	}
	search := s.tracks.NewSearch(latest)
	if !s.readParts(ctx, parts, fail, func(b batch) {
		b.sort()
		s.tracks.Complete(b.readings, b.run)
		search.Add(b.readings)
	}) {
		return false
	}
	since := min(latest, time.Now().UnixMilli()) - track.MaxStepMS
	search.Begin(since, min(since, earliest-track.MaxStepMS))
	s.settling.Go(func() { s.searchBefore(ctx, parts, since, search, fail) })
	return true
}

// searchBefore goes back from the parts that were read, which have all messages since a time, until the search is done.
func (s *Source) searchBefore(ctx context.Context, read map[*ledger]part, since int64, search *track.Search, fail func(error)) {
	for step := int64(track.MaxStepMS); !search.Done() && ctx.Err() == nil; {
		parts, said := s.partsBefore(ctx, read, max(0, since-step))
		if !said || !s.readParts(ctx, parts, fail, func(b batch) { search.Add(b.readings) }) {
			load.SleepUntil(ctx, time.Now().Add(lookEvery))
			continue
		}
		maps.Copy(read, parts)
		since, step = since-step, 2*step
		search.Reach(since)
	}
}

// partsBefore returns the messages since a time that lie before some parts, if the brokers say which those are.
func (s *Source) partsBefore(ctx context.Context, later map[*ledger]part, millis int64) (parts map[*ledger]part, said bool) {
	parts = map[*ledger]part{}
	for l, p := range later {
		if l.isRevoked() || p.from == 0 {
			continue
		}
		if first, said := s.lookUp(ctx, l.topicPartition, millis, p.from); !said {
			return nil, false
		} else if first < p.from {
			parts[l] = part{first, p.from}
		}
	}
	return parts, true
}

// A part of a partition is its messages from one offset to before another.
type part struct{ from, until int64 }

func (s *Source) readParts(ctx context.Context, parts map[*ledger]part, fail func(error), take func(batch)) (done bool) {
	if len(parts) == 0 {
		return true
	}
	passes, from := map[topicPartition]*pass{}, map[string]map[int32]kgo.Offset{}
	for l, p := range parts {
		// Its ledger is never committed.
		passes[l.topicPartition] = newPass([]span{{newLedger(l.topicPartition).hold(kgo.EpochOffset{Offset: p.from}), p.until}})
		seek(from, l.topicPartition, p.from)
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	r, unreported := &reader{forget: func(string) { giveUp() }}, NewTally()
	if err := s.connect(r, kgo.ConsumePartitions(from)); err != nil {
		fail(err)
		return false
	}
	defer r.consumer.Close()
	for len(passes) > 0 && ctx.Err() == nil {
		take(s.readPasses(ctx, r, passes, unreported, fail))
		for l, wanted := range parts {
			if p := passes[l.topicPartition]; p != nil && (p.next >= wanted.until || l.isRevoked()) {
				delete(passes, l.topicPartition)
				r.consumer.RemoveConsumePartitions(map[string][]int32{l.topic: {l.number}})
			}
		}
	}
	return len(passes) == 0
}
