package quorum

import (
	"cmp"
	"flag"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the simulation")
	seeds     = flag.Uint64("seeds", 0, "how many seeds to simulate, if not the usual number")
)

// The heap is tiny, so collections would otherwise take most of the time.
func init() { debug.SetGCPercent(3000) }

// recoveryLimit is how long coordinators that are able to go on may take to acknowledge a write.
const recoveryLimit = time.Minute

// simulate runs each seed's random faults among three coordinators and among five, heals them, and then tells the rest of the story.
func simulate(t *testing.T, story func(w *world)) {
	simulateWith(t, faults, long.Choose[uint64](10, 3000), story)
}

func simulateWith(t *testing.T, faults []func(*world, string), usualSeeds uint64, story func(w *world)) {
	t.Parallel()
	for _, names := range threeAndFive {
		count, failed := cmp.Or(*seeds, usualSeeds), 0
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			w := newWorld(seed, names)
			w.settle()
			for range w.random.IntN(30) {
				faults[w.random.IntN(len(faults))](w, w.anyName())
				w.pass(w.upTo(w.upTo(8 * time.Second)))
			}
			w.heal()
			story(w)
			if w.failure != "" {
				failed++
				if failed == 1 {
					t.Errorf("seed %d:\n%s\n%s", seed, strings.Join(w.story, "\n"), w.obstacles())
				}
			}
		}
		if failed > 0 {
			t.Errorf("with %d coordinators, %d of %d seeds failed", len(names), failed, count)
		}
	}
}

func TestAnyMajorityGoesOnOnceAllHaveBeenHealthy(t *testing.T) {
	simulate(t, func(w *world) {
		w.settle()
		for _, name := range w.shuffledNames()[w.majority():] {
			w.kill(name)
		}
		w.expectWrites()
	})
}

func TestAMajorityGoesOnBesideOneThatIsHalfAlive(t *testing.T) {
	simulate(t, func(w *world) {
		w.settle()
		halfDeaths[w.random.IntN(len(halfDeaths))](w, w.anyName())
		w.pass(10 * time.Second)
		w.expectWrites()
	})
}

// Of three, the one must be able to vote. Its disk may then fill, or its links fail.
func TestTheOthersResumeBesideOneThatIsHalfAlive(t *testing.T) {
	simulate(t, func(w *world) {
		w.settle()
		for _, name := range w.names {
			if w.random.IntN(4) > 0 {
				restart(w, name)
			}
		}
		w.pass(w.upTo(w.upTo(3 * time.Second)))
		troubles := halfDeaths
		if len(w.names) == 3 {
			troubles = []func(*world, string){fillDisk, cutLink}
		}
		troubles[w.random.IntN(len(troubles))](w, w.anyName())
		w.pass(10 * time.Second)
		w.expectWrites()
	})
}

func TestAllResumeFromAnyStateWithoutOneLink(t *testing.T) {
	simulate(t, func(w *world) {
		cutLink(w, w.anyName())
		w.expectWrites()
	})
}

func TestBesideADeadOneFourOfFiveResumeAndTwoOfThreeWaitUntilItStartsEmpty(t *testing.T) {
	simulate(t, func(w *world) {
		w.settle()
		order := w.shuffledNames()
		w.kill(order[0])
		w.expectWrites()
		restarted := order[1 : 2+w.random.IntN(len(order)-1)]
		for _, name := range restarted {
			restart(w, name)
		}
		if len(w.names) == 3 {
			w.expectNoWrites(restarted[0], order[0]+" is down")
			spoilWith(w, order[0], modelDisk{})
		}
		w.pass(recoveryLimit)
		w.kill(order[1]) // so the others must all have got in
		w.expectWrites()
	})
}

// halfDeaths leave a member able to answer some of what its peers ask.
var halfDeaths = []func(*world, string){hangDisk, fillDisk, cutLink, deafen, pause}

var faults = append([]func(*world, string){
	(*world).kill, (*world).start, (*world).start, restart, spoilDisk, spoilDisk, interrupt, interrupt, replaceWhilePaused, replaceWhileCutOff, loseTheCopies,
	darken, restartAfterItsVote, wake, func(w *world, _ string) { w.heal() },
}, halfDeaths...)

func restart(w *world, name string) {
	w.kill(name)
	w.start(name)
}

// interrupt restarts all, and cuts the power of some again just after some step of their resumption.
func interrupt(w *world, _ string) {
	for _, name := range w.names {
		restart(w, name)
	}
	steps := 1 + w.random.IntN(4*len(w.names))
	w.onChange = func() {
		steps--
		if steps == 0 {
			for _, name := range w.shuffledNames()[w.random.IntN(len(w.names)):] {
				w.kill(name)
			}
		}
	}
	w.runUntil(15*time.Second, func() bool { return steps <= 0 })
	w.onChange = func() {}
}

// restartAfterItsVote ends a term. It then pauses a candidate that has one peer's vote, and gives that peer a bad disk.
func restartAfterItsVote(w *world, _ string) {
	for _, p := range w.processes {
		if p.raft != nil && p.raft.leader == p.raft {
			p.raft.leader = nil
		}
	}
	w.runUntil(5*time.Second, func() bool {
		i := slices.IndexFunc(w.processes, func(p *process) bool { return p.awake() && p.raft != nil && len(p.raft.votes) == 2 })
		if i < 0 {
			return false
		}
		candidate := w.processes[i]
		pause(w, candidate.name)
		for _, name := range candidate.others() {
			if candidate.raft.votes[name] {
				spoilDisk(w, name)
			}
		}
		return true
	})
}

