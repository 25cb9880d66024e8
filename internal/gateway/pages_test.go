package gateway

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestPagesKeepEachEntryOfTheRunAndShowNoOlderOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for capacity := uint64(1); capacity < 400; capacity += 1 + capacity/40 {
		p, written, first := newPages(int(capacity)), map[uint64][]byte{}, random.Uint64N(100)
		for range 500 {
			step := random.Uint64N(3*capacity) >> random.IntN(30)
			p.drop(first, first+step)
			first += step
			window, content := first+random.Uint64N(capacity), bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN(60))
			written[window] = content
			copy(p.room(window, len(content)), content)
			for window := first; window < first+capacity; window++ {
				if got, want := p.at(window), written[window]; !bytes.HasPrefix(got, want) || want == nil && got.state() != unanswered {
					t.Fatalf("with room for %d from %d on, window %d has %v and not %v", capacity, first, window, got, want)
				}
			}
		}
	}
}
