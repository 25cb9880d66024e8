package quorum

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/wire"
)

// A raftNode stands for etcd. It elects and replicates in whole steps, with pre-votes and a leader that needs a quorum.
type raftNode struct {
	run, generation uint64
	leader          *raftNode
	timeout         time.Duration // when it gives up its leader, or stands
	heard           time.Duration
	applied         []entry

	// While it leads.
	write            []entry // the log up to the write that waits to be acknowledged
	since            time.Duration
	writeAt          time.Duration
	set              InSync
	obstacle         string
	awaited          uint64 // the index of a user's write, which waits for the witnesses too
	asked            time.Duration
	waived, answered bool
	panel            *Panel // in the write
}

func (d *modelDisk) last() Position {
	if len(d.log) == 0 {
		return Position{}
	}
	return Position{d.log[len(d.log)-1].term, uint64(len(d.log))}
}

func (d *modelDisk) panel() *Panel {
	if len(d.log) == 0 {
		return &firstPanel
	}
	return d.log[len(d.log)-1].panel
}

func (p *process) describeLog() Log {
	log := Log{Last: p.disk.last(), Revision: int64(len(p.disk.log)), Panel: *p.disk.panel()}
	if p.founded && len(p.disk.log) > 0 {
		log.Founding = Founding{"the cluster", true}
	}
	return log
}

func (p *process) appendEntry() {
	p.disk.log = append(slices.Clip(p.disk.log), entry{p.disk.term, p.newID(), p.disk.panel()})
}

func (p *process) startRaft(run uint64) {
	p.raft = &raftNode{run: run, generation: GenerationOf(p.disk.term), timeout: p.now + election + p.upTo(election)}
	p.say("%s enters Raft in generation %d", p.name, p.raft.generation)
}

// talksTo reports whether Raft's messages pass both ways between two processes.
func (p *process) talksTo(q *process) bool {
	return q.name != p.name && q.working() && q.raft != nil && q.raft.generation == p.raft.generation &&
		p.connects(q) && q.connects(p) &&
		p.member.own.Holders[q.name].Run == q.raft.run && q.member.own.Holders[p.name].Run == p.raft.run
}

func (p *process) runRaft() {
	r := p.raft
	if p.now >= r.timeout {
		r.leader, r.timeout = nil, p.now+election+p.upTo(election)
		p.stand()
	}
	if r.leader == r {
		p.replicate()
	}
	if r.leader == r {
		p.serveWrites()
	}
}

func (p *process) stand() {
	for _, q := range p.processes {
		if !p.talksTo(q) || q.raft.leader != nil && p.now-q.raft.heard < election || p.disk.last().Compare(q.disk.last()) < 0 {
			continue
		}
		p.disk.term = max(p.disk.term, q.disk.term) + 1
		q.disk.term, q.raft.leader = p.disk.term, nil
		p.appendEntry()
		p.raft.leader, p.raft.heard, p.raft.write, p.raft.writeAt = p.raft, p.now, nil, 0
		p.raft.set = InSync{Announced: wire.InSyncSet{Generation: p.raft.generation, Term: p.disk.term}, Panel: *p.disk.panel()}
		p.raft.awaited, p.raft.waived, p.raft.answered, p.raft.panel = 0, false, false, nil
		p.say("%s leads in term %x", p.name, p.disk.term)
		return
	}
}

func (p *process) replicate() {
	for _, q := range p.processes {
		switch {
		case !p.talksTo(q) || p.random.IntN(3) == 0:
		case q.disk.term > p.disk.term:
			p.disk.term, p.raft.leader = q.disk.term, nil
			return
		case !extends(p.disk.log, q.raft.applied) && !p.forced:
			p.fail("%s has applied an entry that its leader lacks", q.name)
		default:
			q.disk.log, q.disk.term, q.raft.leader = p.disk.log, p.disk.term, p.raft
			for _, r := range []*raftNode{p.raft, q.raft} {
				r.applied, r.heard, r.timeout = p.disk.log, p.now, p.now+election+p.upTo(election)
			}
		}
	}
}

// commits reports whether the process could commit a write just now.
func (p *process) commits() bool {
	follows := func(q, leader *process) bool {
		return q.talksTo(leader) && leader.raft.leader == leader.raft && q.raft.leader == leader.raft && extends(q.disk.log, leader.disk.log)
	}
	return p.working() && p.raft != nil && slices.ContainsFunc(p.processes, func(q *process) bool {
		return p.talksTo(q) && (follows(p, q) || follows(q, p))
	})
}

// serveWrites has a leader write again and again, and asks every member whether it has saved each write.
func (p *process) serveWrites() {
	r := p.raft
	if r.awaited != 0 && (r.set.Holds(r.awaited) || r.waived) {
		r.awaited, p.lastWrite = 0, p.now
	}
	if r.write == nil {
		if p.now < r.writeAt {
			return
		}
		p.appendEntry()
		if r.panel = r.set.NextPanel(p.roster, r.waived); r.panel != nil {
			p.say("%s writes the panel %v", p.name, *r.panel)
			p.disk.log[len(p.disk.log)-1].panel = r.panel
			r.set.UsePanel(*r.panel)
		}
		r.write, r.since = p.disk.log, p.now
		r.set.Begin(uint64(len(r.write)))
	}
	if !extends(r.applied, r.write) {
		r.since = p.now
		return
	}
	for _, name := range names {
		if q := p.reach(name); name == p.name {
			r.set.Saved(name, r.run)
		} else if q != nil && p.talksTo(q) && q.raft.leader == r && extends(q.raft.applied, r.write) {
			r.set.Saved(name, q.raft.run)
		}
	}
	late := p.now-r.since >= LagLimit(election)
	if set := r.set.Announce(late); set != nil {
		r.waived = !r.answered && p.status().Waives(set)
		p.consult(set)
	}
	if r.obstacle = ""; r.set.Complete() {
		p.finishWrite()
	}
	if r.write != nil && late && len(r.set.Announced.Runs) == 2 || r.awaited != 0 && p.now-r.asked > 2*election {
		r.obstacle = AwaitingWitnesses("the third")
	}
}

// finishWrite acknowledges a write as the leader's own. Unless a user is already waiting, it is also a user's.
func (p *process) finishWrite() {
	r := p.raft
	r.set.Finish()
	p.acknowledge(r.write)
	r.write, r.writeAt = nil, p.now+p.upTo(election)
	if r.panel != nil {
		p.consult(r.set.Renew())
	}
	if r.awaited == 0 {
		set, index := r.set.Advance()
		r.awaited, r.asked = index, p.now
		p.consult(set)
	}
}

func (p *process) consult(set *wire.InSyncSet) {
	r := p.raft
	if set == nil {
		return
	}
	p.askWitnesses(r.set.Panel, wire.WitnessRequest{InSync: set}, func(reply wire.WitnessReply) {
		if !reply.Granted {
			p.say("the witnesses refuse the set of %s", p.name)
			p.member.Refused(r.run, reply.Record)
		} else if set.Compare(r.set.Announced) == 0 {
			r.set.Recorded()
			r.waived, r.answered = false, true
		}
	})
	if r.waived {
		r.set.Waive()
	}
}
