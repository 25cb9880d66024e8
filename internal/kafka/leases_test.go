package kafka

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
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

// growingPartition is a broker with one partition.
type growingPartition struct{ end int64 }

func (b *growingPartition) Request(_ context.Context, request kmsg.Request) (kmsg.Response, error) {
	if _, ok := request.(*kmsg.ListOffsetsRequest); ok {
		topic := kmsg.ListOffsetsResponseTopic{Topic: "readings", Partitions: []kmsg.ListOffsetsResponseTopicPartition{{Offset: b.end}}}
		return &kmsg.ListOffsetsResponse{Topics: []kmsg.ListOffsetsResponseTopic{topic}}, nil
	}
	topic := kmsg.MetadataResponseTopic{Topic: new("readings"), Partitions: []kmsg.MetadataResponseTopicPartition{{}}}
	return &kmsg.MetadataResponse{Topics: []kmsg.MetadataResponseTopic{topic}}, nil
}

func TestASourceRenewsAPartitionOnlyWhileItKeepsUp(t *testing.T) {
	s := &Source{Topics: []string{"readings"}}
	s.assigned.set(map[string][]int32{"readings": {0}}, true)
	c := &cursor{ledger: s.ledgers.of(topicPartition{"readings", 0})}
	for _, step := range []struct {
		what                   string
		fetchedTo, next, end   int64 // there is no fetch if next is 0
		allTooOld, wantRenewal bool
	}{
		{what: "a quiet partition", end: 100, wantRenewal: true},
		{what: "messages have just come", end: 200, wantRenewal: true},
		{what: "they are read, and more have come", fetchedTo: 200, next: 200, end: 300, wantRenewal: true},
		{what: "no fetch comes", end: 400},
		{what: "a fetch falls short", fetchedTo: 250, next: 250, end: 500},
		{what: "it jumps", fetchedTo: 260, next: 550, end: 600},
		{what: "all that it fetches is too old", fetchedTo: 700, next: 700, end: 700, allTooOld: true},
		{what: "it is at the end", end: 700, wantRenewal: true},
		{what: "more come", end: 900, wantRenewal: true},
		{what: "the topic is made again", end: 0, wantRenewal: true},
	} {
		if c.next = step.next; c.next > 0 {
			s.noteProgress(c, step.fetchedTo, step.end, step.allTooOld)
		}
		if got := s.renewals(t.Context(), &growingPartition{step.end}); len(got) > 0 != step.wantRenewal {
			t.Errorf("%s: it renews %+v", step.what, got)
		}
	}
}

func TestASourceDoesNotRenewATopicWhoseMessagesAreAllBad(t *testing.T) {
	s := newSource(drives(0, east))
	s.Topics = []string{"readings"}
	s.assigned.set(map[string][]int32{"readings": {0}}, true)
	good, bad := s.Decode, func([]byte) ([]reading.Reading, []error) { return nil, []error{errors.New("no speed")} }
	for offset, decode := range append(slices.Repeat([]Decoder{bad}, badInARow), good) {
		s.Decode = decode
		s.read(t.Context(), lastMessage(int64(offset)))
		if got := s.renewals(t.Context(), &growingPartition{int64(offset) + 1}); len(got) == 0 != (offset+1 == badInARow) {
			t.Errorf("after %d messages, it renews %+v", offset+1, got)
		}
	}
}
