package observed

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

// Any station can send them, and each note is an entry of the log.
func TestAFloodOfLeftNotesMakesAtMostOneForEachSecond(t *testing.T) {
	tracker := Tracker{Config: Config{Schedule: new(rounds.Schedule)}}
	for i := range reading.Second(1000) {
		tracker.NoteLeft(node.Now{}, wire.LeftNote{Second: 1 + i%3, Silent: true})
	}
	if n := len(tracker.notes); n != 3 || tracker.notes[2].Through != 3 {
		t.Errorf("three seconds have %d notes", n)
	}
}

func TestADeadStationIsSilentUntilItIsBanned(t *testing.T) {
	for _, banned := range []bool{false, true} {
		v := &view.View{Nodes: map[string]view.Node{"station-0": {Banned: banned}}}
		tracker := Tracker{Config: Config{Schedule: new(rounds.Schedule), View: v}, home: contact{name: "station-0", lost: true}}
		tracker.checkHome(node.Now{Mono: time.Minute})
		if silent := len(tracker.notes) > 0; silent == banned {
			t.Errorf("banned: %v, silent: %v", banned, silent)
		}
	}
}
