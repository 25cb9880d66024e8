package etcd

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/platform/wire"
)

// recovery takes the steps of recover.go, resume.go and fence.go in the simulation.
type recovery struct {
	run         uint64
	earlierRuns []uint64
	holders     map[string]uint64
	began       time.Duration
	busy        bool
	waitingFor  string
	obstacle    string
	isForced    bool
	number      uint64
}

type writer struct{ tally }

func (p *process) boot() {
	p.run, p.holders, p.began, p.busy, p.raft = p.newID(), map[string]uint64{}, p.now, true, nil
	p.onDisk(func() { p.busy = false })
}

func (p *process) leave() {
	p.say("%s leaves Raft", p.name)
	p.earlierRuns = append(p.earlierRuns, p.run)
	p.boot()
}

func (p *process) holder(name string) uint64 { return p.holders[name] }
func (p *process) reason() string            { return p.obstacle }

func (p *process) force() bool {
	p.isForced = p.isForced || strings.HasSuffix(p.obstacle, forceAdvice)
	return p.isForced
}

func (p *process) status() logStatus {
	return logStatus{Name: p.name, Run: p.run, EarlierRuns: p.earlierRuns, Last: p.disk.last(), Term: p.disk.term}
}

func (p *process) recover() {
	peers := map[string]registrations{}
	for _, name := range p.others() {
		if q := p.reach(name); q != nil {
			peers[name] = registrations{Generation: q.disk.term >> generationShift, WaitingFor: q.waitingFor}
		}
	}
	p.isForced = p.isForced && len(peers) < 2
	if p.raft != nil {
		for name, r := range peers {
			q := p.reach(name)
			if h := q.holders[p.name]; q.raft != nil && h != 0 && h != p.run && r.Generation >= p.raft.generation {
				p.dead = true
			} else if r.makesLeave(p.name, p.raft.generation, len(peers), p.raft.leader != nil) {
				p.leave()
				return
			}
		}
		return
	}
	if p.busy {
		return
	}
	peer, decides := partnerAmong(peers, p.name, p.now-p.began >= election)
	p.waitingFor = peer
	if len(peers) == 2 {
		p.obstacle = ""
		p.catchUp()
	} else if decides {
		p.resumeWith(p.reach(peer))
	}
}

func (p *process) catchUp() {
	a, b := p.reach(p.others()[0]), p.reach(p.others()[1])
	for _, q := range []*process{a, b} {
		if q.raft != nil && q.raft.generation < max(p.disk.term, a.disk.term, b.disk.term)>>generationShift {
			return
		}
	}
	p.holders[p.name], a.holders[p.name], b.holders[p.name] = p.run, p.run, p.run
	p.holders[a.name], p.holders[b.name] = a.holders[a.name], b.holders[b.name]
	if !maps.Equal(p.holders, a.holders) || !maps.Equal(p.holders, b.holders) {
		return
	}
	for _, q := range []*process{a, b} {
		if q.commits() {
			p.adopt(*q.disk, func() {})
			return
		}
	}
	for _, q := range []*process{a, b} {
		if q.disk.hung || q.raft != nil && q.raft.leader != nil {
			return
		}
	}
	best, _ := mostAdvanced([]logStatus{p.status(), a.status(), b.status()})
	source := map[string]*process{p.name: p, a.name: a, b.name: b}[best.Name]
	p.adopt(modelDisk{log: source.disk.log, term: best.Term}, func() {})
}

func (p *process) adopt(image modelDisk, then func()) {
	p.busy = true
	p.onDisk(func() {
		if p.busy = false; !p.disk.full {
			p.disk.log, p.disk.term, p.disk.bad = image.log, image.term, false
			p.waitingFor, p.obstacle = "", ""
			p.startRaft(p.run)
			then()
			p.onChange()
		}
	})
}

func (p *process) resumeWith(q *process) {
	if q.raft != nil || q.disk.hung {
		return
	}
	own, other := p.status(), q.status()
	best, _ := mostAdvanced([]logStatus{own, other})
	log := map[string]*process{p.name: p, q.name: q}[best.Name].disk.log
	generation := best.Term>>generationShift + 1
	ask := func(request wire.WitnessRequest, then func(wire.WitnessReply)) {
		p.busy = true
		over, deadline := false, p.now+2*election
		decide := func(reply wire.WitnessReply, answered bool) {
			if over {
				return
			}
			over, p.busy = true, false
			switch {
			case p.isForced || answered && reply.Granted && holdsEverything(reply.Record.InSync, own, other):
				then(reply)
			case !answered:
				p.obstacle = fmt.Sprintf(awaitingWitnesses, "the third")
			case reply.Granted:
				p.obstacle = fmt.Sprintf(mayBeAhead, "the third")
			}
		}
		p.askWitnesses(request, func(reply wire.WitnessReply) { decide(reply, true) })
		p.soon(func() bool {
			if p.now >= deadline && p.awake() {
				decide(wire.WitnessReply{}, false)
			}
			return over || p.dead
		})
	}
	ask(wire.WitnessRequest{}, func(read wire.WitnessReply) {
		generation = max(generation, read.Record.Promise.Generation+1, read.Record.InSync.Generation+1)
		ask(wire.WitnessRequest{Promise: &wire.Promise{Generation: generation, Run: p.run}}, func(wire.WitnessReply) {
			if p.reach(q.name) != q || q.run != other.Run || q.raft != nil || q.busy {
				return
			}
			term := generation << generationShift
			image := modelDisk{log: append(log[:len(log):len(log)], entry{term, p.newID()}), term: term}
			runs := map[string]uint64{p.name: p.run, q.name: q.run}
			p.waitingFor, p.began = "", p.now
			q.adopt(image, func() {
				q.holders, q.isForced = maps.Clone(runs), p.isForced
				if p.raft == nil && !p.busy {
					p.adopt(image, func() { p.holders = runs })
				}
			})
		})
	})
}

func (p *process) beginTerm()                        { p.raft.tally = tally{} }
func (p *process) beginRound()                       { p.raft.begin() }
func (p *process) noteSaved(name string, run uint64) { p.raft.saved[name] = run }

func (p *process) mayAcknowledge(late bool) bool {
	r := p.raft
	if r.announce(late) {
		p.number++
		set := wire.InSyncSet{Generation: r.generation, Term: p.disk.term, Number: p.number, Runs: r.announced}
		p.askWitnesses(wire.WitnessRequest{InSync: &set}, func(reply wire.WitnessReply) {
			switch {
			case p.raft != r || r.write == nil || len(set.Runs) == 3 || p.disk.term != set.Term:
			case reply.Granted:
				r.recorded()
			default:
				p.leave()
			}
		})
	}
	if p.obstacle = ""; late && r.asked && p.isForced {
		r.recorded()
	} else if r.asked && !r.complete() {
		p.obstacle = fmt.Sprintf(awaitingWitnesses, "the third")
	}
	return r.complete()
}