// trustworthy reports whether one more disk may go bad: none is, and no process runs that was replaced.
func (w *world) trustworthy() bool {
	return !slices.ContainsFunc(w.names, func(name string) bool { return w.hosts[name].disk.bad }) &&
		!slices.ContainsFunc(w.processes, func(p *process) bool { return !p.dead && w.hosts[p.name].process != p })
}

func spoilDisk(w *world, name string) {
	if h := w.hosts[name]; w.trustworthy() {
		w.kill(name)
		spoilWith(w, name, append(h.backups, modelDisk{})[w.random.IntN(len(h.backups)+1)])
	}
}

func spoilWith(w *world, name string, old modelDisk) {
	w.kill(name)
	w.hosts[name].disk = &modelDisk{log: old.log, membership: old.membership, term: old.term, voted: old.voted, generation: old.generation, bad: true}
	w.say("%s's disk goes back to %x", name, old.last())
	w.start(name)
}

// replaceWhilePaused gives a member's address to an empty machine. The earlier process may wake later.
func replaceWhilePaused(w *world, name string) {
	if h := w.hosts[name]; w.trustworthy() {
		pause(w, name)
		w.say("%s is replaced", name)
		w.replaced = true
		h.process, h.disk = nil, &modelDisk{bad: true}
		w.start(name)
	}
}

// replaceWhileCutOff replaces a member that goes on running beyond a cut, with some of the others.
func replaceWhileCutOff(w *world, name string) {
	if p := w.hosts[name].process; w.trustworthy() {
		p.side = w.newID()
		for _, other := range w.shuffledNames()[:w.random.IntN(len(w.names))] {
			w.say("%s is cut off with %s", other, name)
			w.hosts[other].process.side = p.side
		}
		replaceWhilePaused(w, name)
		p.paused = false
		w.pass(w.upTo(16 * time.Second))
	}
}

// loseTheCopies lets a bare majority write, and then brings the rest back beside one of those, whose disk is bad.
func loseTheCopies(w *world, _ string) {
	order := w.shuffledNames()
	writers, absent := order[:w.majority()], order[w.majority():]
	for _, name := range absent {
		w.kill(name)
	}
	w.pass(w.upTo(6 * time.Second))
	for _, name := range writers[w.random.IntN(2):] {
		w.kill(name)
	}
	spoilDisk(w, writers[0])
	for _, name := range absent {
		w.start(name)
	}
}

func hangDisk(w *world, name string) {
	w.say("%s's disk hangs", name)
	w.hosts[name].disk.hung = true
}

func fillDisk(w *world, name string) {
	w.say("%s's disk is nearly full", name)
	w.hosts[name].disk.full = true
}

func pause(w *world, name string) {
	w.say("%s is paused", name)
	w.hosts[name].process.paused = true
}

func wake(w *world, name string) {
	w.say("%s wakes", name)
	for _, p := range w.processes {
		p.paused = p.paused && p.name != name
	}
}

func cutLink(w *world, name string) {
	peer := w.hosts[name].process.others()[w.random.IntN(len(w.names)-1)]
	w.say("%s and %s are cut apart", name, peer)
	w.cut[[2]string{name, peer}], w.cut[[2]string{peer, name}] = true, true
}

// deafen leaves a member answering its peers, but unable to ask them anything.
func deafen(w *world, name string) {
	w.say("%s can open no connection", name)
	for _, peer := range w.hosts[name].process.others() {
		w.cut[[2]string{name, peer}] = true
	}
}

func (w *world) anyName() string { return w.names[w.random.IntN(len(w.names))] }

func (w *world) shuffledNames() []string {
	names := slices.Clone(w.names)
	w.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// heal ends every fault, and every process that was replaced.
func (w *world) heal() {
	w.say("all is healed")
	clear(w.cut)
	for _, p := range w.processes {
		p.paused, p.side = false, 0
		p.dead = p.dead || w.hosts[p.name].process != p
	}
	for _, name := range w.names {
		w.hosts[name].disk.hung, w.hosts[name].disk.full = false, false
		w.start(name)
	}
}

// settle waits until all have worked together for a while. It restarts one whose name a replaced process took.
func (w *world) settle() {
	for range 2 {
		w.expectWrites()
		w.pass(15 * time.Second)
		w.heal()
	}
	for _, name := range w.names {
		if p := w.hosts[name].process; p.raft == nil || p.raft.leader == nil || p.member.Obstacle() != "" {
			w.fail("%s has not rejoined", name)
		}
	}
}

func (w *world) expectWrites() {
	w.pass(2 * time.Second)
	since := w.now
	if !w.runUntil(recoveryLimit, func() bool { return w.lastWrite > since }) {
		w.fail("no write is acknowledged")
	}
}

// expectNoWrites also checks what one member tells the operator.
func (w *world) expectNoWrites(name, reason string) {
	w.pass(2 * time.Second)
	since := w.now
	w.pass(recoveryLimit)
	if w.lastWrite > since {
		w.fail("a write is acknowledged")
	}
	if said := w.hosts[name].process.member.Obstacle(); !strings.Contains(said, reason) {
		w.fail("%s says %q", name, said)
	}
}
