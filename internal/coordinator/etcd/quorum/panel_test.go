package quorum

import (
	"slices"
	"testing"
	"time"
)

// nominate makes some stations the only ones that are not leaving. The rest are still listed, and seem alive.
func (w *world) nominate(wanted ...string) {
	w.say("the stations that stay are %v", wanted)
	w.roster = Roster{}
	for _, name := range stations {
		w.roster[name] = Standing{Alive: true, Leaving: !slices.Contains(wanted, name)}
	}
}

func (w *world) nominateAny() {
	wanted := slices.Clone(stations)
	w.random.Shuffle(len(wanted), func(i, j int) { wanted[i], wanted[j] = wanted[j], wanted[i] })
	w.nominate(wanted[:3+w.random.IntN(2)]...)
}

func (w *world) copyDisk(name string) modelDisk {
	old := *w.hosts[name].disk
	old.log = slices.Clone(old.log)
	return old
}

func TestNoWriteIsLostWhileTheWitnessesChange(t *testing.T) {
	simulate(t, func(w *world) {
		for range 20 {
			w.nominateAny()
			w.pass(w.upTo(3 * time.Second))
			faults[w.random.IntN(len(faults))](w, w.anyName())
			w.pass(w.upTo(w.upTo(8 * time.Second)))
		}
		w.heal()
		w.settle()
		w.kill(w.anyName())
		w.expectWrites()
	})
}

func TestTwoDisksFromAnyMomentOfAChangeOfWitnessesLoseNoWrite(t *testing.T) {
	simulate(t, func(w *world) {
		w.settle()
		w.nominate(stations[4:]...)
		var copies [2]modelDisk
		for i := range copies {
			w.pass(w.upTo(2 * time.Second))
			copies[i] = w.copyDisk(names[i])
		}
		w.expectWrites()
		w.expectWrites()
		w.killAll()
		for i, old := range copies {
			*w.hosts[names[i]].disk = old
			w.start(names[i])
		}
		w.pass(recoveryLimit)
		w.heal()
		w.expectWrites()
	})
}

func TestTwoResumeWithWitnessesThatHaveTakenOver(t *testing.T) {
	for name, retire := range map[string]func(w *world){
		"from ones that run": func(w *world) { w.nominate(stations[3:6]...) },
		"from forgotten ones": func(w *world) {
			w.witnesses[0].down, w.witnesses[1].down = true, true
			w.roster = Roster{"2": {Alive: true}, "3": {Alive: true}, "4": {Alive: true}}
		},
		"from lost ones, by an order": func(w *world) {
			w.witnesses[0].down, w.witnesses[1].down = true, true
			w.roster = Roster{"0": {}, "1": {}, "2": {Alive: true}, "3": {Alive: true}, "4": {Alive: true}}
			if w.pass(recoveryLimit); w.hosts["a"].disk.panel().Number != 0 {
				w.fail("witnesses that may return were given up")
			}
			w.obeyAdvice("")
			w.forced = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(w *world) {
				retire(w)
				w.pass(recoveryLimit)
				w.witnesses[0].down, w.witnesses[1].down = true, true
				w.killAll()
				w.start(names[0])
				w.start(names[1])
				w.expectWrites()
			})
		})
	}
}

func TestNewWitnessesDoNotTakeOverUntilTheOldOnesKnow(t *testing.T) {
	tell(t, func(w *world) {
		w.witnesses[0].down, w.witnesses[1].down = true, true
		w.nominate(stations[3:6]...)
		if w.pass(recoveryLimit); !w.hosts[names[0]].disk.panel().Joint() {
			w.fail("the change is not waiting for the old witnesses")
		}
	})
}

func TestADrainBesideSilentWitnessesStopsNoChanges(t *testing.T) {
	tell(t, func(w *world) {
		w.nominate(stations[:5]...)
		w.pass(recoveryLimit)
		for _, name := range stations[3:5] {
			w.station(name).down, w.roster[name] = true, Standing{}
		}
		w.roster["0"] = Standing{Alive: true, Leaving: true}
		w.pass(recoveryLimit)
		w.expectWrites()
	})
}

func TestAChangeIsTakenBackIfTheNewWitnessesAreLost(t *testing.T) {
	for name, giveUp := range map[string]func(w *world){
		"and forgotten": func(w *world) {
			for _, name := range stations[3:] {
				delete(w.roster, name)
			}
		},
		"and an order says so": func(w *world) {
			w.obeyAdvice("")
			w.forced = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(w *world) {
				for i := range w.spares {
					w.spares[i].down = true
				}
				w.nominate(stations...)
				w.pass(recoveryLimit)
				for _, name := range stations[3:] {
					w.roster[name] = Standing{}
				}
				giveUp(w)
				w.pass(recoveryLimit)
				w.kill(w.anyName())
				w.expectWrites()
			})
		})
	}
}
