package kafka

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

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
		c.next = step.next
		if c.next > 0 {
			s.noteProgress(c, step.fetchedTo, step.end, step.allTooOld)
		}
		if got := s.renewals(t.Context(), &growingPartition{step.end}); len(got) > 0 != step.wantRenewal {
			t.Errorf("%s: it renews %+v", step.what, got)
		}
	}
}

func TestASourceDoesNotRenewATopicOfWhichATenthIsBad(t *testing.T) {
	for name, c := range map[string]struct {
		fetches, good, bad int
		every              time.Duration
		renews             bool
	}{
		"a few strays in a quiet topic": {9, 0, 1, time.Hour, true},
		"nothing but bad ones":          {10, 0, 1, time.Hour, false},
		"half of a quiet topic":         {20, 1, 1, time.Minute, false},
		"a twentieth of a busy one":     {1000, 1900, 100, linger, true},
		"a fifth of a busy one":         {1000, 1600, 400, linger, false},
	} {
		s, now := &Source{Topics: []string{"readings"}}, time.Now()
		s.assigned.set(map[string][]int32{"readings": {0}}, true)
		for range c.fetches {
			now = now.Add(c.every)
			s.assigned.noteReadings("readings", c.good, c.bad, now)
		}
		if got := s.renewals(t.Context(), &growingPartition{}); len(got) > 0 != c.renews {
			t.Errorf("%s: it renews %+v", name, got)
		}
		s.assigned.noteReadings("readings", recentReadings, 0, now.Add(time.Minute))
		if len(s.renewals(t.Context(), &growingPartition{})) == 0 {
			t.Errorf("%s: it does not renew once the readings are good", name)
		}
	}
}

func TestTombstonesAreNotBad(t *testing.T) {
	s := newSource()
	s.Topics, s.Decode = []string{"readings"}, func([]byte) ([]reading.Reading, []error) { return nil, []error{errors.New("no JSON")} }
	s.assigned.set(map[string][]int32{"readings": {0}}, true)
	for offset := range int64(40) {
		fetch := lastMessage(offset)
		if offset < 20 {
			fetch[0].Topics[0].Partitions[0].Records[0].Value = nil
		}
		s.read(t.Context(), fetch)
		if got := s.renewals(t.Context(), &growingPartition{offset + 1}); len(got) > 0 != (offset < 29) {
			t.Errorf("after 20 tombstones and %d bad messages, it renews %+v", offset-19, got)
		}
	}
}
