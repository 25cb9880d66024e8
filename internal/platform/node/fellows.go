package node

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station learns from the coordinators that a later process has taken its name. If it is cut off from them it goes on running, which does
// no harm to the groups, but its senders get nothing saved. So a station that hears no leader asks its fellows, the other members of its
// groups, who holds its name. Their word counts only while no leader is heard, since a stolen station could use it to stop others.

// askFellowsAfter is how long a station hears no leader before it asks, and how often it asks again.
const askFellowsAfter = 5 * time.Second

func (a *Attached) doubtsItsName(now Now) bool {
	return a.started && now.Mono-a.ledAt > askFellowsAfter
}

// fellows returns the names of the other members of a station's groups.
func (a *Attached) fellows() (names []string) {
	self, isStation := city.StationNamed(a.registration.Self.Name)
	for _, g := range a.view.Groups {
		for _, member := range g.Members {
			if isStation && member != self && slices.Contains(g.Members, self) {
				names = append(names, member.Name())
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (a *Attached) askFellows(now Now) {
	if !a.doubtsItsName(now) || now.Mono < a.askAt {
		return
	}
	a.askAt = now.Mono + askFellowsAfter
	for _, name := range a.fellows() {
		a.env.Send(name, &wire.HolderRequest{})
	}
}

func (a *Attached) hearFellow(now Now, from string, m *wire.HolderReply) {
	if a.doubtsItsName(now) && slices.Contains(a.fellows(), from) {
		registration := a.registration // a fellow can stop the process, but not change its number
		if _, err := registration.ApplyView(m.Holder); err != nil {
			a.env.Fail(err)
		}
	}
}
