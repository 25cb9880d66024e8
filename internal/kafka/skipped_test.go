package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestASkippedSpanIsReadFromItsEndAndIsNotCommittedMeanwhile(t *testing.T) {
	var s skipped
	l, until := newLedger(topicPartition{}), int64(5_000_000)
	s.add(offsetRange{l.hold(kgo.EpochOffset{Offset: 7}), until}, time.Now())
	if pieces := s.takePieces(func(topicPartition) bool { return false }); len(pieces) > 0 {
		t.Errorf("a busy partition gets %v", pieces)
	}
	for until > 7 {
		pieces := s.takePieces(func(topicPartition) bool { return true })
		if settled, _ := l.settledUpTo(); len(pieces) != 1 || pieces[0].until != until || settled.Offset != 7 {
			t.Fatalf("before %d come %v, and %d is settled", until, pieces, settled.Offset)
		}
		until = pieces[0].from.Offset
		pieces[0].from.release()
	}
	if _, held := l.settledUpTo(); held || len(s.ranges) > 0 {
		t.Error("something is left")
	}
}

func TestASkippedSpanIsGivenUpOnceNothingInItCanBeSaved(t *testing.T) {
	var s skipped
	l, now := newLedger(topicPartition{}), time.Now()
	s.add(offsetRange{l.hold(kgo.EpochOffset{Offset: 10}), 100}, now)
	if early, due := s.giveUp(now), s.giveUp(now.Add(time.Second)); early != 0 || due != 90 {
		t.Errorf("%d messages are given up early, and %d in time", early, due)
	}
	if _, held := l.settledUpTo(); held {
		t.Error("its offsets are still held")
	}
}
