package quorum

import (
	"errors"
	"slices"
	"time"
)

// copyLimit is how long a copy waits for a source that has stalled.
const copyLimit = 10 * time.Second

var errStep = errors.New("the step failed")

// A process takes a Member's steps, as package etcd does.
type process struct {
	*world
	name         string
	host         *host
	disk         *modelDisk
	dead, paused bool

	side uint64 // processes on different sides are cut off from each other

	member  *Member
	polling map[string]bool
	raft    *raftNode // nil while it is out of Raft
}

func (p *process) boot() {
	p.member, p.polling = NewMember(p.name, p.host.flags, election), map[string]bool{}
	p.inspect()
}

func (p *process) inspect() {
	p.onDisk(func() {
		p.member.Opened(p.now, p.newID(), p.describeLog(), max(p.disk.generation, GenerationOf(p.disk.term)))
	})
}

func (p *process) leads() bool { return p.raft != nil && p.raft.leader == p.raft }

func (p *process) status() Status { return p.member.Status(p.now) }

// poll asks a peer for its status, which is out of date by the time that it arrives.
func (p *process) poll(name string) {
	p.polling[name] = true
	q := p.reach(name)
	if q == nil {
		p.events = append(p.events, event{p.now + p.upTo(election), func() bool {
			p.member.Miss(name)
			p.polling[name] = false
			return true
		}})
		return
	}
	url, status := q.host.url, q.status()
	p.later(func() {
		p.member.Hear(url, status)
		p.polling[name] = false
	})
}

func (p *process) takeStep() {
	for _, name := range p.member.Peers() {
		if !p.polling[name] {
			p.poll(name)
		}
	}
	p.member.Cramped(p.disk.full)
	step := p.member.Next(p.now, p.raft != nil && p.raft.leader != nil, p.leads())
	switch step.Action {
	case SaveVote:
		p.onDisk(func() {
			p.say("%s votes in generation %d for run %d", p.name, step.Generation, step.vote)
			p.disk.generation = step.Generation
			p.done(step, nil)
		})
	case Begin, Copy:
		p.adopt(step, step.From)
	case Join:
		p.join(step, step.Peers(p.name))
	case Start:
		p.onDisk(func() {
			p.startRaft(p.status().Run)
			p.done(step, nil)
		})
	case Leave:
		p.say("%s leaves Raft", p.name)
		p.raft = nil
		p.member.Left(p.disk.last())
		p.onLeave(p)
		p.inspect()
	case Superseded:
		p.say("%s is superseded", p.name)
		p.dead = true
		if p.hosts[p.name].process == p && !p.replaced {
			p.fail("%s stopped, though no other process has its name", p.name)
		}
		if !slices.ContainsFunc(p.processes, func(q *process) bool { return q.name == p.name && !q.dead }) {
			p.start(p.name) // the holder has been killed too, so the operator starts another
		}
	}
}

func (p *process) done(step Step, err error) {
	p.member.Done(p.now, step, p.describeLog(), err)
	p.onChange()
}

// join registers with the peers that are left, one after the other.
func (p *process) join(step Step, left []string) {
	if len(left) == 0 {
		p.awaitCommits(step, step.Peers(p.name))
		return
	}
	p.later(func() {
		if q := p.reach(left[0]); q != nil && q.member.places[p.name].URL == p.host.url {
			q.member.Register(p.name, step.Holders[p.name])
			if step.Registered(q.status()) {
				p.join(step, left[1:])
				return
			}
		}
		p.done(step, errStep)
	})
}

// awaitCommits has the peers that are left commit a write, one after the other, and then copies from the last.
func (p *process) awaitCommits(step Step, left []string) {
	var write []entry
	deadline := p.now + 2*time.Second
	p.soon(func() bool {
		if !p.awake() {
			return p.dead
		}
		q := p.reach(left[0])
		if q != nil && write == nil {
			write = q.propose()
		}
		switch {
		case q != nil && q.raft != nil && write != nil && extends(q.raft.applied, write) && len(left) == 1:
			p.adopt(step, left[0])
		case q != nil && q.raft != nil && write != nil && extends(q.raft.applied, write):
			p.awaitCommits(step, left[1:])
		case p.now < deadline:
			return false
		default:
			p.done(step, errStep)
		}
		return true
	})
}

// adopt reads a member's log, checks it as a real copy is checked, and some time later puts it in place.
func (p *process) adopt(step Step, from string) {
	deadline := p.now + copyLimit
	p.soon(func() bool {
		source := p
		if from != p.name {
			source = p.reach(from)
		}
		if p.dead || !p.working() || (source == nil || source.disk.hung) && p.now < deadline {
			return p.dead
		}
		if source == nil || source.disk.hung || p.disk.full || !step.Accepts(source.disk.last(), source.disk.term) {
			p.done(step, errStep)
			return true
		}
		image := *source.disk
		p.events = append(p.events, event{p.now + p.upTo(p.longestCopy), func() bool {
			p.onDisk(func() {
				p.disk.log, p.disk.term, p.disk.voted, p.disk.bad = image.log, image.term, true, false
				p.disk.membership = image.membership
				if step.Action == Begin {
					p.disk.term, p.disk.membership = FirstTerm(step.Generation), step.Membership
					p.say("%s begins with %v after %v", p.name, step.Membership.Voters, step.Membership.Former)
					p.appendEntry(false)
				}
				p.say("%s takes the log of %s, and has %x", p.name, from, p.disk.last())
				p.done(step, nil)
			})
			return true
		}})
		return true
	})
}
