package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Two processes can have one station's id: one was presumed dead, another was started in its place, and the
// first wakes. If both counted as the member, two majorities would not have to share a disk. So each start of a
// station takes a run number above all earlier ones, which serves as a fencing token:
//
//   - A station drops every message from a run below the highest that it knows of for that sender.
//   - Recovery counts a peer's log status only if that peer has the new run on its disk. So before a process
//     votes or acknowledges, every other voter has fenced its predecessors, and none of those can form a majority.
//   - Every message lists the runs that its sender knows. A member that is new, or has lost its disk, therefore
//     learns of a fence from the very messages that let it take part.
//   - A log status is discarded when its sender turns out to have restarted, since the fence may have been lost.
//
// A run begins with the incarnation that the coordinators gave the process, so that they and the peers agree on
// which process is the later one. Safety does not depend on that: with any run, a process is fenced or has recovered.

// ErrSuperseded is why a station stops when a later process has taken its id.
var ErrSuperseded = errors.New("superseded")

// From its highest bits down, a run is an incarnation, a counter, and random bits, so that no two processes take the same.
const (
	runCounterBits  = 8
	runRandomBits   = 24
	lastIncarnation = 1<<32 - 1<<16 // which leaves room for higher runs
)

// leadOfAMove is how many runs a moved folder skips. One that it has left behind then takes a lower run, and so is found out (moved.go).
const leadOfAMove = 32

// startupSpan is how long after its start a process assumes that it is the latest, whatever its peers know.
const startupSpan = 5 * time.Second

// reportSpan is how long a superseded process tries to reach the leading coordinator, whose reply stops it, unless it must report.
const reportSpan = 3 * limits.CoordinatorTimeout

// probeInterval is how often a superseded process asks the members of its logs which runs they know.
const probeInterval = time.Second

// signatureWait is how long a process that has just started waits for the signature of a higher run in its name.
const signatureWait = 2 * time.Second

// A fence is the state of a host's own run number.
type fence struct {
	run          uint64
	savedRun     uint64 // the host neither sends nor receives until this equals run
	startupUntil time.Duration
	participated bool // it has started Raft in some group

	signature     []byte // of run (signatures.go)
	followsSigned bool   // the run that the disk held was signed, so any that the station has taken since is too
	mayBeBehind   bool   // it was unsigned, and some member that has yet to be heard may know of a higher one

	superseded error // why the station is to stop at stopAt
	stopAt     time.Duration
	probeAt    time.Duration
}

// loadRuns takes the runs that the disk holds.
func (h *Host) loadRuns(runs []wire.StationRun) {
	for _, r := range runs {
		if r.Station == h.Self {
			h.fence.run = r.Run
			continue
		}
		p := h.peer(r.Station)
		p.run, p.savedRun = r.Run, r.Run
	}
}

// firstRun takes a run by the view's incarnation, and above the one on the disk.
func (h *Host) firstRun(now node.Now, v *view.View) {
	incarnation := uint64(min(v.Nodes[h.Self.Name()].Incarnation, lastIncarnation))
	h.fence.startupUntil = now.Mono + startupSpan
	above := h.fence.run
	if slices.ContainsFunc(h.store.copies, h.moved) {
		above += leadOfAMove << runRandomBits
	}
	h.beginRun(now, max(above, incarnation<<(runCounterBits+runRandomBits)))
}

// beginRun takes a run above a given one. Log statuses that were given to the former run do not count for it.
func (h *Host) beginRun(now node.Now, above uint64) {
	run := (above>>runRandomBits+1)<<runRandomBits | h.Run%(1<<runRandomBits)
	h.fence.run, h.fence.signature = run, h.signRun(run)
	h.store.saveRuns(now, func(node.Now) { h.fence.savedRun = run })
	for _, g := range h.groups {
		g.rejoiner.forgetAll()
	}
}

// handleHigherRun is called when a peer knows a higher run of this station. That means a later process, and this one
// stops. But a process that has just started and has taken no part in Raft picks a higher run instead, since its
// disk and its view may both have been out of date.
func (h *Host) handleHigherRun(now node.Now, by *peer, run uint64) {
	if !h.starting(now) {
		h.supersede(now, fmt.Errorf("%w: %s knows of another process that was started as %s; starting this one again would take its place",
			ErrSuperseded, by.name, h.Self.Name()))
		return
	}
	h.markLeftBehind()
	h.beginRun(now, run)
}

// handleUnsignedRun is handleHigherRun for a run that may be invented, or else was saved before runs were signed.
// A process that has just started goes above it, since the peer would ignore it otherwise, but only once for each peer.
// Any other ignores it, unless its folder is from before runs were signed: then it stops, once.
func (h *Host) handleUnsignedRun(now node.Now, by *peer, run uint64) {
	if h.fence.mayBeBehind && !h.starting(now) {
		h.fence.mayBeBehind = false
		h.markLeftBehind()
		h.store.saveRuns(now, func(now node.Now) { h.handleHigherRun(now, by, run) })
	}
	if !h.starting(now) || by.namedUnsigned || run>>(runCounterBits+runRandomBits) >= lastIncarnation {
		return
	}
	// The peer may have sent the signature only to an earlier process. It would show that this folder was left behind.
	if h.fence.followsSigned {
		by.out.WantSigned, by.mustSend = true, true
		if by.signatureDue = cmp.Or(by.signatureDue, now.Mono+signatureWait); now.Mono < by.signatureDue {
			return
		}
	}
	by.namedUnsigned = true
	if !h.fence.followsSigned {
		h.markLeftBehind()
	}
	h.beginRun(now, run)
}

