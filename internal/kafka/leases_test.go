package kafka

import (
	"context"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// threePartitions are brokers whose last partition has no leader.
type threePartitions struct{}

func (threePartitions) Request(_ context.Context, request kmsg.Request) (kmsg.Response, error) {
	ends, ok := request.(*kmsg.ListOffsetsRequest)
	if !ok {
		topic := kmsg.MetadataResponseTopic{Topic: new("readings"), Partitions: []kmsg.MetadataResponseTopicPartition{{Partition: 0}, {Partition: 1}, {Partition: 2}}}
		return &kmsg.MetadataResponse{Topics: []kmsg.MetadataResponseTopic{topic}}, nil
	}
	topic := kmsg.ListOffsetsResponseTopic{Topic: "readings"}
	for _, p := range ends.Topics[0].Partitions {
		end := kmsg.ListOffsetsResponseTopicPartition{Partition: p.Partition}
		if p.Partition == 2 {
			end.ErrorCode = kerr.LeaderNotAvailable.Code
		}
		topic.Partitions = append(topic.Partitions, end)
	}
	return &kmsg.ListOffsetsResponse{Topics: []kmsg.ListOffsetsResponseTopic{topic}}, nil
}

func TestASourceRenewsOnlyThePartitionsThatItReadsInFull(t *testing.T) {
	s := &Source{Topics: []string{"readings"}}
	s.assigned.set(map[string][]int32{"readings": {1, 2}}, true)
	if got := s.renewals(t.Context(), threePartitions{}); len(got) != 1 || !slices.Equal(got[0].Parts, []int{1}) || got[0].Of != 3 || got[0].Check() != nil {
		t.Errorf("it renews %+v", got)
	}
	s.live.unsure.Add(1)
	if got := s.renewals(t.Context(), threePartitions{}); len(got) > 0 {
		t.Errorf("while a reading waits for its heading, it renews %+v", got)
	}
}
