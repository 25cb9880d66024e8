package pair

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

func TestAnIdleDiskOutlivesItsSlowSpell(t *testing.T) {
	s := syncer{usual: time.Second, last: 3 * time.Second, endedAt: time.Minute}
	if s.beats(node.Now{Mono: s.endedAt + time.Second}, time.Second) {
		t.Error("a disk that has just been slow offers to replace a partner")
	}
	later := node.Now{Mono: s.endedAt + 10*time.Second}
	if !s.beats(later, 0) {
		t.Error("a disk that was slow long ago delays a switch")
	}
	s.busy, s.since = true, later.Mono-time.Second
	if s.beats(later, 0) {
		t.Error("a disk that is slow again offers to replace a partner")
	}
}
