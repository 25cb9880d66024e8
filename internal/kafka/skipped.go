package kafka

import (
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// The pieces in which a skipped span is read double in size, from the first to the largest number of messages.
const firstPiece, largestPiece = 1 << 14, 1 << 20

// skipped is the spans that the live reader has jumped over because they seem too old to be saved. Only reading them can show that,
// since producers leave timestamps out or get them wrong. So each is read from its end backwards, piece by piece,
// until no reading that was in the topic at the jump can be saved any more. It is safe for concurrent use.
type skipped struct {
	mu    sync.Mutex
	spans []skippedSpan // the oldest first
}

type skippedSpan struct {
	span
	at    time.Time // of the jump
	piece int64
}

func (s *skipped) add(left span, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spans = append(s.spans, skippedSpan{left, now, firstPiece})
}

// giveUp drops what is left of the spans that were skipped before a time, and returns how many messages that is.
func (s *skipped) giveUp(before time.Time) (messages int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spans = slices.DeleteFunc(s.spans, func(left skippedSpan) bool {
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
func (s *skipped) takePieces(isReady func(topicPartition) bool) (pieces []span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.spans) - 1; i >= 0; i-- {
		left := &s.spans[i]
		l := left.from.ledger
		if !isReady(l.topicPartition) || slices.ContainsFunc(pieces, func(p span) bool { return p.from.ledger == l }) {
			continue
		}
		if from := left.until - left.piece; from > left.from.Offset {
			pieces = append(pieces, span{l.hold(kgo.EpochOffset{Epoch: -1, Offset: from}), left.until})
			left.until, left.piece = from, min(2*left.piece, largestPiece)
		} else {
			pieces = append(pieces, left.span)
			s.spans = slices.Delete(s.spans, i, i+1)
		}
	}
	return pieces
}
