package budget

import (
	"testing"
	"time"
)

// A machine feeds a capacity one sample each second.
type machine struct {
	capacity
	now, busy, passing time.Duration
	starved            bool
}

func newMachine() *machine { return &machine{capacity: newCapacity(&Config{Cores: 16})} }

// run serves some work for some seconds, in each of which the logic spends so long on live seconds and on passing work.
func (m *machine) run(seconds int, served, live, passing time.Duration) {
	for range seconds {
		m.now += time.Second
		m.busy += live + passing
		m.passing += passing
		m.adjustPrompt(served, m.now, m.busy, m.passing, m.starved)
	}
}

func TestTakingInManyQueriesSlowsBackfillButCutsNoCapacity(t *testing.T) {
	m := newMachine()
	if m.run(60, 40*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond); m.prompt != m.most.prompt || !m.behind {
		t.Errorf("the capacity is %v, and behind is %v", m.prompt, m.behind)
	}
}

func TestShortSpellsBehindCutNoCapacity(t *testing.T) {
	m := newMachine()
	for range 10 {
		m.run(2, time.Second, time.Second, 0)
		m.adjustDeferred(time.Second, 3, false)
		m.adjustDeferred(time.Second, 2, false)
		if m.load != m.most {
			t.Fatalf("the capacity is %+v", m.load)
		}
		m.run(1, time.Second, 800*time.Millisecond, 0)
		m.adjustDeferred(time.Second, 1, false)
	}
}

func TestAStarvedMergerIsLateForLongBeforeItCutsCapacity(t *testing.T) {
	m := newMachine()
	m.starved = true
	if m.run(15, time.Second, time.Second, 0); m.prompt != m.most.prompt {
		t.Errorf("after 15 s the capacity is %v", m.prompt)
	}
	if m.run(15, time.Second, time.Second, 0); m.prompt >= time.Second {
		t.Errorf("after 30 s the capacity is %v", m.prompt)
	}
}

func TestCapacityReturnsWhileTheResumedQueriesAreBackfilled(t *testing.T) {
	m := newMachine()
	for range 15 {
		m.run(1, min(m.prompt, time.Second), time.Second, 0)
	}
	if m.prompt != leastWork {
		t.Fatalf("after a long time behind, the capacity is %v", m.prompt)
	}
	for range 5 {
		served := min(m.prompt, time.Second)
		m.run(1, served, 100*time.Millisecond+served/4, 600*time.Millisecond)
	}
	if m.prompt < time.Second {
		t.Errorf("five seconds later, it is %v", m.prompt)
	}
}
