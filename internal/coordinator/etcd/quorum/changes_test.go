package quorum

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
)

// shrinkLimit is how long three of five may take to become a set of their own.
const shrinkLimit = 45 * time.Second

func (w *world) leader() *process {
	for _, p := range w.processes {
		if p.awake() && p.leads() {
			return p
		}
	}
	return nil
}

// votersAre reports whether a set has a leader, and all of it follow that.
func (w *world) votersAre(names []string) bool {
	leader := w.leader()
	return leader != nil && slices.Equal(leader.raft.voters, slices.Sorted(slices.Values(names))) && !slices.ContainsFunc(names, func(name string) bool {
		p := w.hosts[name].process
		return p.raft == nil || p.raft.leader != leader.raft
	})
}

func (w *world) expectVoters(limit time.Duration, names ...string) {
	if !w.runUntil(limit, func() bool { return w.votersAre(names) }) {
		w.fail("the voters are not %v", names)
	}
}

// takeAway kills, pauses or cuts off as many as leave a bare majority.
func (w *world) takeAway() (away, left []string) {
	order, how, side := w.shuffledNames(), w.random.IntN(3), w.newID()
	for _, name := range order[w.majority():] {
		switch how {
		case 0:
			w.kill(name)
		case 1:
			pause(w, name)
		default:
			w.say("%s is cut off", name)
			w.hosts[name].process.side = side
		}
	}
	return order[w.majority():], order[:w.majority()]
}

func (w *world) bringBack(names []string) {
	for _, name := range names {
		wake(w, name)
		w.hosts[name].process.side = 0
		w.start(name)
	}
}

func darken(w *world, _ string) {
	w.takeAway()
	w.pass(w.upTo(shrinkLimit))
}

// afterSomeSteps runs until the coordinators have taken a random number of steps, which is less than a change takes.
func (w *world) afterSomeSteps() {
	steps := 1 + w.random.IntN(3*len(w.names))
	w.onChange = func() { steps-- }
	w.runUntil(shrinkLimit, func() bool { return steps <= 0 })
	w.onChange = func() {}
}

// returnBesideAnOldDisk brings back those that have missed a change, or a part of one. They meet one whose disk is from before it, and perhaps not the rest.
func returnBesideAnOldDisk(w *world, _ string) {
	w.heal()
	w.pass(w.upTo(shrinkLimit))
	away, left := w.takeAway()
	old := *w.hosts[left[0]].disk
	w.afterSomeSteps()
	if w.random.IntN(2) == 0 {
		w.kill(left[1])
		w.pass(w.upTo(10 * time.Second))
	}
	for _, name := range left[1+w.random.IntN(2):] {
		w.kill(name)
	}
	if w.trustworthy() {
		spoilWith(w, left[0], old)
	}
	w.start(left[1])
	w.bringBack(away)
	w.pass(w.upTo(20 * time.Second))
}

// interruptAChange cuts the power of some in the middle of shrinking or of growing, and lets the rest go on with those that were away.
func interruptAChange(w *world, _ string) {
	w.heal()
	w.pass(w.upTo(shrinkLimit))
	away, _ := w.takeAway()
	if w.random.IntN(2) == 0 {
		w.pass(shrinkLimit)
		w.bringBack(away)
	}
	w.afterSomeSteps()
	victims := w.shuffledNames()[:1+w.random.IntN(2)]
	w.bringBack(away)
	for _, name := range victims {
		w.kill(name)
	}
	w.pass(w.upTo(20 * time.Second))
	w.takeAway()
	w.pass(w.upTo(w.upTo(shrinkLimit)))
	loseTheCopies(w, "")
	w.bringBack(victims)
}

// replaceDuringAChange replaces one that has left Raft with a bare majority. The new process goes on with those that were away, and the earlier one then wakes.
func replaceDuringAChange(w *world, _ string) {
	w.heal()
	w.pass(w.upTo(shrinkLimit))
	away, left := w.takeAway()
	if len(w.names) == 3 {
		w.kill(away[0])
		cutLink(w, left[0])
		cutLink(w, left[0])
		w.pass(5 * time.Second)
		w.start(away[0])
	}
	w.runUntil(shrinkLimit, func() bool { return !w.hosts[left[0]].process.status().Running })
	earlier := w.hosts[left[0]].process
	replaceWhilePaused(w, left[0])
	for _, name := range left[2:] {
		pause(w, name)
	}
	clear(w.cut)
	w.bringBack(away)
	voter := w.hosts[left[1]].process
	generation := voter.status().Generation
	w.runUntil(shrinkLimit, func() bool { return voter.status().Generation > generation })
	w.pass(w.upTo(time.Second))
	voter.disk.hung = true
	w.pass(w.upTo(20 * time.Second))
	voter.disk.hung = false
	side := w.newID()
	earlier.side, earlier.paused = side, false
	for _, name := range left[1:] {
		w.hosts[name].process.side, w.hosts[name].process.paused = side, false
	}
	w.say("the earlier %s wakes, cut off with %v", left[0], left[1:])
	w.pass(w.upTo(shrinkLimit))
}