func (h *Host) starting(now node.Now) bool {
	return !h.fence.participated && now.Mono < h.fence.startupUntil
}

// supersede stops the station. One that has taken part in a log may have forked it, which the coordinators
// can learn only from its heartbeats (coordinator/groups/forks.go). So at first it only leaves its groups.
func (h *Host) supersede(now node.Now, err error) {
	if f := &h.fence; f.participated && h.MustReport != nil {
		h.Log.Warn("the station has left its groups, and stops once it has reported to the coordinators", "error", err)
		h.stopped = true
		f.superseded, f.stopAt = err, now.Mono+reportSpan
		for _, g := range h.groups {
			g.forgetLeader(now)
		}
		return
	}
	h.stop(err)
}

// awaitReport stops a superseded process when it has tried for long enough to reach the coordinators. Until then it returns how long to sleep.
func (h *Host) awaitReport(now node.Now) time.Duration {
	f := &h.fence
	if h.MustReport(slices.ContainsFunc(h.groups, (*Group).mayHaveForked)) {
		f.stopAt = now.Mono + reportSpan
	}
	if now.Mono >= f.stopAt {
		h.stop(f.superseded)
		return time.Hour
	}
	if now.Mono >= f.probeAt {
		f.probeAt = now.Mono + probeInterval
		for _, p := range h.peers {
			if !p.hasFenced && h.sharesGroup(p.id) { // The message has no number, so all drop it. One that has fenced this run replies.
				h.Env.Send(p.name, &wire.Raft{From: h.Self, Run: f.run})
			}
		}
	}
	return min(f.stopAt, f.probeAt) - now.Mono
}

// mayHaveForked is for a superseded process. It takes copies of two members to fork a log, and a member that has fenced this
// process names the other's run too. A log that has ended does not count, since the coordinators take no report of it.
func (g *Group) mayHaveForked() bool {
	told := slices.ContainsFunc(g.host.peers, func(p *peer) bool { return p.hasFenced && g.includes(p.id) })
	return g.End() == 0 && (!told || len(g.restarted) > 0)
}

// Superseded reports whether the station has left its groups to a later process, and is about to stop.
func (h *Host) Superseded() bool { return h.fence.superseded != nil }

// raiseRun fences all of a peer's runs below a given one, and forgets what came from them or was meant for them.
func (h *Host) raiseRun(now node.Now, p *peer, run uint64) {
	if p.run != 0 {
		p.discard()
		h.peerLost(now, p.id)
		for _, g := range h.groups {
			g.noteRestart(now, p.id)
		}
	}
	p.run, p.signature = run, nil
	clear(p.shown)
	p.number = 0
	p.clock = clustertime.Peer{}
	h.store.saveRuns(now, func(node.Now) {
		p.savedRun = run
		h.resendStatuses(p)
	})
	for _, g := range h.groups {
		g.rejoiner.forget(p.id)
	}
}

// resendStatuses repeats the log statuses that a peer was given before its run was saved, which it could not count.
func (h *Host) resendStatuses(p *peer) {
	for _, g := range h.groups {
		if g.includes(p.id) {
			h.sendStatus(p, g.ID, g.Epoch, false)
		}
	}
}

// learnRuns adopts the run numbers that a peer knows of other stations.
func (h *Host) learnRuns(now node.Now, runs []wire.StationRun, signed []wire.SignedRun) {
	for _, r := range runs {
		if r.Station == h.Self {
			continue
		}
		p := h.findPeer(r.Station)
		if p == nil {
			p = h.peer(r.Station)
			p.indirect = true
			p.heardAt = now.Mono
		}
		p.namedAt = now.Mono
		if r.Run > p.run {
			h.raiseRun(now, p, r.Run)
			p.signature = signatureOf(signed, p.id)
		}
	}
}

// appendRuns lists the runs that a peer is told of. Indirect knowledge is passed on only about
// stations that share a group with this one, or every run would spread through the whole city.
func (h *Host) appendRuns(runs []wire.StationRun, to city.StationID) []wire.StationRun {
	for _, p := range h.peers {
		if p.id != to && p.run != 0 && (p.signature != nil || h.Notary == nil) && (!p.indirect || h.sharesGroup(p.id)) {
			runs = append(runs, wire.StationRun{Station: p.id, Run: p.run})
		}
	}
	return runs
}

// knownRuns lists the runs that are saved, this station's among them.
func (h *Host) knownRuns() []wire.StationRun {
	runs := []wire.StationRun{{Station: h.Self, Run: h.fence.run}}
	for _, p := range h.peers {
		runs = append(runs, wire.StationRun{Station: p.id, Run: p.run})
	}
	return runs
}
