package quorum

import (
	"slices"
	"time"
)

// majority is how many members commit a write.
func (m *Member) majority() int { return len(m.names)/2 + 1 }

// needed is how many members begin a generation: all three, or four of five. That many include two of every majority, and so a good disk with each write.
func (m *Member) needed() int { return m.majority() + 1 }

// elect counts the member's votes if it is a candidate. It stands only if the peers that would vote are enough to win.
func (m *Member) elect(now time.Duration) Step {
	var voters []Status
	if m.own.stands() && m.own.Holders == nil {
		voters = m.peersThat(func(peer Status) bool { return peer.Generation == m.own.Generation && peer.Vote == m.own.Run })
	}
	var willing []Status
	if m.Status(now).Waiting {
		willing = m.willingPeers(now)
	}
	if !m.suffice(willing) {
		m.alone = now
	}
	m.obstacle = obstacle{awaitsPeers: true}
	late := now-m.since >= m.election/2 // until then, the last of five may be a moment behind
	switch {
	case m.suffice(voters) && (late || len(voters) == len(m.answering())):
		return m.begin(voters)
	case m.suffice(willing) && !(m.failed && now-m.alone < holdBack*m.election):
		return m.stand()
	case 1+len(willing) >= m.needed() && !m.suffice(willing):
		m.obstacle = obstacle{text: m.describeBadDisks(willing)}
		return Step{Action: Alarm}
	}
	return Step{}
}

// willingPeers returns those that would vote for the member. Those in Raft would have to leave it, and nobody would lead meanwhile.
// That is worth it only if too few are there to begin a generation, so that the member adds to them. A peer that is still copying a log gets far longer to arrive.
func (m *Member) willingPeers(now time.Duration) []Status {
	leaves := func(peer Status) bool { return peer.led() && 1+peer.Company < m.needed() }
	holdsUp := func(peer Status) bool {
		return peer.Running && !leaves(peer) || !peer.Running && !peer.Waiting && now-m.since < maxPatience*m.election
	}
	calls := m.impatient(now) && !slices.ContainsFunc(m.answering(), holdsUp)
	return m.peersThat(func(peer Status) bool { return peer.Waiting || calls && leaves(peer) })
}

// suffice reports whether the member and some peers may begin a generation. Disks that are known to be bad must leave a majority, which
// shares a disk with every other. Before a cluster has been created there is nothing to lose, and an empty disk is not bad.
func (m *Member) suffice(peers []Status) bool {
	all := append([]Status{m.own}, peers...)
	used := slices.ContainsFunc(all, func(s Status) bool { return s.Cluster != "" || s.Damage != "" })
	return len(all) >= m.needed() && (!used || len(slices.DeleteFunc(all, Status.lacksLog)) >= m.majority())
}

// stand picks a generation that no other member can pick, so of two that stand at once, one gets the other's vote.
func (m *Member) stand() Step {
	highest := m.own.Generation
	for _, peer := range m.answering() {
		highest = max(highest, peer.Generation)
	}
	count, rank := uint64(len(m.names)), uint64(slices.Index(m.names, m.own.Name))
	return Step{Action: SaveVote, Generation: count*(highest/count+1) + rank, vote: m.own.Run}
}

// begin starts the generation that the member has won. If all disks are empty, Last is zero.
func (m *Member) begin(voters []Status) Step {
	all := append([]Status{m.own}, voters...)
	best := slices.MaxFunc(all, func(a, b Status) int { return a.Last.Compare(b.Last) })
	holders := map[string]Incarnation{}
	for _, s := range all {
		holders[s.Name] = Incarnation{FirstTerm(m.own.Generation), s.Run}
	}
	return Step{Action: Begin, Generation: m.own.Generation, From: best.Name, Last: best.Last, Holders: holders}
}
