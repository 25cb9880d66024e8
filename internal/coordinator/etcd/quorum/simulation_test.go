package quorum

import (
	"cmp"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/platform/wire"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the simulation")
	seeds     = flag.Uint64("seeds", 0, "how many seeds to simulate, if not the usual number")
)

// recoveryLimit is how long coordinators that are able to go on may take to acknowledge a write.
const recoveryLimit = time.Minute

// simulate runs each seed's random faults, heals them, and then tells the rest of the story.
func simulate(t *testing.T, story func(w *world)) {
	t.Parallel()
	count, failed := cmp.Or(*seeds, long.Choose[uint64](100, 3000)), 0
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		w := newWorld(seed)
		w.expectWrites()
		for range w.random.IntN(30) {
			faults[w.random.IntN(len(faults))](w, w.anyName())
			w.pass(w.upTo(w.upTo(8 * time.Second)))
		}
		w.heal()
		if w.random.IntN(3) == 0 { // the coordinators are back before the stations
			w.witnesses[0].down, w.witnesses[1].down = true, true
			w.pass(w.upTo(15 * time.Second))
			w.heal()
		}
		story(w)
		if w.failure != "" {
			if failed++; failed == 1 {
				t.Errorf("seed %d:\n%s\n%s", seed, strings.Join(w.story, "\n"), w.obstacles())
			}
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d seeds failed", failed, count)
	}
}

func TestAnyTwoGoOnOnceAllThreeHaveBeenHealthy(t *testing.T) {
	simulate(t, func(w *world) {
		w.settle()
		w.kill(w.anyName())
		w.expectWrites()
	})
}

func TestTwoResumeBesideOneThatIsHalfAlive(t *testing.T) {
	simulate(t, func(w *world) {
		w.settle()
		victim := w.anyName()
		for _, name := range names {
			if w.random.IntN(4) > 0 {
				w.kill(name)
				w.start(name)
			}
		}
		w.pass(w.upTo(w.upTo(3 * time.Second)))
		halfDeaths[w.random.IntN(len(halfDeaths))](w, victim)
		w.pass(10 * time.Second)
		if set := w.latestSet(); len(set) == 2 && set[victim] != 0 {
			w.obeyAdvice(victim) // a write fell between two of the restarts, so one of the other two was left out
		}
		w.expectWrites()
	})
}

func TestThreeResumeFromAnyStateOverTwoLinks(t *testing.T) {
	simulate(t, func(w *world) {
		cutLink(w, w.anyName())
		w.expectWrites()
	})
}

func TestTwoThatCannotResumeAskForTheOperatorAndThenDo(t *testing.T) {
	simulate(t, func(w *world) {
		victim := w.anyName()
		if w.random.IntN(2) == 0 {
			w.kill(victim)
		} else {
			hangDisk(w, victim)
		}
		if w.random.IntN(3) == 0 {
			w.witnesses[0].down, w.witnesses[1].down = true, true
		}
		w.obeyAdvice(victim)
		if !slices.ContainsFunc(names, func(name string) bool { return name != victim && len(w.hosts[name].disk.log) > 0 }) {
			return
		}
		w.expectWrites()

		// What they acknowledge from then on is safe, even from the third's log.
		w.acknowledged, w.forced = nil, false
		w.expectWrites()
		for _, name := range names {
			w.kill(name)
		}
		w.heal()
		w.expectWrites()
	})
}

func TestThreeThatArePutBackFromOldCopiesOvertakeTheWitnesses(t *testing.T) {
	simulate(t, func(w *world) {
		w.forced = true
		for _, name := range names {
			w.kill(name)
			*w.hosts[name].disk = w.hosts[name].backups[0]
		}
		w.heal()
		w.settle()
		w.kill(w.anyName())
		w.expectWrites()
	})
}

// obeyAdvice waits, and then gives the operator's order to any of the two other members that asks for it.
// A member does not ask while it takes part in a vote, so an operator who finds nobody asking and nothing written looks a little longer.
func (w *world) obeyAdvice(victim string) {
	asks := func(name string) bool {
		return name != victim && strings.Contains(w.hosts[name].process.reason(), "resume-coordinators")
	}
	w.pass(recoveryLimit)
	w.runUntil(2*time.Second, func() bool { return w.lastWrite > w.now-time.Second || slices.ContainsFunc(names, asks) })
	for _, name := range names {
		if asks(name) && w.hosts[name].process.force() {
			w.say("%s is forced", name)
			w.forced = true
		}
	}
}

