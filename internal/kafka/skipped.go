package kafka

import (
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// The pieces in which a skipped range is read double in size, from the first to the largest number of messages.
const firstPiece, largestPiece = 1 << 14, 1 << 20

// skipped is the ranges that the live reader has jumped over because they seem too old to be saved. Only reading them can show that,
// since producers leave timestamps out or get them wrong. So each is read from its end backwards, piece by piece,
// until no reading that was in the topic at the jump can be saved any more. It is safe for concurrent use.
type skipped struct {
	mu     sync.Mutex
	ranges []skippedRange // the oldest first
}

// A skippedRange is a range of messages that the live reader has jumped over.
type skippedRange struct {
	offsetRange
	at    time.Time // of the jump
	piece int64
}

func (s *skipped) add(left offsetRange, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ranges = append(s.ranges, skippedRange{left, now, firstPiece})
}

// giveUp drops what is left of the ranges that were skipped before a time, and returns how many messages that is.
func (s *skipped) giveUp(before time.Time) (messages int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ranges = slices.DeleteFunc(s.ranges, func(left skippedRange) bool {
		if left.from.ledger.isRevoked() {
			return true
		} else if !left.at.Before(before) {
			return false
		}
		messages += left.until - left.from.Offset
		left.from.release()
		return true
	})
	return messages
}

// takePieces returns the newest piece of each partition that is ready for one, with its hold.
func (s *skipped) takePieces(isReady func(topicPartition) bool) (pieces []offsetRange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.ranges) - 1; i >= 0; i-- {
		left := &s.ranges[i]
		l := left.from.ledger
		if !isReady(l.topicPartition) || slices.ContainsFunc(pieces, func(p offsetRange) bool { return p.from.ledger == l }) {
			continue
		}
		if from := left.until - left.piece; from > left.from.Offset {
			pieces = append(pieces, offsetRange{l.hold(kgo.EpochOffset{Epoch: -1, Offset: from}), left.until})
			left.until, left.piece = from, min(2*left.piece, largestPiece)
		} else {
			pieces = append(pieces, left.offsetRange)
			s.ranges = slices.Delete(s.ranges, i, i+1)
		}
	}
	return pieces
}
