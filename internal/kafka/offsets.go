package kafka

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const commitEvery = 500 * time.Millisecond

// offsets holds, for some partitions of some topics, the offset of the next message.
type offsets map[string]map[int32]kgo.EpochOffset

func (o offsets) set(of topicPartition, next kgo.EpochOffset) {
	if o[of.topic] == nil {
		o[of.topic] = map[int32]kgo.EpochOffset{}
	}
	o[of.topic][of.number] = next
}

// A ledger says how far a partition is settled. Whoever has unfinished work in it has a hold at the offset where that
// begins, and takes any new hold before it releases the old one. Only the lowest hold is ever committed.
type ledger struct {
	topicPartition

	mu      sync.Mutex
	holds   map[*hold]bool
	revoked bool // the partition is no longer this source's
	commits []commit
}

func newLedger(partition topicPartition) *ledger {
	return &ledger{topicPartition: partition, holds: map[*hold]bool{}}
}

// A commit says that a producer's messages from one offset to before another are committed, so they need not wait for their marker again.
type commit struct{ producer, from, until int64 }

func (l *ledger) noteCommitted(c commit) {
	settled, _ := l.settledUpTo()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commits = append(slices.DeleteFunc(l.commits, func(c commit) bool { return c.until <= settled.Offset }), c)
}

func (l *ledger) isCommitted(record *kgo.Record) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.commits, func(c commit) bool {
		return c.producer == record.ProducerID && c.from <= record.Offset && record.Offset < c.until
	})
}

// A hold keeps a partition's committed offset from passing it.
type hold struct {
	kgo.EpochOffset
	ledger *ledger
}

func (l *ledger) hold(at kgo.EpochOffset) *hold {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := &hold{at, l}
	l.holds[h] = true
	return h
}

// release does nothing for a nil hold.
func (h *hold) release() {
	if h != nil {
		h.ledger.mu.Lock()
		defer h.ledger.mu.Unlock()
		delete(h.ledger.holds, h)
	}
}

// lower returns the lower of two holds, and releases the other.
func lower(a, b *hold) *hold {
	if b.Offset < a.Offset {
		a, b = b, a
	}
	b.release()
	return a
}

// settledUpTo returns the lowest hold, if there is any.
func (l *ledger) settledUpTo() (kgo.EpochOffset, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lowest := kgo.EpochOffset{Offset: math.MaxInt64}
	for h := range l.holds {
		if h.Offset < lowest.Offset {
			lowest = h.EpochOffset
		}
	}
	return lowest, len(l.holds) > 0
}

func (l *ledger) isRevoked() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.revoked
}

// ledgers has a ledger for each partition that the source reads. It is safe for concurrent use.
type ledgers struct {
	mu  sync.Mutex
	all map[topicPartition]*ledger
}

func (ls *ledgers) of(partition topicPartition) *ledger {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.all == nil {
		ls.all = map[topicPartition]*ledger{}
	}
	if ls.all[partition] == nil {
		ls.all[partition] = newLedger(partition)
	}
	return ls.all[partition]
}

func (ls *ledgers) list() []*ledger {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return slices.Collect(maps.Values(ls.all))
}

// revoke gives up some partitions. Whoever reads them next begins at their committed offsets, so their backlogs are dropped.
func (ls *ledgers) revoke(which func(topicPartition) bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for partition, l := range ls.all {
		if which(partition) {
			l.mu.Lock()
			l.revoked = true
			l.mu.Unlock()
			delete(ls.all, partition)
		}
	}
}

// settledSince returns the offsets to commit: each partition's lowest hold, where that differs from what was last committed.
func (ls *ledgers) settledSince(committed offsets) offsets {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	settled := offsets{}
	for partition, l := range ls.all {
		if next, ok := l.settledUpTo(); ok && next != committed[partition.topic][partition.number] {
			settled.set(partition, next)
		}
	}
	return settled
}

// commit commits what is settled, from time to time and once more when done is closed.
// A commit that fails, or that comes after a partition has moved to another source, only causes repeats.
func (s *Source) commit(running context.Context, done <-chan struct{}) {
	committed := offsets{}
	tick := time.NewTicker(commitEvery)
	defer tick.Stop()
	for last := false; !last && running.Err() == nil; {
		select {
		case <-tick.C:
		case <-done:
			last = true
		}
		ctx, cancel := context.WithTimeout(running, brokerTimeout)
		settled := s.ledgers.settledSince(committed)
		s.live.consumer.CommitOffsetsSync(ctx, settled, func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, reply *kmsg.OffsetCommitResponse, err error) {
			if err == nil {
				committed.noteAccepted(settled, reply)
			} else if running.Err() == nil {
				s.warnings.Log(kgo.LogLevelWarn, "cannot commit offsets", "error", err)
			}
		})
		cancel()
	}
}

func (o offsets) noteAccepted(asked offsets, reply *kmsg.OffsetCommitResponse) {
	for _, topic := range reply.Topics {
		for _, p := range topic.Partitions {
			if p.ErrorCode == 0 {
				o.set(topicPartition{topic.Topic, p.Partition}, asked[topic.Topic][p.Partition])
			}
		}
	}
}
