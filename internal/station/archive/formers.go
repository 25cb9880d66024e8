package archive

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station that has left a group may hold the last copies of its frames, or may have been stolen since. So a member first
// copies what the other members have. Then it takes from that station only what none of those frames contradicts,
// and nothing of a second after its departure.

// maxSilence is how long a member that gives nothing is waited for. One that the coordinators still hear is never replaced,
// and the last copies would expire unused.
const maxSilence = 2 * time.Minute

func named(name string) func(city.StationID) bool {
	return func(id city.StationID) bool { return id.Name() == name }
}

func (a *Archive) hasSeat(name string, group city.StationID) bool {
	return slices.ContainsFunc(a.view.Groups[group].Members, named(name))
}

// wasMember reports whether a station has ever had a part in a group. Any other has made its frames up.
func (a *Archive) wasMember(name string, group city.StationID) bool {
	return a.view.HasPartIn(name, group) || slices.ContainsFunc(a.view.Groups[group].Formers, named(name))
}

func (a *Archive) noteCopied(task *repairTask) {
	idx := a.indexFor(task.group)
	if a.hasSeat(task.peer, task.group) {
		idx.copiedThrough[task.peer] = max(idx.copiedThrough[task.peer], task.through)
		delete(idx.silentSince, task.peer)
	}
}

// skipSilentMember picks the member, if any, that has been silent for too long to be waited for.
// If both others are silent, it may well be this station that is cut off, and it waits for them.
func (a *Archive) skipSilentMember(now node.Now, idx *groupIndex) {
	var silent []city.StationID
	for _, id := range a.view.Groups[idx.group].Members {
		if since, ok := idx.silentSince[id.Name()]; !ok {
			idx.silentSince[id.Name()] = now.Mono
		} else if id != a.self && now.Mono-since > maxSilence {
			silent = append(silent, id)
		}
	}
	idx.skipped = ""
	if len(silent) == 1 && a.isMember(idx.group) {
		idx.skipped = silent[0].Name()
	}
}

// hasCopied reports whether this station has the frames that the other members have of a second.
func (a *Archive) hasCopied(group city.StationID, second reading.Second) bool {
	idx := a.indexFor(group)
	return !slices.ContainsFunc(a.view.Groups[group].Members, func(id city.StationID) bool {
		return id != a.self && id.Name() != idx.skipped && idx.copiedThrough[id.Name()] < second
	})
}

// lastSecondOf returns the last second of which the peer of a task can have a true frame.
func (a *Archive) lastSecondOf(task *repairTask) reading.Second {
	if last, left := a.view.Groups[task.group].LastSecondOf(task.peer); left {
		return last
	}
	return ownership.Forever
}

// waitsForMembers reports whether a task is for a former member's frames, of seconds that are yet to be copied from the members.
func (a *Archive) waitsForMembers(task *repairTask) bool {
	if !a.isMember(task.group) || a.hasSeat(task.peer, task.group) {
		return false
	}
	newest := min(task.spans[len(task.spans)-1].to, a.lastSecondOf(task))
	return !a.hasCopied(task.group, newest-recentSeconds) // Members' digests leave those out.
}

// mayFillGap reports whether a former member can be believed about a second.
func (a *Archive) mayFillGap(task *repairTask, second reading.Second) bool {
	switch {
	case a.view.Groups[task.group].Disputed(second): // No frame of it counts, so none needs to be handed off.
		return false
	case second > a.lastSecondOf(task) || !a.hasCopied(task.group, second):
		task.handoffID = 0 // If it is this view that is behind, the peer is still needed.
		return false
	}
	return true
}

// isKnown reports whether this station has a copy of a frame, which may be damaged.
func (a *Archive) isKnown(f frame.Frame, encoded []byte) bool {
	return a.indexFor(f.Group).find(f.Second, xxhash.Sum64(encoded)) != nil
}

// compareWithHeld keeps those frames of the next second that agree with the held ones, and then goes on with the rest.
// They are not compared with each other, since one may amend another.
func (a *Archive) compareWithHeld(now node.Now, m *wire.RepairReply, rest [][]byte) {
	group, second, _ := frame.Peek(rest[0])
	a.request(now, request{group: group, from: second, to: second, then: func(now node.Now, job *readJob) {
		if !a.repairs.asking || m.ID != a.repairs.requestID {
			return
		}
		unread := len(job.frames) < len(a.indexFor(group).between(second, second)) // One is damaged, or has only just come.
		for ; len(rest) > 0; rest = rest[1:] {
			f, err := frame.Decode(rest[0])
			if err != nil || f.Group != group || f.Second != second {
				break
			}
			contradicted := func(held []byte) bool { return contradicts(f, frame.Reopen(held)) }
			switch {
			case a.isKnown(f, rest[0]), !unread && !slices.ContainsFunc(job.frames, contradicted):
				a.addRepaired(now, rest[0])
			case unread, addsTo(f, job.frames):
				a.repairs.tasks[0].handoffID = 0 // It may be the held frame that is forged, and this the last true copy.
			}
		}
		a.takeFrames(now, m, rest)
	}})
}

// addsTo reports whether a refused frame would be missed if it were true: it has readings, or slots of which no held frame has a share.
func addsTo(refused frame.Frame, held [][]byte) bool {
	covered := map[grid.Cell]reading.Slots{}
	for _, b := range held {
		for _, s := range frame.Reopen(b).Shares {
			covered[s.Cell] |= s.Slots
		}
	}
	return slices.ContainsFunc(refused.Shares, func(s frame.Share) bool { return len(s.Speeds) > 0 || s.Slots&^covered[s.Cell] != 0 })
}

// contradicts reports whether an offered frame speaks of slots that a held frame of the same second accounts for.
// It may say that slots were transferred where the held one is empty, since a group that takes slots back makes such a frame.
func contradicts(offered, held frame.Frame) bool {
	empty, others := map[grid.Cell]reading.Slots{}, map[grid.Cell]reading.Slots{}
	for _, s := range held.Shares {
		if len(s.Speeds) == 0 {
			empty[s.Cell] |= s.Slots
		} else {
			others[s.Cell] |= s.Slots
		}
	}
	for _, t := range held.Transfers {
		others[t.Cell] |= t.Slots
	}
	return slices.ContainsFunc(offered.Shares, func(s frame.Share) bool { return s.Slots&(empty[s.Cell]|others[s.Cell]) != 0 }) ||
		slices.ContainsFunc(offered.Transfers, func(t frame.Transfer) bool { return t.Slots&others[t.Cell] != 0 })
}
