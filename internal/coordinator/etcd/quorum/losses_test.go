package quorum

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/wire"
)

// In these stories the only member that has some acknowledged writes is away. The other two may wait for it, but must not go on without them.

func tell(t *testing.T, story func(w *world)) {
	for seed := range uint64(8) {
		w := newWorld(seed)
		w.settle()
		story(w)
		if w.pass(recoveryLimit); w.failure != "" {
			t.Errorf("seed %d: %s", seed, w.failure)
		}
	}
}

func (w *world) killAll() {
	for _, name := range names {
		w.kill(name)
	}
}

func TestTwoOldDisksLoseNoWriteWhileTheThirdIsAway(t *testing.T) {
	tell(t, func(w *world) {
		copies := map[string]modelDisk{}
		for _, name := range names[:2] {
			old := *w.hosts[name].disk
			old.log = slices.Clone(old.log)
			copies[name] = old
		}
		w.expectWrites()
		w.killAll()
		for _, name := range names[:2] {
			*w.hosts[name].disk = copies[name]
			w.start(name)
		}
	})
}

// writeWithoutTheFirst has the other two write, and then stops them too. It returns what the witnesses knew before.
func (w *world) writeWithoutTheFirst() (before []wire.WitnessRecord) {
	for _, witness := range w.witnesses {
		before = append(before, witness.record)
	}
	w.kill(names[0])
	w.pass(10 * time.Second)
	w.expectWrites()
	w.killAll()
	return before
}

func TestOldCopiesOfAMemberAndTheWitnessesLoseNoWrite(t *testing.T) {
	known.Bug(t, "witnesses-forget-with-a-coordinator")
	tell(t, func(w *world) {
		old := *w.hosts[names[1]].disk
		old.log = slices.Clone(old.log)
		for i, record := range w.writeWithoutTheFirst() {
			w.witnesses[i].record = record
		}
		*w.hosts[names[1]].disk = old
		w.start(names[0])
		w.start(names[1])
	})
}

func TestAResumeThatIsForcedLosesNoWrite(t *testing.T) {
	known.Bug(t, "a-forced-resume-loses-changes")
	tell(t, func(w *world) {
		w.writeWithoutTheFirst()
		w.hosts[names[1]].disk = &modelDisk{bad: true}
		w.start(names[0])
		w.start(names[1])
		w.obeyAdvice(names[2])
		w.forced = false // so that the loss is not excused
	})
}

func TestEmptiedWitnessesDoNotVouchForAnOldDisk(t *testing.T) {
	tell(t, func(w *world) {
		w.founded = true
		old := w.copyDisk(names[1])
		w.writeWithoutTheFirst()
		w.witnesses = [3]witnessStation{}
		*w.hosts[names[1]].disk = old
		w.start(names[0])
		w.start(names[1])
	})
}

func TestANodeThatFirstWaitsForTheAbsentMemberStillExposesOldCopies(t *testing.T) {
	tell(t, func(w *world) {
		old := w.copyDisk(names[1])
		for i, record := range w.writeWithoutTheFirst() {
			w.witnesses[i].record = record
		}
		*w.hosts[names[1]].disk = old
		w.start(names[0])
		w.start(names[1])
		w.pass(limits.CoordinatorTimeout + limits.HeartbeatInterval)
		w.seen = int64(len(w.acknowledged))
	})
}

func TestAnOrderToDoWithoutOneMemberDoesNotGiveUpAnother(t *testing.T) {
	tell(t, func(w *world) {
		w.writeWithoutTheFirst()
		w.start(names[0])
		w.start(names[1])
		w.obeyAdvice(names[2])
		w.forced = false

		// The only member that the order kept the writes on is lost before it takes effect, and the absent one returns empty.
		w.kill(names[1])
		w.hosts[names[2]].disk = &modelDisk{bad: true}
		w.start(names[2])
	})
}
