package quorum

import (
	"slices"
	"time"
)

// elect returns the next step towards a new generation, for a member that is out of Raft and cannot join. A candidate with enough
// votes begins the generation. Otherwise the member stands, but only if the peers that would vote are enough to win. If they are
// enough in number, and too many of their disks are bad, it raises the alarm.
func (m *Member) elect(now time.Duration) Step {
	answering := append(m.answering(), m.own)
	sets := m.electorates(answering)
	m.obstacle = obstacle{awaits: sets}
	var voters, willing []Status
	if m.own.stands() && m.own.Holders == nil {
		voters = append([]Status{m.own}, m.peersThat(func(peer Status) bool {
			return peer.Generation == m.own.Generation && peer.Vote == m.own.Run && m.own.Ballot.counts(peer)
		})...)
	}
	if m.isWaiting(now) && inAny(sets, m.own.Name) && !m.displaced() {
		willing = append(m.willingPeers(now, sets), m.own)
	}
	couldWin := m.suffice(willing)
	if !couldWin {
		m.alone = now
	}
	switch {
	case m.suffice(voters) && (len(voters) == len(answering) || now-m.since >= m.waitForVotes(voters, answering)):
		return m.begin(voters)
	case couldWin && !(m.failed && now-m.alone < holdBack*m.election):
		return m.stand(answering, sets)
	case !couldWin && m.areEnough(willing):
		m.obstacle = obstacle{text: m.describeBadDisks(willing)}
		return Step{Action: Alarm}
	}
	return Step{}
}

// waitForVotes returns how long a candidate that has enough votes waits for the rest, who may be a moment behind. It waits longer
// if their votes would change the next set of voters.
func (m *Member) waitForVotes(voters, answering []Status) time.Duration {
	if slices.Equal(m.nextMembership(voters).Voters, m.nextMembership(answering).Voters) {
		return m.election / 2
	}
	return m.patience * 2 / 3
}

// willingPeers returns the peers that would vote for the member. A peer in Raft would have to leave Raft to vote, and nobody
// would lead meanwhile. That cost is accepted for a change of the membership, or if the peers in Raft are too few to begin a
// generation without this member. A peer that is still copying a log is waited for much longer.
func (m *Member) willingPeers(now time.Duration, sets [][]string) []Status {
	if m.change.started {
		return m.peersThat(func(peer Status) bool { return peer.Waiting || peer.Running })
	}
	leaves := func(peer Status) bool { return peer.led() && 1+peer.Company < needed(peer.Voters) }
	holdsUp := func(peer Status) bool {
		return inAny(sets, peer.Name) && (peer.Running && !leaves(peer) || !peer.Running && !peer.Waiting && now-m.since < maxPatience*m.election)
	}
	calls := m.impatient(now) && !slices.ContainsFunc(m.answering(), holdsUp)
	return m.peersThat(func(peer Status) bool { return peer.Waiting || calls && leaves(peer) })
}

// areEnough reports whether some members could begin a generation, if none of their disks were known to be bad.
func (m *Member) areEnough(members []Status) bool {
	return m.eachElectorate(members, func(set []string) bool { return countIn(set, members) >= needed(set) })
}

// suffice reports whether some members may begin a generation. They must be enough, and those whose disks are not known to be bad
// must include one of every majority. Before a cluster has been created there is nothing to lose, and an empty disk is not bad.
func (m *Member) suffice(members []Status) bool {
	used := slices.ContainsFunc(members, func(s Status) bool { return s.Cluster != "" || s.Damage != "" })
	withLogs := slices.DeleteFunc(slices.Clone(members), Status.lacksLog)
	return m.eachElectorate(members, func(set []string) bool {
		return countIn(set, members) >= needed(set) && (!used || countIn(set, withLogs) >= needed(set)-1)
	})
}

// eachElectorate reports whether every electorate of some members passes a test. An electorate need not pass if a majority of it
// is among the members and is sure of its logs (stay.go).
func (m *Member) eachElectorate(members []Status, passes func(set []string) bool) bool {
	if len(members) == 0 {
		return false
	}
	group := sure(members)
	return !slices.ContainsFunc(m.electorates(members), func(set []string) bool { return countIn(set, group) < majority(set) && !passes(set) })
}

// stand returns the step by which the member becomes a candidate. It picks a generation above all that it has heard of, and one
// that no other member can pick, as with Paxos ballots. So of two that stand at once, the lower votes for the higher.
func (m *Member) stand(answering []Status, sets [][]string) Step {
	var highest uint64
	for _, s := range answering {
		highest = max(highest, s.Generation)
	}
	electors := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
	count, rank := uint64(len(electors)), uint64(slices.Index(electors, m.own.Name))
	return Step{Action: SaveVote, Generation: count*(highest/count+1) + rank, vote: m.own.Run, ballot: ballotOf(answering)}
}

// begin returns the step that starts the generation which the member has won, from the best log among its voters. If all their
// disks are empty, the step's Last is zero.
func (m *Member) begin(voters []Status) Step {
	best := bestLog(voters)
	holders := map[string]Incarnation{}
	for _, s := range voters {
		holders[s.Name] = Incarnation{FirstTerm(m.own.Generation), s.Run}
	}
	return Step{Action: Begin, Generation: m.own.Generation, From: best.Name, Last: best.Last, Holders: holders, Membership: m.nextMembership(voters)}
}
