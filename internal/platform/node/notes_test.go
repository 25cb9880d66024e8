package node

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAWitnessTakesANoteOnlyFromAStationThatHasAVoteInTheLog(t *testing.T) {
	withIt, others := []city.StationID{4, 1, 2}, []city.StationID{3, 1, 2}
	for name, c := range map[string]struct {
		row   view.Group
		taken bool
	}{
		"a member":                  {view.Group{Members: withIt}, true},
		"one that is leaving":       {view.Group{Members: others, Leaving: withIt[:1]}, true},
		"a first member that left":  {view.Group{Members: others, InitialMembers: withIt}, false},
		"a member of a predecessor": {view.Group{Members: others, Epoch: 1, Predecessors: []view.Group{{Members: withIt}}}, false},
	} {
		n := startStation()
		n.view.Groups[1] = c.row
		n.Receive(n.now, "station-4", &wire.CommitNote{Group: 1, Epoch: c.row.Epoch, Committed: 7})
		if got := n.commits.reply(&wire.CommitRequest{Group: 1, Epoch: c.row.Epoch}).Committed; (got == 7) != c.taken {
			t.Errorf("after a note from %s, the index is %d", name, got)
		}
	}
}
