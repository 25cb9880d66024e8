package quorum

import (
	"maps"
	"slices"
	"time"
)

// Waits, in units of etcd's election timeout.
const (
	firstElection = 3  // for etcd's first election after a start, which takes up to two
	lastChance    = 4  // for a majority that may be in Raft to elect a leader, once a peer could begin a generation with them
	holdBack      = 2  // for a peer to stand, before a member whose last copy failed stands itself
	minPatience   = 3  // for a vote to lead to a new generation. It doubles each time that this runs out, since a copy may be long.
	maxPatience   = 48 // so that a member that stalls is never waited for without end
)

// readsInACopy is how many times longer it takes to copy a log than to leave Raft and read one.
const readsInACopy = 4

// A Member makes one coordinator's decisions. Its methods must be called one at a time.
type Member struct {
	flags    map[string]Place // where the coordinators are, by the flags that it was started with
	election time.Duration

	newest Membership       // the newest membership that it has seen
	places map[string]Place // from newest, flags and any order
	names  []string         // of the peers that it asks, sorted
	change change

	own      Status
	peers    map[string]*Status // the peers that answer
	held     uint64             // its incarnation's number when it last entered Raft
	reached  Position           // where its log last ended
	busy     bool               // a step is being taken
	since    time.Duration      // when it last inspected its disk, voted or took a log
	patience time.Duration
	failed   bool          // its last attempt to take a log has failed
	alone    time.Duration // when it last had too few peers to stand with
	ledUntil time.Duration // when it last knew of a leader
	calledAt time.Duration // since when it has run without a leader, while a waiting peer could begin a generation with it
	ranAt    time.Duration // when it last looked for a step in Raft

	obstacle obstacle
}

// NewMember returns a member, given the places in its flags. It does nothing before Opened.
func NewMember(name string, flags map[string]Place, election time.Duration) *Member {
	m := &Member{
		flags: flags, election: election, own: Status{Name: name, Founders: slices.Sorted(maps.Keys(flags))},
		peers: map[string]*Status{}, busy: true, obstacle: obstacle{text: busyWithDisk},
	}
	m.locate()
	return m
}

// Opened gives a member that is out of Raft a new run, and what its disk holds: a log, and the generation of its term or vote.
func (m *Member) Opened(now time.Duration, run uint64, log Log, generation uint64) {
	m.own.Run = run
	m.noteLog(log)
	m.own.Generation = max(m.own.Generation, generation)
	m.busy, m.since, m.patience = false, now, minPatience*m.election
	// The patience grows with the time that leaving Raft took, or copying a large store would outlast the first votes.
	if len(m.own.EarlierRuns) > 0 {
		m.patience = min(m.patience+readsInACopy*(now-m.ranAt), maxPatience*m.election/2)
	}
}

// Status is what the member tells its peers. They must not change it.
func (m *Member) Status(now time.Duration) Status {
	s := m.own
	s.Waiting = m.isWaiting(now)
	s.HearsEnough = s.Waiting && m.areEnough(append(m.answering(), m.own))
	return s
}

func (m *Member) isWaiting(now time.Duration) bool {
	return !m.busy && !m.own.Running && (m.own.Vote == 0 || m.impatient(now))
}

// impatient reports whether the member has waited long enough for its last vote or copy to lead to a generation.
func (m *Member) impatient(now time.Duration) bool { return now-m.since >= m.patience }

// Hear notes the status that a peer gave at a URL.
func (m *Member) Hear(url string, peer Status) {
	if url != m.places[peer.Name].URL || !slices.Contains(m.names, peer.Name) {
		return
	}
	m.peers[peer.Name] = &peer
	if !m.own.hears(peer) {
		m.own.Hears = slices.Sorted(maps.Keys(m.peers))
	}
	if peer.Membership.Generation > m.newest.Generation && !m.isStranger(&peer) {
		m.learn(peer.Membership)
	}
}

