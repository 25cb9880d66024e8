package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station stands by a road, and may have been stolen. So the leader believes it about its own groups, and about
// anything else only within narrow limits, or when a second station says the same.

const (
	// maxLoneLead is how far ahead of the store one station's revision is believed to be. That is over a hundred lost terms.
	maxLoneLead = 256 * view.TermGap
	// recallGap is the least time between two lost views of one station, since each holds back everybody's updates for a commit.
	recallGap = 3 * time.Second
)

// stationClaims is what stations have said in this term about views that the store does not know.
type stationClaims struct {
	ahead      map[string]int64 // the last revision of each that has been ahead of the store
	nextRecall map[string]time.Duration
}

func newStationClaims() stationClaims {
	return stationClaims{map[string]int64{}, map[string]time.Duration{}}
}

// believe returns how much of a node's revision the leader must skip, given its own. Revisions never come down again,
// so one station alone can raise them only once in a term.
func (c stationClaims) believe(m *nodes.Member, revision, own int64) (believed int64) {
	if m.Role != view.Station || revision <= own {
		return revision
	}
	_, again := c.ahead[m.Name]
	if c.ahead[m.Name] = revision; !again && revision-own <= maxLoneLead {
		return revision
	}
	for name, other := range c.ahead {
		if name != m.Name {
			believed = max(believed, min(revision, other))
		}
	}
	return believed
}

// mayRecall reports whether the rows of a node's lost view may be taken now.
func (c stationClaims) mayRecall(now node.Now, m *nodes.Member) bool {
	if m.Role == view.Station && now.Mono < c.nextRecall[m.Name] {
		return false
	}
	c.nextRecall[m.Name] = now.Mono + recallGap
	return true
}

// keepToRole removes from a heartbeat what its sender cannot know: the figures of other roles, and the state of others' logs.
func keepToRole(v *view.View, m *nodes.Member, h *wire.Heartbeat) {
	if m.Role != view.Gateway {
		h.GatewayMemory = 0
	}
	if m.Role != view.Merger {
		h.Merger = nil
	}
	if m.Role != view.Station || h.Station == nil {
		h.Station = nil
		return
	}
	for i, load := range h.Station.Groups {
		// It may still have a copy of such a log, which keeps it from being called drained.
		if g := v.Groups[load.Group]; load.Epoch == g.Epoch && !g.MayVote(m.Station) && !slices.Contains(g.InitialMembers, m.Station) {
			h.Station.Groups[i] = wire.GroupLoad{Group: load.Group, Epoch: load.Epoch, Stopped: load.Stopped}
		}
	}
}
