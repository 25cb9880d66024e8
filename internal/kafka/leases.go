package kafka

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/lease"
)

// Each topic has a lease, whose parts are its partitions. A source renews those that it has been given and keeps up with, and whose brokers answer.
// So the lease holds while every partition has a reader, in any group, and lapses if a broker is down.

// lookTimeout leaves time for another look before a lease lapses.
const lookTimeout = time.Second

// keepLeases renews the source's leases until ctx ends.
func (s *Source) keepLeases(ctx context.Context, brokers kmsg.Requestor) {
	for next := time.Now(); load.SleepUntil(ctx, next); {
		next = time.Now().Add(lease.RenewEvery)
		for _, r := range s.renewals(ctx, brokers) {
			s.Stations.Leases.Renew(ctx, r)
		}
	}
}

func (s *Source) renewals(ctx context.Context, brokers kmsg.Requestor) (all []lease.Renewal) {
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
	ends, sizes := kmsg.NewPtrListOffsetsRequest(), map[string]int{}
	for _, t := range topics.Topics {
		asked := kmsg.ListOffsetsRequestTopic{Topic: *t.Topic}
		for _, p := range t.Partitions {
			if end := kmsg.NewListOffsetsRequestTopicPartition(); s.assigned.has(topicPartition{*t.Topic, p.Partition}) {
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
			if p.ErrorCode == 0 && s.assigned.keepsUp(topicPartition{t.Topic, p.Partition}, p.Offset) {
				r.Parts = append(r.Parts, int(p.Partition))
			}
		}
		slices.Sort(r.Parts)
		if len(r.Parts) > 0 {
			all = append(all, r)
		}
	}
	return all
}
