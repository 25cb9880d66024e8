package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Members whose disks were all put back from copies cannot tell that from a power cut, so other nodes remember how far each log
// was committed. Its leader tells the mergers before it sends them a frame, and the grantors once a second while no
// coordinator records it. Members ask them all (station/replica/loss.go, station/witnesses.go). The indexes are kept only in memory.

// silentAfter is how long after its last note a log is taken to have fallen silent.
const silentAfter = 2 * limits.HeartbeatInterval

// commits are the highest indexes that a node has been told.
type commits struct {
	highest map[wire.CommitRequest]wire.CommitNote
	notedAt map[city.StationID]time.Duration // by group
	tellAt  time.Duration
}

// CommitWitnesses names the mergers, and the grantors that are not members of a group.
func CommitWitnesses(v *view.View, group city.StationID) []string {
	names := outsideGrantors(v, group)
	for _, n := range v.Nodes {
		if n.Role == view.Merger {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return names
}

func outsideGrantors(v *view.View, group city.StationID) (names []string) {
	for _, id := range v.Grantors(group) {
		if _, listed := v.Nodes[id.Name()]; listed && !slices.Contains(v.Groups[group].Members, id) {
			names = append(names, id.Name())
		}
	}
	return names
}

// noteCommit believes only a station that has a vote in the log.
func (a *Attached) noteCommit(now Now, from string, m *wire.CommitNote) {
	g := a.view.Groups[m.Group]
	if m.Epoch != g.Epoch || !a.view.MayLead(from, m.Group, m.Epoch) {
		return
	}
	c, log := &a.commits, wire.CommitRequest{Group: m.Group, Epoch: m.Epoch}
	if _, known := c.highest[log]; !known {
		maps.DeleteFunc(c.highest, func(old wire.CommitRequest, note wire.CommitNote) bool {
			return a.view.Groups[old.Group].HasDropped(old.Epoch) && !a.showsLoss(note)
		})
	}
	if m.Committed > c.highest[log].Committed {
		c.highest[log], c.notedAt[m.Group] = *m, now.Mono
	}
}

func (c *commits) reply(m *wire.CommitRequest) *wire.CommitReply {
	note := c.highest[*m]
	note.Group, note.Epoch = m.Group, m.Epoch
	return (*wire.CommitReply)(&note)
}

func (a *Attached) showsLoss(note wire.CommitNote) bool {
	_, found := a.view.Groups[note.Group].DroppedLoss(note.Epoch, note.Committed, note.Term, note.Sealed)
	return found && note.Committed > 0
}

// doubtsEarlierLog reports whether a note of an earlier log shows a loss, or may by a row that this node has missed.
// It must not reply then, since the members would take that for leave to send it the wrong frames.
func (a *Attached) doubtsEarlierLog(m *wire.CommitRequest) bool {
	g, outOfTouch := a.view.Groups[m.Group], a.seeking || !a.updated // A leader that is found again may not send the view at once.
	if _, noted := a.commits.highest[wire.CommitRequest{Group: m.Group, Epoch: g.Epoch}]; noted && outOfTouch && g.Epoch < m.Epoch {
		return true
	}
	return slices.ContainsFunc(g.Jumps, func(j view.LogJump) bool {
		return a.showsLoss(a.commits.highest[wire.CommitRequest{Group: m.Group, Epoch: j.Epoch}])
	})
}

// losses returns the notes that the coordinators must hear of, since no member is left to ask for them.
func (a *Attached) losses() (notes []wire.CommitNote) {
	for _, note := range a.commits.highest {
		if a.showsLoss(note) {
			notes = append(notes, note)
		}
	}
	slices.SortFunc(notes, func(a, b wire.CommitNote) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Epoch, b.Epoch))
	})
	return notes
}

// lastSeals returns the notes of logs that have fallen silent after the coordinators' last record. Their members may all be gone.
func (a *Attached) lastSeals(now Now) (notes []wire.CommitNote) {
	for id, at := range a.commits.notedAt {
		g := a.view.Groups[id]
		if note := a.commits.highest[wire.CommitRequest{Group: id, Epoch: g.Epoch}]; note.Sealed > g.Sealed && now.Mono-at > silentAfter {
			notes = append(notes, note)
		}
	}
	slices.SortFunc(notes, func(a, b wire.CommitNote) int { return cmp.Compare(a.Group, b.Group) })
	return notes
}

// tellGrantors sends them the commit indexes of a heartbeat, if the coordinators may not be getting it.
func (a *Attached) tellGrantors(now Now, load *wire.StationLoad) {
	if load == nil || a.view.Cluster.City.Paired() || now.Mono < a.commits.tellAt || !a.seeking && age(now, a.leases.fromLeader) < limits.LogLeaseRenewal {
		return
	}
	a.commits.tellAt = now.Mono + limits.HeartbeatInterval
	for _, g := range load.Groups {
		note := &wire.CommitNote{Group: g.Group, Epoch: g.Epoch, Committed: g.Committed, Term: g.Term, Sealed: g.Sealed}
		if g.Leading {
			SignNote(a.Notary, &a.view, note)
		}
		for _, name := range outsideGrantors(&a.view, g.Group) {
			if g.Leading && name != a.registration.Self.Name && !slices.Contains(g.Unsettled, name) {
				a.env.Send(name, note)
			}
		}
	}
}

// SignNote signs a note, if there is a notary.
func SignNote(notary trust.Notary, v *view.View, note *wire.CommitNote) {
	if notary != nil {
		note.Signature = notary.Sign(statementOf(v, *note))
	}
}

// SignerOfNote returns the name of the node that has signed a note, or "".
func SignerOfNote(notary trust.Notary, v *view.View, note wire.CommitNote) string {
	return notary.Signer(statementOf(v, note), note.Signature)
}

func statementOf(v *view.View, note wire.CommitNote) string {
	note.Signature = nil
	return fmt.Sprintf("in cluster %q, a leader has noted %x", v.Cluster.ID, []byte(wire.EncodeOnce(&note)))
}

// Invented reports whether a witness shows a note that no other node has signed, as only a stolen station would.
// The signer may be a member that the asker's view is too old to know, so any will do: an honest witness has checked its part in the group.
func Invented(notary trust.Notary, v *view.View, witness string, note wire.CommitNote) bool {
	if notary == nil || trust.RoleOf(witness) != view.Station || note.Committed == 0 && note.Sealed == 0 {
		return false
	}
	signer := SignerOfNote(notary, v, note)
	return signer == "" || signer == witness
}
