package quorum

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func tell(t *testing.T, story func(w *world)) {
	for _, names := range threeAndFive {
		for seed := range uint64(8) {
			w := newWorld(seed, names)
			w.settle()
			story(w)
			if w.failure != "" {
				t.Fatalf("seed %d:\n%s", seed, strings.Join(w.story, "\n"))
			}
		}
	}
}

func (w *world) killAll() {
	for _, name := range w.names {
		w.kill(name)
	}
}

// The last member has every write. It is away together with as many others as leave a bare majority.
func TestAMajorityOfOldDisksWaitsForTheRest(t *testing.T) {
	tell(t, func(w *world) {
		copies := map[string]modelDisk{}
		for _, name := range w.names[:w.majority()] {
			copies[name] = *w.hosts[name].disk
		}
		w.expectWrites()
		w.pass(time.Second)
		w.killAll()
		for _, name := range w.names[:w.majority()] {
			spoilWith(w, name, copies[name])
		}
		w.expectNoWrites(w.names[0], w.names[len(w.names)-1]+" is down")
	})
}

func TestThoseThatMissedWritesDoNotGoOnWithAWriterWhoseDiskIsBad(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		tell(t, func(w *world) {
			writers, absent := w.names[:w.majority()], w.names[w.majority():]
			old := *w.hosts[writers[0]].disk
			if emptied {
				old = modelDisk{}
			}
			for _, name := range absent {
				w.kill(name)
			}
			w.pass(10 * time.Second)
			w.expectWrites()
			w.killAll()
			spoilWith(w, writers[0], old)
			for _, name := range absent {
				w.start(name)
			}
			w.expectNoWrites(absent[0], writers[1]+" is down")
			w.start(writers[1])
			w.expectWrites()
		})
	}
}

func TestAMajorityOfEmptyDisksRaisesAnAlarmUntilOneIsPutBack(t *testing.T) {
	tell(t, func(w *world) {
		own := w.hosts[w.names[0]].disk
		for _, name := range w.names[:w.majority()] {
			w.kill(name)
		}
		for _, name := range w.names[:w.majority()] {
			spoilWith(w, name, modelDisk{})
		}
		w.expectNoWrites(w.names[len(w.names)-1], "the folders of a and b")
		spoilWith(w, w.names[0], *own)
		w.expectWrites()
	})
}

// Only a new generation lets it in, and that leaves the others without a leader for some seconds.
func TestOneOfFiveThatCannotGetInDisturbsTheOthersOnlyOnce(t *testing.T) {
	for name, hinder := range map[string]func(w *world){
		"a link is cut":                         func(w *world) { cutLink(w, "a") },
		"its disk is full, and another is dead": func(w *world) { fillDisk(w, "a"); w.kill("b") },
	} {
		for seed := range uint64(20) {
			w := newWorld(seed, threeAndFive[1])
			w.settle()
			hinder(w)
			restart(w, "a")
			w.pass(2 * recoveryLimit)
			w.expectWrites()
			terms := len(w.leaders)
			w.pass(5 * recoveryLimit)
			if len(w.leaders) > terms || w.failure != "" {
				t.Fatalf("%s, seed %d:\n%s", name, seed, strings.Join(w.story, "\n"))
			}
		}
	}
}

// Or one whose disk is full would stand with the rest each time, and win if its name is the last.
func TestOneOfFiveWhoseCopyFailedLetsTheOthersStandFirst(t *testing.T) {
	log := Log{Last: Position{Term: 1, Index: 1}, Membership: Membership{Voters: threeAndFive[1]}}
	m := NewMember("e", flagsOf(log.Voters), time.Second)
	m.Opened(0, 1, log, 0)
	m.Done(0, Step{Action: Begin}, log, errors.New("the disk is full"))
	waits := func(name string) { m.Hear(name, Status{Name: name, Log: log, Waiting: true}) }

	waits("a")
	m.Next(time.Minute, false, false)
	waits("b")
	waits("c")
	if m.Next(time.Minute, false, false).Action != Wait {
		t.Fatal("it stands as soon as enough are willing")
	}
	if m.Next(time.Minute+holdBack*time.Second, false, false).Action != SaveVote {
		t.Fatal("it does not stand when no other has")
	}
}

// returnBesideAPause leaves a bare majority running. One of those pauses, and the last member returns.
func returnBesideAPause(w *world) (paused, returned string) {
	for _, name := range w.names[w.majority():] {
		w.kill(name)
	}
	w.expectWrites()
	paused, returned = w.names[0], w.names[len(w.names)-1]
	pause(w, paused)
	w.pass(5 * time.Second)
	w.start(returned)
	w.pass(10 * time.Second)
	return paused, returned
}

func TestNobodyLeavesRaftForAGenerationThatTooFewCouldVoteFor(t *testing.T) {
	tell(t, func(w *world) {
		paused, returned := returnBesideAPause(w)
		w.kill(returned)
		w.pass(2 * time.Second)
		wake(w, paused)
		w.expectWrites()
	})
}

func TestTwoOfThreeThatCanElectALeaderAreNotCalledOutOfRaft(t *testing.T) {
	tell(t, func(w *world) {
		if len(w.names) > 3 {
			return
		}
		paused, returned := returnBesideAPause(w)
		wake(w, paused)
		left := func(name string) bool { return !w.hosts[name].process.status().Running }
		if w.runUntil(recoveryLimit, func() bool { return left(w.names[0]) || left(w.names[1]) }) {
			w.fail("one has left Raft")
		}
		w.kill(returned)
		w.expectWrites()
	})
}

func TestAMajorityGoesOnIfTheOneThatCalledItOutOfRaftDiesBeforeItsVote(t *testing.T) {
	tell(t, func(w *world) {
		paused, returned := returnBesideAPause(w)
		wake(w, paused)
		w.runUntil(recoveryLimit, func() bool { return !w.hosts[w.names[1]].process.status().Running })
		w.kill(returned)
		w.expectWrites()
	})
}

func TestAMajorityThatWasCutApartGoesOnIfTheOneThatCalledItOutOfRaftDies(t *testing.T) {
	tell(t, func(w *world) {
		for _, name := range w.names[w.majority():] {
			w.kill(name)
		}
		w.expectWrites()
		stayed, returned := w.names[:w.majority()], w.names[len(w.names)-1]
		for _, a := range stayed {
			for _, b := range stayed {
				w.cut[[2]string{a, b}] = true
			}
		}
		w.pass(5 * time.Second)
		w.start(returned)
		w.runUntil(recoveryLimit, func() bool { return !w.hosts[stayed[0]].process.status().Running })
		w.kill(returned)
		clear(w.cut)
		w.expectWrites()
	})
}
