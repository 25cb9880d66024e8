package quorum

import (
	"slices"
	"time"
)

// A raftNode stands for etcd. It has pre-votes, and a leader that needs a quorum. Votes and entries reach one peer at a time.
type raftNode struct {
	run, generation uint64
	voters          []string
	leader          *raftNode
	timeout         time.Duration // when it gives up its leader, or stands
	heard           time.Duration
	applied         []entry

	votes   map[string]bool // while it is a candidate
	matched map[string]int  // while it leads: how many entries each peer has said that it has
	writeAt time.Duration
}

func (d *modelDisk) last() Position {
	if len(d.log) == 0 {
		return Position{}
	}
	return Position{d.log[len(d.log)-1].term, uint64(len(d.log))}
}

func (p *process) describeLog() Log {
	log := Log{Last: p.disk.last(), Membership: p.disk.membership}
	if p.disk.written() {
		log.Founding = Founding{Cluster: "the cluster"}
	}
	return log
}

func (d *modelDisk) written() bool { return len(d.log) > 0 && d.log[len(d.log)-1].written }

func (p *process) appendEntry(write bool) {
	p.disk.log = append(slices.Clip(p.disk.log), entry{p.disk.term, p.newID(), write || p.disk.written()})
}

func (p *process) startRaft(run uint64) {
	p.raft = &raftNode{run: run, voters: p.disk.membership.Voters, generation: GenerationOf(p.disk.term), timeout: p.now + election + p.upTo(election)}
	p.say("%s enters Raft in generation %d", p.name, p.raft.generation)
}

// talksTo reports whether Raft's messages pass both ways between two processes.
func (p *process) talksTo(q *process) bool {
	return q.name != p.name && q.working() && q.raft != nil && q.raft.generation == p.raft.generation && slices.Contains(p.raft.voters, q.name) &&
		p.connects(q) && q.connects(p) &&
		p.member.own.Holders[q.name].Run == q.raft.run && q.member.own.Holders[p.name].Run == p.raft.run
}

func (w *world) majority() int { return len(w.names)/2 + 1 }

func (p *process) runRaft() {
	r := p.raft
	if p.now >= r.timeout {
		r.leader, r.votes, r.timeout = nil, nil, p.now+election+p.upTo(election)
		p.stand()
	}
	if r.votes != nil {
		p.askForVotes()
	}
	if r.leader == r {
		p.replicate()
	}
}

func (p *process) mayVoteFor(candidate *process) bool {
	return candidate.talksTo(p) && (p.raft.leader == nil || p.now-p.raft.heard >= election) && candidate.disk.last().Compare(p.disk.last()) >= 0
}

func (p *process) stand() {
	preVotes, term := 1, p.disk.term
	for _, q := range p.processes {
		if q.mayVoteFor(p) {
			preVotes, term = preVotes+1, max(term, q.disk.term)
		}
	}
	if preVotes >= majority(p.raft.voters) {
		p.disk.term, p.disk.voted, p.raft.votes = term+1, true, map[string]bool{p.name: true}
	}
}

func (p *process) enterTerm(term uint64) {
	if term > p.disk.term {
		p.disk.term, p.disk.voted, p.raft.leader, p.raft.votes = term, false, nil, nil
	}
}

func (p *process) askForVotes() {
	r := p.raft
	for _, q := range p.processes {
		if q.mayVoteFor(p) && p.random.IntN(3) > 0 {
			q.enterTerm(p.disk.term)
			if q.disk.term == p.disk.term && !q.disk.voted {
				q.disk.voted, r.votes[q.name], q.raft.timeout = true, true, p.now+election+p.upTo(election)
			}
		}
	}
	if len(r.votes) < majority(p.raft.voters) {
		return
	}
	if p.leaders[p.disk.term] != 0 {
		p.fail("term %x has a second leader", p.disk.term)
	}
	p.leaders[p.disk.term] = r.run
	p.appendEntry(false)
	r.leader, r.votes, r.matched, r.heard, r.timeout = r, nil, map[string]int{}, p.now, p.now+2*election
	p.say("%s leads in term %x", p.name, p.disk.term)
}

// replicate has a leader write again and again, and acknowledge what a majority have said that they have.
func (p *process) replicate() {
	r, reached := p.raft, 1
	if len(r.applied) == len(p.disk.log) && p.now >= r.writeAt {
		p.appendEntry(true)
		r.writeAt = p.now + p.upTo(election)
	}
	for _, q := range p.processes {
		switch {
		case !p.talksTo(q) || p.random.IntN(3) == 0:
		case q.disk.term > p.disk.term:
			p.enterTerm(q.disk.term)
			return
		case !extends(p.disk.log, q.raft.applied):
			p.fail("%s has applied an entry that its leader lacks", q.name)
		case r.matched[q.name] > len(q.disk.log):
			p.fail("%s has lost an entry that it acknowledged to this leader", q.name)
		default:
			q.enterTerm(p.disk.term)
			q.disk.log, r.matched[q.name] = p.disk.log, len(p.disk.log)
			q.raft.leader, q.raft.votes, q.raft.heard, q.raft.timeout = r, nil, p.now, p.now+election+p.upTo(election)
			if len(r.applied) > len(q.raft.applied) {
				q.raft.applied = r.applied
			}
			reached++
		}
	}
	if reached >= majority(p.raft.voters) {
		r.heard, r.timeout = p.now, p.now+election+p.upTo(election)
	}
	have := 1
	for _, entries := range r.matched {
		if entries == len(p.disk.log) {
			have++
		}
	}
	if have >= majority(p.raft.voters) && len(r.applied) < len(p.disk.log) {
		r.applied = p.disk.log
		p.acknowledge(r.applied)
	}
}

// propose has the process's leader append a write, and returns the log up to that. It is nil without a leader.
func (p *process) propose() []entry {
	for _, q := range p.processes {
		if p.working() && p.raft != nil && q.working() && q.raft != nil && p.raft.leader == q.raft && q.raft.leader == q.raft && (q == p || p.talksTo(q)) {
			q.appendEntry(false)
			return q.disk.log
		}
	}
	return nil
}
