package groups

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestCommitIndexesAreRecordedAFewGroupsAtATimeAndAtOnceForAMemberThatStarts(t *testing.T) {
	for groups, every := range map[city.StationID]time.Duration{40: recordEvery, 400: time.Minute} {
		c := commitIndexes{view: &view.View{Groups: map[city.StationID]view.Group{}}, highest: map[control.GroupRef]progress{}}
		for id := range groups {
			c.view.Groups[id] = view.Group{Members: []city.StationID{id}}
		}
		// write has every log commit one entry a second, and returns the rows that are written at a time.
		write := func(at time.Duration, b state.Batch) map[city.StationID]view.Group {
			for id := range groups {
				c.record(&wire.GroupLoad{Group: id, Committed: 1 + uint64(at/time.Second)})
			}
			c.write(node.Now{Mono: at}, &b)
			for id, row := range b.Groups.Put {
				c.view.Groups[id] = row
			}
			return b.Groups.Put
		}
		for at := time.Duration(0); at <= 3*every; at += time.Second {
			if rows := write(at, state.Batch{}); at > 0 && len(rows) > 2*groupsPerTurn {
				t.Fatalf("%d of %d groups are recorded at once", len(rows), groups)
			}
			for id, row := range c.view.Groups {
				if age := at - time.Duration(row.Committed-1)*time.Second; row.Committed == 0 || age > every {
					t.Fatalf("at %v, the index of group %d of %d is %v old", at, id, groups, age)
				}
			}
		}
		var registration state.Batch
		state.Put(&registration.Nodes, "station-7", view.Node{Role: view.Station, Station: 7})
		if rows := write(3*every+time.Second, registration); len(rows) != 1 || rows[7].Committed == 0 {
			t.Errorf("with a station's registration, these are recorded: %v", rows)
		}
	}
}