func (w *world) latestSet() map[string]uint64 {
	var merged wire.WitnessRecord
	for _, witness := range w.witnesses {
		merged.Merge(witness.record)
	}
	return merged.InSync.Runs
}

// halfDeaths leave a member able to answer some of what its peers ask.
var halfDeaths = []func(*world, string){hangDisk, fillDisk, cutLink, deafen, pause}

var faults = append([]func(*world, string){
	(*world).kill, (*world).start, (*world).start, restart, spoilDisk, spoilDisk, interrupt, interrupt, replaceWhilePaused, replaceWhileCutOff, loseBothCopies,
	stopWitness, startWitnesses, wake, func(w *world, _ string) { w.heal() },
}, halfDeaths...)

func restart(w *world, name string) {
	w.kill(name)
	w.start(name)
}

// interrupt restarts two members without the third, and cuts their power again just after some step of their resumption.
func interrupt(w *world, absent string) {
	w.kill(absent)
	w.pass(w.upTo(3 * time.Second))
	pair := w.hosts[absent].process.others()
	restart(w, pair[0])
	restart(w, pair[1])
	steps := 1 + w.random.IntN(10)
	w.onChange = func() {
		if steps--; steps == 0 {
			w.kill(pair[0])
			w.kill(pair[1])
		}
	}
	w.runUntil(15*time.Second, func() bool { return steps <= 0 })
	w.onChange = func() {}
}

// trustworthy reports whether one more disk may go bad: none is, and no process runs that was replaced.
func (w *world) trustworthy() bool {
	return !slices.ContainsFunc(names, func(name string) bool { return w.hosts[name].disk.bad }) &&
		!slices.ContainsFunc(w.processes, func(p *process) bool { return !p.dead && w.hosts[p.name].process != p })
}

func spoilDisk(w *world, name string) {
	if h := w.hosts[name]; w.trustworthy() {
		w.kill(name)
		old := append(h.backups, modelDisk{})[w.random.IntN(len(h.backups)+1)]
		h.disk = &modelDisk{log: old.log, term: old.term, generation: old.generation, bad: true}
		w.say("%s's disk goes back to %x", name, h.disk.last())
		w.start(name)
	}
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

// replaceWhileCutOff replaces a member that goes on running with a partner. Both they and the other two reach the witnesses.
func replaceWhileCutOff(w *world, name string) {
	if p := w.hosts[name].process; w.trustworthy() {
		q := w.hosts[p.others()[w.random.IntN(2)]].process
		w.say("%s and %s are cut off together", p.name, q.name)
		p.partner, q.partner = q, p
		stall := w.random.IntN(2) == 0
		w.witnesses[0].down, w.witnesses[1].down = stall, stall
		replaceWhilePaused(w, name)
		p.paused = false
		w.pass(w.upTo(8 * time.Second))
		startWitnesses(w, "")
		w.pass(w.upTo(8 * time.Second))
	}
}

// loseBothCopies lets two members write without the third, and then brings that back beside one of them, whose disk is bad.
func loseBothCopies(w *world, absent string) {
	w.kill(absent)
	stall := w.random.IntN(2) == 0
	w.witnesses[0].down, w.witnesses[1].down = stall, stall
	w.pass(w.upTo(6 * time.Second))
	pair := w.hosts[absent].process.others()
	i := w.random.IntN(2)
	w.kill(pair[i])
	spoilDisk(w, pair[1-i])
	startWitnesses(w, "")
	w.start(absent)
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
	peer := w.hosts[name].process.others()[w.random.IntN(2)]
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

func stopWitness(w *world, _ string) {
	i := w.random.IntN(len(w.witnesses))
	w.say("witness %d is down", i)
	w.witnesses[i].down = true
}

func startWitnesses(w *world, _ string) {
	w.say("the witnesses are up")
	for i := range w.witnesses {
		w.witnesses[i].down = false
	}
}

func (w *world) anyName() string { return names[w.random.IntN(len(names))] }

// heal ends every fault, and every process that was replaced.
func (w *world) heal() {
	w.say("all is healed")
	clear(w.cut)
	startWitnesses(w, "")
	for _, p := range w.processes {
		p.paused, p.partner = false, nil
		p.dead = p.dead || w.hosts[p.name].process != p
	}
	for _, name := range names {
		w.hosts[name].disk.hung, w.hosts[name].disk.full = false, false
		w.start(name)
	}
}

// settle waits until all three have worked together for a while. It restarts one whose name a replaced process took.
func (w *world) settle() {
	for range 2 {
		w.expectWrites()
		w.pass(15 * time.Second)
		w.heal()
	}
	for _, name := range names {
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
