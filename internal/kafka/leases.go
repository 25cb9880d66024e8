package kafka

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/lease"
)

// Each topic has a lease, whose parts are its partitions. A source renews those that it has been given and whose brokers answer.
// So the lease holds while every partition has a reader, in any group, and lapses if a broker is down.

// lookTimeout leaves time for another look before a lease lapses.
const lookTimeout = time.Second

// assignment is the partitions that the group has given to a source. It is safe for concurrent use.
type assignment struct {
	mu  sync.Mutex
	has map[topicPartition]bool
}

func (a *assignment) set(partitions map[string][]int32, has bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.has == nil {
		a.has = map[topicPartition]bool{}
	}
	for topic, numbers := range partitions {
		for _, number := range numbers {
			a.has[topicPartition{topic, number}] = has
		}
	}
}

func (a *assignment) get() map[topicPartition]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.has)
}

// keepLeases renews them until ctx ends.
func (s *Source) keepLeases(ctx context.Context, brokers kmsg.Requestor) {
	for next := time.Now(); load.SleepUntil(ctx, next); {
		next = time.Now().Add(lease.RenewEvery)
		for _, r := range s.renewals(ctx, brokers) {
			s.Stations.Leases.Renew(ctx, r)
		}
	}
}

func (s *Source) renewals(ctx context.Context, brokers kmsg.Requestor) (all []lease.Renewal) {
	if s.live.unsure.Load() > 0 { // Answers lack the standing vehicles, or their headings, so a queue may look like an empty road.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	topics, err := s.askAboutTopics(ctx, brokers)
	if err != nil {
		return nil
	}
	var cluster string
	if topics.ClusterID != nil {
		cluster = *topics.ClusterID
	}
	assigned, ends, sizes := s.assigned.get(), kmsg.NewPtrListOffsetsRequest(), map[string]int{}
	for _, t := range topics.Topics {
		asked := kmsg.ListOffsetsRequestTopic{Topic: *t.Topic}
		for _, p := range t.Partitions {
			if end := kmsg.NewListOffsetsRequestTopicPartition(); assigned[topicPartition{*t.Topic, p.Partition}] {
				end.Partition, end.Timestamp = p.Partition, -1
				asked.Partitions = append(asked.Partitions, end)
			}
		}
		ends.Topics, sizes[*t.Topic] = append(ends.Topics, asked), len(t.Partitions)
	}
	reply, _ := ends.RequestWith(ctx, brokers) // After an error it still has what the other brokers said.
	if reply == nil {
		return nil
	}
	for _, t := range reply.Topics {
		r := lease.Renewal{Source: lease.Name("kafka-"+t.Topic, cluster), Of: sizes[t.Topic]}
		for _, p := range t.Partitions {
			if p.ErrorCode == 0 {
				r.Parts = append(r.Parts, int(p.Partition))
			}
		}
		if slices.Sort(r.Parts); len(r.Parts) > 0 {
			all = append(all, r)
		}
	}
	return all
}