// swapTheDiskWhileRunning puts an old copy under a process, which finds it when it leaves Raft.
func swapTheDiskWhileRunning(w *world, _ string) {
	w.heal()
	w.pass(w.upTo(shrinkLimit))
	order := w.shuffledNames()
	writers, absent := order[:w.majority()], order[w.majority():]
	victim := w.hosts[writers[0]].process
	old := *victim.disk
	for _, name := range absent {
		pause(w, name)
	}
	w.pass(w.upTo(8 * time.Second))
	w.onLeave = func(p *process) {
		if p == victim && w.trustworthy() {
			w.say("%s finds its disk at %x", p.name, old.last())
			p.disk.log, p.disk.membership, p.disk.term, p.disk.generation, p.disk.bad = old.log, old.membership, old.term, old.generation, true
		}
	}
	// One that restarts calls those that missed the writes out of Raft, and then dies.
	victim.disk.hung = true
	for _, name := range writers[1:] {
		w.kill(name)
	}
	w.bringBack(absent)
	w.start(writers[1])
	w.runUntil(shrinkLimit, func() bool { return !victim.status().Running })
	w.kill(writers[1])
	victim.disk.hung = false
	w.pass(w.upTo(20 * time.Second))
	w.onLeave = func(*process) {}
}

// order gives the leader an operator's order, as the command does: again and again, until the leader's log has it.
func (w *world) order(limit time.Duration, name string, place Place) (done bool) {
	w.say("the operator orders %s: %+v", name, place)
	return w.runUntil(limit, func() bool {
		leader := w.leader()
		if leader == nil {
			return false
		}
		stored := leader.disk.membership.Places[name]
		leader.member.Order(map[string]Place{name: place})
		return stored.Removed == place.Removed && (place.Removed || stored.URL == place.URL)
	})
}

func remove(w *world, name string) { w.order(w.upTo(20*time.Second), name, Place{Removed: true}) }

// add brings back one that was removed, or adds a new one.
func add(w *world, _ string) {
	name := threeAndFive[1][w.random.IntN(MaxVoters)]
	if w.hosts[name] == nil {
		w.names = append(slices.Clip(w.names), name)
		w.hosts[name] = &host{url: name, flags: w.flagsNow(name, name), disk: &modelDisk{}}
		w.start(name)
	}
	url := w.hosts[name].url
	w.order(w.upTo(20*time.Second), name, Place{URL: url, Address: url})
}

// flagsNow are those that an operator gives a new machine.
func (w *world) flagsNow(name, url string) map[string]Place {
	flags := map[string]Place{name: {URL: url, Address: url}}
	for other, h := range w.hosts {
		if other != name {
			flags[other] = Place{URL: h.url, Address: h.url}
		}
	}
	return flags
}

// move replaces a machine by an empty one at another URL. The old one keeps its disk and its flags.
func (w *world) move(name string) {
	w.kill(name)
	url := fmt.Sprint(name, "@", w.newID())
	w.former = append(w.former, w.hosts[name])
	w.hosts[name], w.replaced = &host{url: url, flags: w.flagsNow(name, url), disk: &modelDisk{}}, true
	w.start(name)
}

var aimed = []func(*world, string){returnBesideAnOldDisk, interruptAChange, replaceDuringAChange, swapTheDiskWhileRunning}

// Alone, each is quick enough to find the planted bugs.
func TestEachAimedFaultLosesNoWrite(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seeds, long.Choose[uint64](5, 300)); seed++ {
		for _, fault := range aimed {
			for _, names := range threeAndFive {
				w := newWorld(seed, names)
				w.expectWrites()
				fault(w, "")
				w.heal()
				w.expectWrites()
				if w.failure != "" {
					t.Fatalf("seed %d:\n%s\n%s", seed, strings.Join(w.story, "\n"), w.obstacles())
				}
			}
		}
	}
}

// simulateChanges adds the faults that aim at changes of the set. They take minutes each, so there are fewer seeds.
func simulateChanges(t *testing.T, more []func(*world, string), story func(w *world)) {
	simulateWith(t, slices.Concat(faults, aimed, aimed, more), long.Choose[uint64](3, 150), story)
}

func TestOrdersAmongAllFaultsLoseNoWrite(t *testing.T) {
	simulateChanges(t, []func(*world, string){remove, remove, remove, add, add, add, add}, func(w *world) {
		w.expectWrites()
		for _, name := range w.names {
			if !w.order(2*recoveryLimit, name, Place{URL: name, Address: name}) {
				w.fail("%s is not added", name)
			}
		}
		w.expectVoters(10*recoveryLimit, w.names...)
	})
}

func ofFive(story func(w *world)) func(w *world) {
	return func(w *world) {
		if len(w.names) == 5 {
			w.settle()
			story(w)
		}
	}
}

