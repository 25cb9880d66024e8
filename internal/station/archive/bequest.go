package archive

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station that is being drained may hold the last copies of the frames of the groups that it has left.
// Its inventories are therefore bequests: each member confirms when it has fetched and synced all that
// one offers. Until all have, the station reports that it is still needed.

// A bequest is a shelf's contents as its heirs know them.
type bequest struct {
	contents  uint64            // the sum of the checksums of all frames ever shelved, which expiry does not change
	inherited map[string]uint64 // the contents that each member has confirmed
}

// PendingHandoffs counts the groups that the station has left, and whose members may lack some of its frames.
func (a *Archive) PendingHandoffs() (groups int) {
	for _, s := range a.shelves {
		if a.unbequeathed(s) {
			groups++
		}
	}
	return groups
}

func (a *Archive) unbequeathed(s *shelf) bool {
	for _, member := range a.view.Groups[s.group].Members {
		if s.bequest.inherited[member.Name()] != s.bequest.contents {
			return !a.isMember(s.group)
		}
	}
	return false
}

func (a *Archive) bequeaths(s *shelf) bool {
	return a.view.Nodes[a.self.Name()].Draining && a.unbequeathed(s)
}

// inherit confirms an errand that has been run to its end, if it was for a bequest.
func (a *Archive) inherit(e *errand) {
	if e.bequest == 0 || len(a.waiters) >= maxErrands {
		return
	}
	a.Sync(func(_ node.Now, err error) {
		if err == nil {
			a.env.Send(e.peer, &wire.HandoffAck{Group: e.group, HandoffID: e.bequest})
		}
	})
}

func (a *Archive) receiveInherited(from string, m *wire.HandoffAck) {
	s := a.shelf(m.Group)
	if s == nil || !slices.ContainsFunc(a.view.Groups[m.Group].Members, func(id city.StationID) bool { return id.Name() == from }) {
		return
	}
	if s.bequest.inherited == nil {
		s.bequest.inherited = map[string]uint64{}
	}
	s.bequest.inherited[from] = m.HandoffID
}