// Miss notes that a peer did not answer.
func (m *Member) Miss(name string) {
	if _, answered := m.peers[name]; answered {
		delete(m.peers, name)
		m.own.Hears = slices.Sorted(maps.Keys(m.peers))
	}
}

// Register admits a joining peer under its name, if this member is in Raft, the peer is a voter, and its number is higher than
// the present holder's. It reports whether the holder has changed.
func (m *Member) Register(name string, joining Incarnation) (replaced bool) {
	if !m.own.Running || !slices.Contains(m.own.Voters, name) || joining.Number <= max(m.own.Holders[name].Number, FirstTerm(m.own.Generation)) {
		return false
	}
	m.own.Holders = maps.Clone(m.own.Holders)
	m.own.Holders[name] = joining
	m.enter()
	return true
}

// Next returns the member's next step. It is told whether etcd knows of a leader, and whether that is the member.
func (m *Member) Next(now time.Duration, led, leads bool) (step Step) {
	switch {
	case m.busy:
		return Step{}
	case m.peersThat(m.supersededAt) != nil:
		step.Action = Superseded
	case m.own.Running:
		step = m.whileRunning(now, led, leads)
	default:
		step = m.whileOut(now)
	}
	m.busy = step.Action > Alarm
	if m.busy {
		m.obstacle = obstacle{text: busyWithDisk}
	}
	return step
}

// Done notes that a step has ended. If the step was to take a log, log describes what the disk now holds.
func (m *Member) Done(now time.Duration, step Step, log Log, err error) {
	m.busy = false
	if step.Action == Begin || step.Action == Copy || step.Action == Join {
		m.noteLog(log)
		m.own.Holders, m.failed, m.alone = nil, err != nil, now
		m.own.Generation = max(m.own.Generation, GenerationOf(log.Last.Term))
	}
	if err != nil {
		m.own.Vote = 0 // The vote is withdrawn, so that the others can try with another candidate.
		m.obstacle = obstacle{text: lastStepFailed + err.Error()}
		return
	}
	switch step.Action {
	case SaveVote:
		if m.own.Vote != 0 && m.impatient(now) {
			m.patience = min(2*m.patience, maxPatience*m.election)
		}
		m.own.Generation, m.own.Vote, m.own.Holders, m.since = step.Generation, step.vote, nil, now
		m.own.Ballot, m.own.Stay, m.change.started = step.ballot, m.own.Stay.after(step.ballot), false
	case Begin, Copy, Join:
		m.own.Holders, m.since = step.Holders, now
	case Start:
		m.own.Running, m.own.Leaderless, m.own.Vote = true, true, 0
		m.held, m.ledUntil = m.own.Holders[m.own.Name].Number, now+(firstElection-1)*m.election
		m.obstacle, m.newest, m.own.Ordered, m.change.voters = obstacle{}, m.own.Membership, nil, nil
		m.enter()
		m.locate()
	}
}

// answering returns the statuses of the peers that answer and are no strangers, by name.
func (m *Member) answering() []Status { return m.peersThat(func(Status) bool { return true }) }

// peersThat returns the statuses of the peers that answer, are no strangers, and pass a test.
func (m *Member) peersThat(test func(Status) bool) (peers []Status) {
	for _, name := range m.names {
		peer := m.peers[name]
		if peer == nil || !test(*peer) || m.isStranger(peer) {
			continue
		}
		if peers == nil {
			peers = make([]Status, 0, len(m.peers)+1) // callers add the member itself
		}
		peers = append(peers, *peer)
	}
	return peers
}

// supersededAt reports whether a peer has given this member's name to another process since this one entered Raft.
func (m *Member) supersededAt(peer Status) bool {
	holder := peer.Holders[m.own.Name]
	return m.held != 0 && peer.Running && holder.Number > m.held && holder.Run != m.own.Run && !slices.Contains(m.own.EarlierRuns, holder.Run)
}

