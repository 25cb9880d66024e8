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

func TestTwoClocksThatJumpTogetherDoNotLookLikeAQueue(t *testing.T) {
	const hour = 3_600_000
	for what, jump := range map[string]struct{ stationMono, stationWall, mergerWall int64 }{
		"a station restarts with its clock behind":        {stationMono: -50_000, stationWall: -hour},
		"a station restarts as the merger's clock is set": {stationMono: -50_000, mergerWall: hour},
		"a station sleeps as the merger's clock is set":   {stationMono: -5000, mergerWall: hour},
	} {
		var timed transit
		timed.waited(node.Now{Wall: 60_000, Mono: 60 * time.Second}, wire.Stamp{Mono: 60_000, Wall: 60_000})
		for i, queued := range []int64{0, 0, 300} {
			sent := int64(70_000 + 1000*i)
			arrived := node.Now{Wall: sent + queued + jump.mergerWall, Mono: time.Duration(sent+queued) * time.Millisecond}
			if got := timed.waited(arrived, wire.Stamp{Mono: sent + jump.stationMono, Wall: sent + jump.stationWall}); got.Milliseconds() != queued {
				t.Errorf("%s: message %d waited %v", what, i, got)
			}
		}
	}
}
