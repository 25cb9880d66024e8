package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// passesOver returns a pass for each partition, with a queue of one fetch for each list of timestamps.
func passesOver(partitions ...[][]int64) map[topicPartition]*pass {
	passes := map[topicPartition]*pass{}
	for number, fetches := range partitions {
		of, offset := topicPartition{"readings", int32(number)}, int64(0)
		passes[of] = newPass([]offsetRange{{newLedger(of).hold(kgo.EpochOffset{}), int64(len(slices.Concat(fetches...)))}})
		for _, seconds := range fetches {
			fetch := kgo.FetchPartition{Partition: of.number}
			for _, second := range seconds {
				fetch.Records = append(fetch.Records, &kgo.Record{Offset: offset, Timestamp: time.Unix(second, 0)})
				offset++
			}
			enqueue(passes, kgo.Fetches{{Topics: []kgo.FetchTopic{{Topic: of.topic, Partitions: []kgo.FetchPartition{fetch}}}}})
		}
	}
	return passes
}

func secondsOfTurn(passes map[topicPartition]*pass) (seconds []int64) {
	for r := range takeTurn(passes).RecordsAll() {
		seconds = append(seconds, r.Timestamp.Unix())
	}
	slices.Sort(seconds)
	return seconds
}

func TestPassesGoThroughTheirPartitionsInStep(t *testing.T) {
	passes := passesOver([][]int64{{1, 3}, {5, 7}, {9}}, [][]int64{{2, 4, 6, 8}, {10, 11}})
	var all []int64
	for range 10 {
		all = append(all, secondsOfTurn(passes)...)
	}
	if !slices.Equal(all, []int64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}) {
		t.Errorf("they come in the order %v", all)
	}
}

func TestAPartitionWithWrongTimestampsHoldsUpNoOtherForLong(t *testing.T) {
	passes := passesOver(slices.Repeat([][]int64{{0}}, 100), [][]int64{{1000}})
	for range mostIdleTurns + 1 {
		if slices.Contains(secondsOfTurn(passes), 1000) {
			return
		}
	}
	t.Error("it still waits")
}
