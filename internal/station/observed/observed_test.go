package observed

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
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

// addressless reaches nobody.
type addressless struct{ node.Env }

func (addressless) Send(string, wire.Message) bool { return false }

func TestADistantFeederIsLookedUpBeforeANewWriterCallsItSilent(t *testing.T) {
	var sought []city.StationID
	tracker := New(node.Now{}, Config{
		Env: addressless{}, Schedule: new(rounds.Schedule), View: &view.View{Cluster: view.Cluster{Neighbourhood: 1}},
		LookUp: func(_ node.Now, ids []city.StationID) { sought = ids },
	})
	tracker.Recall(node.Now{}, frame.Feeders{Watched: []city.StationID{7}})
	for _, after := range []time.Duration{time.Millisecond, time.Second, 2 * time.Second, lookUpTime} {
		tracker.watchFeeders(node.Now{Mono: after, Wall: 1e6 + after.Milliseconds()})
		silent := slices.ContainsFunc(tracker.notes, func(n Note) bool { return len(n.Feeders.Silent) > 0 })
		if len(sought) != 1 || silent != (after == lookUpTime) {
			t.Errorf("after %v it has looked up %v, and calls it silent: %v", after, sought, silent)
		}
	}
}

func TestADistantFeederThatIsHeardIsNotSilentWhileItIsLookedUp(t *testing.T) {
	tracker := New(node.Now{}, Config{
		Env: addressless{}, Schedule: new(rounds.Schedule), View: &view.View{Cluster: view.Cluster{Neighbourhood: 1}},
		LookUp: func(node.Now, []city.StationID) {},
	})
	for after := time.Duration(0); after < 2*time.Second; after += 150 * time.Millisecond {
		now := node.Now{Mono: after, Wall: 1e6 + after.Milliseconds()}
		if after%(750*time.Millisecond) == 0 {
			tracker.NoteFed(now, "station-7")
		}
		tracker.watchFeeders(now)
		if slices.ContainsFunc(tracker.notes, func(n Note) bool { return len(n.Feeders.Silent) > 0 }) {
			t.Fatalf("it is called silent after %v", after)
		}
	}
}

// A dialler reaches the stations whose addresses a view has.
type dialler struct {
	node.Env
	view  *view.View
	pings int
}

func (d *dialler) Send(to string, _ wire.Message) bool {
	known := d.view.AddressOf(to) != ""
	if known {
		d.pings++
	}
	return known
}

func TestADistantFeederIsPingedOnceItsAddressComesAndIsSilentIfItDoesNotReply(t *testing.T) {
	at := func(d time.Duration) node.Now { return node.Now{Mono: d, Wall: 1e6 + d.Milliseconds()} }
	for _, replies := range []bool{true, false} {
		env, sought := &dialler{view: &view.View{Cluster: view.Cluster{Neighbourhood: 1}}}, 0
		tracker := New(node.Now{}, Config{
			Env: env, Schedule: new(rounds.Schedule), View: env.view,
			LookUp: func(node.Now, []city.StationID) { sought++ },
		})
		tracker.NoteFed(at(0), "station-7")
		tracker.watchFeeders(at(100 * time.Millisecond))
		env.view.Distant.Nodes = map[string]view.Node{"station-7": {Address: "far", Incarnation: 1}}
		tracker.NoteLookedUp(at(200 * time.Millisecond))
		if sought != 1 || env.pings != 1 {
			t.Fatalf("it was looked up %d times, and pinged %d times", sought, env.pings)
		}
		if replies {
			tracker.NotePong("station-7", 1)
		}
		tracker.watchFeeders(at(unheardTime))
		if silent := slices.ContainsFunc(tracker.notes, func(n Note) bool { return len(n.Feeders.Silent) > 0 }); silent == replies {
			t.Errorf("replies: %v, silent: %v", replies, silent)
		}
	}
}
