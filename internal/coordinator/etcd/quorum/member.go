package quorum

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/wire"
)

// Waits, in units of etcd's election timeout.
const (
	firstElection = 3  // etcd's first election after a start takes up to two
	witnessWait   = 2  // for the witnesses, before the operator is told
	holdBack      = 2  // for a peer to stand, before a member whose last copy failed stands itself
	listenFor     = 4  // for running nodes to find a process that has started. Each may first wait for one that is silent.
	minPatience   = 3  // for a vote to lead to a new generation. It doubles each time that this runs out, since a copy may be long.
	maxPatience   = 48 // so that a member that stalls is never waited for without end
)

// LagLimit is how long two members wait for the third, to save a write or to vote.
func LagLimit(election time.Duration) time.Duration { return election / 2 }

// A Member makes one coordinator's decisions. Its methods must be called one at a time.
type Member struct {
	names    []string // of all three, sorted
	election time.Duration

	own      Status
	peers    map[string]Status // those that answer
	held     uint64            // its incarnation's number when it last entered Raft
	started  time.Duration     // when it first inspected its disk
	busy     bool              // a step is being taken
	since    time.Duration     // when it last inspected its disk, voted or took a log
	patience time.Duration
	failed   bool          // its last attempt to take a log
	alone    time.Duration // when it last had no peer to stand with
	ledUntil time.Duration // when it last knew of a leader
	refused  bool          // the witnesses have refused its in-sync set
	floor    uint64        // the generation that they then knew of

	witnesses consultation
	obstacle  obstacle
}

// NewMember returns one of three members. It does nothing before Opened.
func NewMember(name string, names []string, election time.Duration) *Member {
	return &Member{
		names: slices.Sorted(slices.Values(names)), election: election,
		own: Status{Name: name}, peers: map[string]Status{}, busy: true, obstacle: obstacle{text: busyWithDisk},
	}
}

// Opened gives a member that is out of Raft a new run, and what its disk holds: a log, and the generation of its term or vote.
func (m *Member) Opened(now time.Duration, run uint64, log Log, generation uint64) {
	if len(m.own.EarlierRuns) == 0 {
		m.started = now
	}
	m.own.Run, m.own.Log = run, log
	m.own.Generation = max(m.own.Generation, generation, m.floor)
	m.busy, m.since, m.patience = false, now, minPatience*m.election
	m.witnesses = consultation{}
}

// Status is what the member tells its peers. They must not change it.
func (m *Member) Status(now time.Duration) Status {
	s := m.own
	s.Waiting = !m.busy && !s.Running && (s.Vote == 0 || m.impatient(now))
	return s
}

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

// Refused notes that the witnesses have refused an in-sync set of one of the member's runs. It leaves Raft, and if they know
// of a later generation than its peers do, so will those.
func (m *Member) Refused(run uint64, record wire.WitnessRecord) {
	if run == m.own.Run && m.own.Running {
		m.refused, m.floor = true, latestGeneration(record)
	}
}

// Next returns the member's next step. It is told whether etcd knows of a leader, and the highest revision that any node has seen.
func (m *Member) Next(now time.Duration, led bool, seen int64) (step Step) {
	switch {
	case m.busy:
		return Step{}
	case slices.ContainsFunc(m.answering(), m.supersededAt):
		step.Action = Superseded
	case m.own.Running:
		step = m.whileRunning(now, led)
	default:
		step = m.whileOut(now, seen)
	}
	if m.busy = step.Action > AskWitnesses; m.busy {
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
		m.own.Holders, m.own.Without, m.since = step.Holders, step.without, now
	case Start:
		m.own.Running, m.own.Leaderless, m.own.Vote, m.own.Panel = true, true, 0, Panel{}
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
func (m *Member) whileRunning(now time.Duration, led bool) Step {
	if m.own.Leaderless = !led; led {
		m.ledUntil = now
	}
	stuck := now-m.ledUntil >= m.election
	calls := func(peer Status) bool {
		onlyOther := !led && len(m.answering()) == 1 && !m.own.admits(peer)
		return peer.Generation > m.own.Generation || peer.Waiting && (stuck || onlyOther)
	}
	if m.refused || slices.ContainsFunc(m.answering(), calls) {
		m.own = Status{
			Name: m.own.Name, EarlierRuns: append(m.own.EarlierRuns, m.own.Run), Generation: m.own.Generation,
			Log: Log{Founding: m.own.Founding}, Without: m.own.Without,
		}
		m.refused = false
		return Step{Action: Leave}
	}
	if m.obstacle = (obstacle{}); stuck {
		m.obstacle = obstacle{text: awaitingPeers}
	}
	if len(m.peersThat(m.runsWith)) == 2 {
		m.own.Without = ""
	}
	return Step{}
}

func (m *Member) runsWith(peer Status) bool { return peer.Running && peer.admits(m.own) }

// whileOut returns the first step that applies to a member that is out of Raft.
func (m *Member) whileOut(now time.Duration, seen int64) Step {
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
		if counted := peer.Holders[own.Name].Number == FirstTerm(own.Generation); counted && own.Vote != 0 {
			return Step{Action: Copy, Generation: own.Generation, From: peer.Name, Holders: peer.Holders, without: peer.Without}
		}
	}
	led := m.peersThat(func(peer Status) bool { return peer.Running && !peer.Leaderless && peer.Generation >= own.Generation })
	if len(led) == 2 && led[0].Generation == led[1].Generation {
		return m.join(led[0], led[1])
	}
	return m.elect(now, seen)
}

func (m *Member) join(a, b Status) Step {
	name := m.own.Name
	holders := map[string]Incarnation{a.Name: a.Holders[a.Name], b.Name: b.Holders[b.Name]}
	holders[name] = Incarnation{max(a.Holders[name].Number, b.Holders[name].Number, FirstTerm(a.Generation)) + 1, m.own.Run}
	return Step{Action: Join, Generation: a.Generation, Holders: holders}
}
