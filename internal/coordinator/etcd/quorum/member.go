package quorum

import (
	"maps"
	"slices"
	"time"
)

// Waits, in units of etcd's election timeout.
const (
	firstElection = 3  // etcd's first election after a start takes up to two
	lastChance    = 4  // for a majority that may be in Raft to elect a leader, once a peer could begin a generation with them
	holdBack      = 2  // for a peer to stand, before a member whose last copy failed stands itself
	minPatience   = 3  // for a vote to lead to a new generation. It doubles each time that this runs out, since a copy may be long.
	maxPatience   = 48 // so that a member that stalls is never waited for without end
)

// A Member makes one coordinator's decisions. Its methods must be called one at a time.
type Member struct {
	names    []string // of all, sorted
	election time.Duration

	own      Status
	peers    map[string]Status // those that answer
	held     uint64            // its incarnation's number when it last entered Raft
	busy     bool              // a step is being taken
	since    time.Duration     // when it last inspected its disk, voted or took a log
	patience time.Duration
	failed   bool          // its last attempt to take a log
	alone    time.Duration // when it last had too few peers to stand with
	ledUntil time.Duration // when it last knew of a leader
	calledAt time.Duration // since when it has been awake without one, while a peer could begin a generation with it
	ranAt    time.Duration // when it last looked for a step in Raft

	obstacle obstacle
}

// NewMember returns one of three or five members. It does nothing before Opened.
func NewMember(name string, names []string, election time.Duration) *Member {
	return &Member{
		names: slices.Sorted(slices.Values(names)), election: election,
		own: Status{Name: name}, peers: map[string]Status{}, busy: true, obstacle: obstacle{text: busyWithDisk},
	}
}

// Opened gives a member that is out of Raft a new run, and what its disk holds: a log, and the generation of its term or vote.
func (m *Member) Opened(now time.Duration, run uint64, log Log, generation uint64) {
	m.own.Run, m.own.Log = run, log
	m.own.Generation = max(m.own.Generation, generation)
	m.busy, m.since, m.patience = false, now, minPatience*m.election
}

// Status is what the member tells its peers. They must not change it.
func (m *Member) Status(now time.Duration) Status {
	s := m.own
	s.Members = len(m.names)
	s.Waiting = !m.busy && !s.Running && (s.Vote == 0 || m.impatient(now))
	s.HearsEnough = s.Waiting && m.hearsEnough()
	return s
}

func (m *Member) hearsEnough() bool { return 1+len(m.answering()) >= m.needed() }

func (m *Member) impatient(now time.Duration) bool { return now-m.since >= m.patience }

// Hear notes a peer's status.
func (m *Member) Hear(peer Status) { m.peers[peer.Name] = peer }

// Miss notes that a peer did not answer.
func (m *Member) Miss(name string) { delete(m.peers, name) }

// Register gives a name to a peer that is joining, if its number is higher than the holder's.
func (m *Member) Register(name string, joining Incarnation) (replaced bool) {
	if !m.own.Running || joining.Number <= max(m.own.Holders[name].Number, FirstTerm(m.own.Generation)) {
		return false
	}
	m.own.Holders = maps.Clone(m.own.Holders)
	m.own.Holders[name] = joining
	return true
}

// Next returns the member's next step. It is told whether etcd knows of a leader.
func (m *Member) Next(now time.Duration, led bool) (step Step) {
	switch {
	case m.busy:
		return Step{}
	case slices.ContainsFunc(m.answering(), m.supersededAt):
		step.Action = Superseded
	case m.own.Running:
		step = m.whileRunning(now, led)
	default:
		step = m.whileOut(now)
	}
	if m.busy = step.Action > Alarm; m.busy {
		m.obstacle = obstacle{text: busyWithDisk}
	}
	return step
}

// Done notes that a step has ended. If the step was to take a log, log describes what the disk now holds.
func (m *Member) Done(now time.Duration, step Step, log Log, err error) {
	m.busy = false
	if step.Action == Begin || step.Action == Copy || step.Action == Join {
		m.own.Log, m.own.Holders, m.failed, m.alone = log, nil, err != nil, now
		m.own.Generation = max(m.own.Generation, GenerationOf(log.Last.Term))
	}
	if err != nil {
		m.own.Vote = 0 // so that the others can try with another candidate
		m.obstacle = obstacle{text: lastStepFailed + err.Error()}
		return
	}
	switch step.Action {
	case SaveVote:
		if m.own.Vote != 0 && m.impatient(now) {
			m.patience = min(2*m.patience, maxPatience*m.election)
		}
		m.own.Generation, m.own.Vote, m.own.Holders, m.since = step.Generation, step.vote, nil, now
	case Begin, Copy, Join:
		m.own.Holders, m.since = step.Holders, now
	case Start:
		m.own.Running, m.own.Leaderless, m.own.Vote = true, true, 0
		m.held, m.ledUntil = m.own.Holders[m.own.Name].Number, now+(firstElection-1)*m.election
		m.obstacle = obstacle{}
	}
}

