package link

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestOnlyAQueueCountsAsAWaitWhateverAStationsClocksDo(t *testing.T) {
	var timed transit
	var clock wire.Stamp // how far each of the station's clocks is ahead
	for i, step := range []struct {
		what               string
		mono, wall, queued int64
	}{
		{"the first message", 0, 0, 0},
		{"a queue", 0, 0, 700},
		{"a suspended machine", -5000, 0, 0},
		{"a clock that is set back", 0, -60_000, 0},
		{"a queue again", 0, 0, 300},
	} {
		clock.Mono += step.mono
		clock.Wall += step.wall
		sent := int64(1000 * (i + 1))
		arrived := sent + 20 + step.queued
		got := timed.waited(node.Now{Wall: arrived, Mono: time.Duration(arrived) * time.Millisecond}, wire.Stamp{Mono: sent + clock.Mono, Wall: sent + clock.Wall})
		if got.Milliseconds() != step.queued {
			t.Errorf("%s: waited %v", step.what, got)
		}
	}
}