// whileRunning returns the step for a member that is in Raft. The member leaves when a peer has voted in a later generation, when
// it leads and a change is due, or when it can elect no leader and a waiting peer could begin a generation with it. It stays
// while too few answer for that. And if a majority may still be in Raft, they first get time for an ordinary election, which is
// quicker.
func (m *Member) whileRunning(now time.Duration, led, leads bool) Step {
	m.own.Leaderless = !led
	if led {
		m.ledUntil = now
	}
	stuck := now-m.ledUntil >= m.election
	calls := func(peer Status) bool {
		return peer.Waiting && slices.Contains(m.own.Voters, peer.Name) && (peer.HearsEnough || m.areEnough(append(m.answering(), m.own)))
	}
	called := !led && m.peersThat(calls) != nil
	paused := now-m.ranAt >= m.election
	if paused || !called {
		m.calledAt = now
	}
	m.ranAt = now
	out := countIn(m.own.Voters, m.peersThat(func(peer Status) bool { return !peer.Running }))
	hopeless := len(m.own.Voters)-out < majority(m.own.Voters) || now-m.calledAt >= lastChance*m.election
	isOver := m.peersThat(func(peer Status) bool { return peer.Generation > m.own.Generation }) != nil
	m.change.started = !isOver && m.changeIsDue(now, leads && !paused)
	if m.change.started || isOver || called && stuck && hopeless {
		return m.leave()
	}
	m.obstacle = (obstacle{})
	if stuck {
		m.obstacle = obstacle{awaits: [][]string{m.own.Voters}}
	}
	m.own.Company = len(m.peersThat(m.runsWith))
	return Step{}
}

func (m *Member) leave() Step {
	own := m.own
	m.own = Status{
		Name: own.Name, Founders: own.Founders, EarlierRuns: append(own.EarlierRuns, own.Run), Generation: own.Generation,
		Log: Log{Founding: own.Founding}, Stay: own.Stay, Cramped: own.Cramped, Hears: own.Hears, Ordered: own.Ordered,
	}
	return Step{Action: Leave}
}

func (m *Member) runsWith(peer Status) bool { return peer.Running && peer.admits(m.own) }

// whileOut returns the step for a member that is out of Raft. In order of preference, it votes for a candidate, enters Raft or
// copies the log of the generation that it has voted in, joins the running voters, or tries an election.
func (m *Member) whileOut(now time.Duration) Step {
	own := m.own
	for _, peer := range m.answering() {
		if peer.stands() && peer.Generation > own.Generation {
			if peer.Ordered != nil {
				m.order(peer.Ordered) // in case the member has to stand in its place
			}
			return Step{Action: SaveVote, Generation: peer.Generation, vote: peer.Run, ballot: peer.Ballot}
		}
	}
	for _, peer := range m.peersThat(func(peer Status) bool { return peer.admits(own) }) {
		counted := peer.Holders[own.Name].Number == FirstTerm(own.Generation)
		switch {
		case own.admits(peer) && m.mayEnter():
			return Step{Action: Start, Generation: own.Generation}
		case !own.admits(peer) && counted && (own.Vote != 0 || peer.led()):
			return Step{Action: Copy, Generation: own.Generation, From: peer.Name, Holders: peer.Holders}
		}
	}
	m.change.started = m.change.started && !m.impatient(now)
	led := m.peersThat(func(peer Status) bool { return peer.led() && peer.Generation >= own.Generation })
	if len(led) > 0 && !m.change.started && !m.displaced() && slices.Contains(led[0].Voters, own.Name) && len(led) == len(led[0].Voters)-1 &&
		!slices.ContainsFunc(led, func(peer Status) bool { return peer.Generation != led[0].Generation }) {
		return m.join(led)
	}
	return m.elect(now)
}

// join returns the step by which the member joins running peers, with an incarnation number above any that they have for its
// name.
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