// answering returns the statuses of the peers that answer and are no strangers, by name.
func (m *Member) answering() (peers []Status) {
	for _, name := range m.names {
		if peer, ok := m.peers[name]; ok && !m.isStranger(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (m *Member) peersThat(test func(Status) bool) []Status {
	return slices.DeleteFunc(m.answering(), func(peer Status) bool { return !test(peer) })
}

// supersededAt reports whether a peer has given this member's name to another process since this one entered Raft.
func (m *Member) supersededAt(peer Status) bool {
	holder := peer.Holders[m.own.Name]
	return m.held != 0 && peer.Running && holder.Number > m.held && holder.Run != m.own.Run && !slices.Contains(m.own.EarlierRuns, holder.Run)
}

// whileRunning takes the member out of Raft when its generation is over, or when it can elect no leader and a peer could vote with it.
// There is no way back, so it stays while too few answer for a generation to begin.
// If a majority may still be in Raft, they get time for an election first: the peer may die again, and they could not begin without it.
func (m *Member) whileRunning(now time.Duration, led bool) Step {
	if m.own.Leaderless = !led; led {
		m.ledUntil = now
	}
	stuck := now-m.ledUntil >= m.election
	calls := func(peer Status) bool { return peer.Waiting && (peer.HearsEnough || m.hearsEnough()) }
	called := slices.ContainsFunc(m.answering(), calls)
	if paused := now-m.ranAt >= m.election; led || paused || !called {
		m.calledAt = now
	}
	m.ranAt = now
	out := m.peersThat(func(peer Status) bool { return !peer.Running })
	hopeless := len(m.names)-len(out) < m.majority() || now-m.calledAt >= lastChance*m.election
	if called && stuck && hopeless || slices.ContainsFunc(m.answering(), func(peer Status) bool { return peer.Generation > m.own.Generation }) {
		m.own = Status{
			Name: m.own.Name, EarlierRuns: append(m.own.EarlierRuns, m.own.Run), Generation: m.own.Generation,
			Log: Log{Founding: m.own.Founding},
		}
		return Step{Action: Leave}
	}
	if m.obstacle = (obstacle{}); stuck {
		m.obstacle = obstacle{awaitsPeers: true}
	}
	m.own.Company = len(m.peersThat(m.runsWith))
	return Step{}
}

func (m *Member) runsWith(peer Status) bool { return peer.Running && peer.admits(m.own) }

// whileOut returns the first step that applies to a member that is out of Raft.
func (m *Member) whileOut(now time.Duration) Step {
	own := m.own
	for _, peer := range m.answering() {
		if peer.stands() && peer.Generation > own.Generation {
			return Step{Action: SaveVote, Generation: peer.Generation, vote: peer.Run}
		}
	}
	for _, peer := range m.peersThat(func(peer Status) bool { return peer.admits(own) }) {
		if own.admits(peer) {
			return Step{Action: Start, Generation: own.Generation}
		}
		if counted := peer.Holders[own.Name].Number == FirstTerm(own.Generation); counted && (own.Vote != 0 || peer.led()) {
			return Step{Action: Copy, Generation: own.Generation, From: peer.Name, Holders: peer.Holders}
		}
	}
	led := m.peersThat(func(peer Status) bool { return peer.led() && peer.Generation >= own.Generation })
	if len(led) == len(m.names)-1 && !slices.ContainsFunc(led, func(peer Status) bool { return peer.Generation != led[0].Generation }) {
		return m.join(led)
	}
	return m.elect(now)
}

func (m *Member) join(peers []Status) Step {
	generation, holders := peers[0].Generation, map[string]Incarnation{}
	number := FirstTerm(generation)
	for _, peer := range peers {
		holders[peer.Name] = peer.Holders[peer.Name]
		number = max(number, peer.Holders[m.own.Name].Number)
	}
	holders[m.own.Name] = Incarnation{number + 1, m.own.Run}
	return Step{Action: Join, Generation: generation, Holders: holders}
}
