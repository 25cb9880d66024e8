package ledger

import (
	"bytes"
	"testing"

	"github.com/gridline/gridline/internal/model/frame"
)

func TestADigestTellsWhichTermLastAddedReadings(t *testing.T) {
	var earlier []*Second
	for term := range uint32(3) {
		w := newWriter(t)
		s := w.Open(start)
		first := s.NoteTerm(term, w.log)
		if again := s.NoteTerm(term, w.log); !first || !again || len(w.entries[start]) != int(min(term, 1)) {
			t.Fatalf("term %d has %d entries", term, len(w.entries[start]))
		}
		replayed, err := w.reader().Replay(start)
		if kept, _ := frame.Digest(s.KeptFrame()); err != nil || replayed.Digest() != s.Digest() || kept != s.Digest() {
			t.Errorf("the log or the kept frame of term %d has another digest: %v", term, err)
		}
		for _, other := range earlier {
			if other.Digest() == s.Digest() || !bytes.Equal(other.Frame(), s.Frame()) {
				t.Errorf("term %d must change the digest, and not the frame", term)
			}
		}
		earlier = append(earlier, s)
	}
}
