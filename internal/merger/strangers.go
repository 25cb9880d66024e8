package merger

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A foreign frame is always refused. This file decides whether it is also reported, as the sign of a stolen station. Its sender may
// only be a new member that this merger's view lacks, or a former one that was paused and does not know that it has left. So the
// sender becomes a suspect, and is reported only if a later view shows it to be neither.

// viewDelay is how long an update that left the coordinators before a frame came may still be on its way.
const viewDelay = 2 * time.Second

// A suspicion is the first refused frame from a node since it was last judged.
type suspicion struct {
	group city.StationID
	since time.Duration
}

func (m *Merger) suspect(now node.Now, from string, group city.StationID, second reading.Second) {
	if _, already := m.suspects[from]; from == m.partner.name {
		m.rejections.foreign(now, from, group) // it has relayed a frame that was not of the group that its message named
	} else if epochs := m.view.Groups[group].Epochs; !already && (len(epochs) == 0 || second >= epochs[0].First) { // The row has forgotten the members of older seconds.
		m.suspects[from] = suspicion{group, now.Mono}
	}
}

// judgeSuspects is called when the view has been updated.
func (m *Merger) judgeSuspects(now node.Now) {
	for _, name := range slices.Sorted(maps.Keys(m.suspects)) {
		s := m.suspects[name]
		if now.Mono < s.since+viewDelay {
			continue
		}
		delete(m.suspects, name)
		row := m.view.Groups[s.group]
		former := slices.ContainsFunc(row.Stations(), func(id city.StationID) bool { return id.Name() == name })
		if !former && !row.Retired && !m.fetcher.MayHave(name, s.group) {
			m.rejections.foreign(now, name, s.group)
		}
	}
}