func TestThreeOfFiveBearRestartsAndADeathAndGrowBack(t *testing.T) {
	simulateChanges(t, nil, ofFive(func(w *world) {
		away, left := w.takeAway()
		w.expectVoters(2*shrinkLimit, left...)
		for _, name := range left {
			spoilDisk(w, name)
			w.expectVoters(recoveryLimit, left...)
		}
		for _, name := range left {
			restart(w, name)
		}
		w.expectVoters(recoveryLimit, left...)
		w.kill(left[0])
		w.expectWrites()
		w.bringBack(away) // two of three are enough to admit them
		w.expectVoters(5*recoveryLimit, slices.Concat(away, left[1:])...)
		w.start(left[0])
		w.expectVoters(5*recoveryLimit, w.names...)
	}))
}

func TestThoseThatWereLeftOutDoNotGoOnWithAnOldDisk(t *testing.T) {
	tell(t, ofFive(func(w *world) {
		away, left := w.takeAway()
		old := *w.hosts[left[0]].disk
		w.expectVoters(2*shrinkLimit, left...)
		w.killAll()
		spoilWith(w, left[0], old)
		w.bringBack(away)
		w.expectNoWrites(away[0], left[1]+" is down")
		w.start(left[1]) // four of five, but two of three
		w.expectNoWrites(left[1], left[2]+" is down")
		w.start(left[2])
		w.expectVoters(recoveryLimit, w.names...)
	}))
}

func TestMachinesThatWereReplacedCountForNothingBesideAnOldDisk(t *testing.T) {
	tell(t, ofFive(func(w *world) {
		away, left := w.takeAway()
		old := *w.hosts[left[0]].disk
		w.expectVoters(2*shrinkLimit, left...)
		for _, name := range away {
			w.move(name)
			w.order(recoveryLimit, name, Place{URL: w.hosts[name].url, Address: w.hosts[name].url})
		}
		w.expectVoters(recoveryLimit, w.names...)
		w.kill(left[1])
		w.pass(5 * time.Second) // so that it lacks writes
		w.killAll()
		spoilWith(w, left[0], old)
		for i, name := range away {
			w.startOn(w.former[i], name)
		}
		w.start(left[1])
		w.expectNoWrites(left[1], left[2]+" is down")
		w.heal()
		w.expectVoters(recoveryLimit, w.names...)
	}))
}

func TestADeadOneOfThreeIsMovedToAnotherMachine(t *testing.T) {
	simulateChanges(t, nil, func(w *world) {
		w.settle()
		name := w.anyName()
		w.move(name)
		w.order(recoveryLimit, name, Place{URL: w.hosts[name].url, Address: w.hosts[name].url})
		w.expectVoters(2*recoveryLimit, w.names...)
		w.startOn(w.former[0], name)
		w.pass(10 * time.Second)
		if said := w.former[0].process.member.Obstacle(); !strings.Contains(said, "has been moved") {
			w.fail("the old machine says %q", said)
		}
		w.expectWrites()
	})
}

func TestAMemberWithAnOldDiskAndOldFlagsFindsThoseThatHaveMoved(t *testing.T) {
	known.Bug(t, "moved-coordinators-are-not-found")
	tell(t, func(w *world) {
		if len(w.names) != 3 {
			return
		}
		stayed, old := w.names[0], *w.hosts[w.names[0]].disk
		for _, name := range w.names[1:] {
			w.move(name)
			w.order(recoveryLimit, name, Place{URL: w.hosts[name].url, Address: w.hosts[name].url})
			w.expectVoters(2*recoveryLimit, w.names...)
		}
		w.killAll()
		spoilWith(w, stayed, old)
		w.bringBack(w.names)
		w.expectWrites()
	})
}

func TestAnOrderOutlivesTheCandidateThatStartedIt(t *testing.T) {
	tell(t, ofFive(func(w *world) {
		leader := w.leader()
		removed := leader.others()[0]
		if err := leader.member.Order(map[string]Place{removed: {Removed: true}}); err != nil {
			w.fail("%v", err)
		}
		w.runUntil(recoveryLimit, func() bool { return leader.status().stands() })
		leader.disk.hung = true
		w.pass(recoveryLimit)
		leader.disk.hung = false
		w.expectVoters(recoveryLimit, slices.DeleteFunc(slices.Clone(w.names), func(name string) bool { return name == removed })...)
	}))
}

func TestTheSetIsNotChangedWithoutRoomForACopy(t *testing.T) {
	tell(t, ofFive(func(w *world) {
		_, left := w.takeAway()
		fillDisk(w, left[0])
		w.pass(2 * shrinkLimit)
		w.expectWrites()
	}))
}

func TestWhichOrdersAreRefused(t *testing.T) {
	w := newWorld(1, threeAndFive[0])
	w.settle()
	leader := w.leader()
	other := leader.others()[0]
	at := func(url string) Place { return Place{URL: url, Address: url} }
	for words, order := range map[string]map[string]Place{
		"there is no coordinator":   {"z": {Removed: true}},
		"would make 2":              {other: {Removed: true}},
		"would make 6":              {"x": at("x"), "y": at("y"), "z": at("z")},
		"is running":                {other: at("x")},
		"at the same place":         {"x": at(other)},
		"too few of the others are": {other: {Removed: true}, "x": at("x")},
	} {
		if err := leader.member.Order(order); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%v: %v", slices.Collect(maps.Keys(order)), err)
		}
	}
}
