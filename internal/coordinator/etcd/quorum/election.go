package quorum

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/wire"
)

// A consultation is a member's latest request to the witnesses, and what they have said.
type consultation struct {
	asked    bool
	panel    Panel
	promise  wire.Promise // zero if it only reads their record
	since    time.Duration
	answered bool
	granted  bool
	record   wire.WitnessRecord
}

// Witnessed notes the reply of most witnesses to the latest request.
func (m *Member) Witnessed(reply wire.WitnessReply) {
	m.witnesses.answered, m.witnesses.granted, m.witnesses.record = true, reply.Granted, reply.Record
}

func latestGeneration(r wire.WitnessRecord) uint64 {
	return max(r.Promise.Generation, r.InSync.Generation)
}

// elect counts the member's votes if it is a candidate. It stands only if the peers that are waiting would be enough to win.
func (m *Member) elect(now time.Duration, seen int64) Step {
	var voters []Status
	if m.own.stands() && m.own.Holders == nil {
		voters = m.peersThat(func(peer Status) bool { return peer.Generation == m.own.Generation && peer.Vote == m.own.Run })
	}
	var waiting []Status
	if m.Status(now).Waiting {
		waiting = m.peersThat(func(peer Status) bool { return peer.Waiting })
	}
	if len(waiting) == 0 {
		m.alone = now
	} else if m.failed && now-m.alone < holdBack*m.election {
		waiting = nil
	}
	m.obstacle = obstacle{text: awaitingPeers}
	promise := wire.Promise{Generation: m.own.Generation, Run: m.own.Run}
	switch {
	case len(voters) == 2:
		return m.begin(voters)
	case len(waiting) == 2:
		return m.stand()
	case len(voters)+len(waiting) == 0:
		m.witnesses = consultation{}
	case now-m.since < LagLimit(m.election) && (len(voters) == 0 || len(m.answering()) == 2): // the third may be a moment behind
	case len(voters) == 1 && latestGeneration(m.witnesses.record) <= promise.Generation:
		if m.witnesses.promise != promise || !m.askedFor(voters[0]) {
			return m.ask(now, promise, voters[0])
		}
		if m.mayDoWithoutThird(now, voters[0], seen) && (m.witnesses.granted || !m.witnesses.answered) {
			return m.begin(voters)
		}
		if len(waiting) == 1 && waiting[0].Name != voters[0].Name {
			return m.stand()
		}
	case len(waiting) == 1 && !m.askedFor(waiting[0]):
		return m.ask(now, wire.Promise{}, waiting[0])
	case len(waiting) == 1 && m.mayDoWithoutThird(now, waiting[0], seen):
		return m.stand()
	}
	return Step{}
}

// askedFor reports whether the member has asked the witnesses that it needs in order to go on with a peer.
func (m *Member) askedFor(peer Status) bool {
	return m.witnesses.asked && m.witnesses.panel.Equal(mostAdvanced(m.own, peer).Panel)
}

// ask consults the witnesses that the better of the two logs names.
func (m *Member) ask(now time.Duration, promise wire.Promise, peer Status) Step {
	if w := m.witnesses; w.asked && !w.answered {
		now = w.since // they have been silent since then
	}
	best := mostAdvanced(m.own, peer)
	m.witnesses = consultation{asked: true, panel: best.Panel, promise: promise, since: now}
	step := Step{Action: AskWitnesses, Panel: best.Panel, Request: wire.WitnessRequest{NeedsSet: best.Committed, Cluster: best.KnownCluster()}}
	if promise != (wire.Promise{}) {
		step.Request.Promise = &promise
	}
	return step
}

// mayDoWithoutThird reports whether the witnesses' reply, or an operator's order, lets the member go on with one peer.
// As a guard against two bad disks, the better log must also reach every revision that a node has seen. So two that have both restarted first give the nodes time to say.
func (m *Member) mayDoWithoutThird(now time.Duration, peer Status, seen int64) bool {
	third := m.names[slices.IndexFunc(m.names, func(name string) bool { return name != m.own.Name && name != peer.Name })]
	switch best := mostAdvanced(m.own, peer); {
	case best.Last == Position{}:
		m.obstacle = obstacle{onlyCopy, third}
		return false
	case !m.witnesses.answered && now-m.witnesses.since < witnessWait*m.election:
		return false
	case !m.witnesses.answered:
		m.obstacle = obstacle{awaitingWitnesses, third}
	case !holdsEverything(m.witnesses.record.InSync, m.own, peer) || best.Revision < seen:
		m.obstacle = obstacle{mayBeAhead, third}
	default:
		return len(m.own.EarlierRuns)+len(peer.EarlierRuns) > 0 || now-m.started >= listenFor*m.election
	}
	return m.own.Without == third
}

// forcedLeap is added to a generation that an operator forces. The witnesses cannot be asked then, so it must exceed any that they may have recorded.
const forcedLeap = 1000

// stand picks a generation that no other member can pick, so of two that stand at once, one gets the other's vote.
func (m *Member) stand() Step {
	highest := max(m.own.Generation, latestGeneration(m.witnesses.record))
	for _, peer := range m.answering() {
		highest = max(highest, peer.Generation)
	}
	if m.own.Without != "" && !m.witnesses.answered {
		highest += forcedLeap
	}
	rank := uint64(slices.Index(m.names, m.own.Name))
	return Step{Action: SaveVote, Generation: 3*(highest/3+1) + rank, vote: m.own.Run}
}

// begin starts the generation that the member has won. With three empty disks the cluster is new, and Last is zero.
func (m *Member) begin(voters []Status) Step {
	all := append([]Status{m.own}, voters...)
	best := mostAdvanced(all...)
	if best.Last == (Position{}) && slices.ContainsFunc(all, func(s Status) bool { return s.Damage != "" }) {
		return Step{Action: AllDamaged}
	}
	holders := map[string]Incarnation{}
	for _, s := range all {
		holders[s.Name] = Incarnation{FirstTerm(m.own.Generation), s.Run}
	}
	return Step{Action: Begin, Generation: m.own.Generation, From: best.Name, Last: best.Last, Holders: holders, without: m.own.Without}
}

// mostAdvanced returns the first of those with the most advanced log.
func mostAdvanced(all ...Status) Status {
	return slices.MaxFunc(all, func(a, b Status) int { return a.Last.Compare(b.Last) })
}
