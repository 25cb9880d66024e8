package pair_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/pair"
)

// attended is set in the id of the entry that comes before a seal.
const attended = 1 << 63

func isAttended(entries [][]byte) bool {
	return slices.ContainsFunc(entries, func(e []byte) bool { return readingID(e)&attended != 0 })
}

// attend gives the open seconds up to one that entry, in a world with a long grace. It reports whether the last may be sealed.
func (p *process) attend(m *pair.Member, through reading.Second) bool {
	if p.world.graceMS == graceMS {
		return true
	}
	for s := m.Closed() + 1; s <= min(through, m.Mark()); s++ {
		if !isAttended(m.Entries(s)) {
			m.Append(s, binary.LittleEndian.AppendUint64([]byte{0}, p.world.unique()|attended))
		}
	}
	return isAttended(m.Entries(through))
}

func TestInvariantsHoldWhileEpochsAreResumed(t *testing.T) {
	resumptions := 0
	for seed := range cmp.Or(*seeds, long.Choose[uint64](12, 1500)) {
		seed += *firstSeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) { resumptions += runStorm(t, seed, []int{4000, 10_000, 25_000}[seed%3]).resumptions })
	}
	t.Logf("%d resumptions", resumptions)
	if resumptions == 0 && *seeds == 0 {
		t.Error("no epoch was resumed")
	}
}

// The pair hears that it is resumed, and saves. It is not heard, so its newest reports are still those that it gave
// for the first fence. If they counted for a second one, the spare's log would be the newest, and replace the pair's.
func TestNothingIsLostIfAResumedPairIsFencedAgainBeforeItIsHeard(t *testing.T) {
	for seed := range long.Choose[uint64](4, 100) {
		w := newWorld(t, seed, 3, 1)
		w.graceMS = 25_000
		w.run(30*sec + w.between(0, sec))
		c := w.coordinator
		fence := func() {
			rows := slices.Clone(c.rows[0])
			c.freeze(&rows[0])
			rows[0].Fenced = true
			c.commit(0, rows)
		}
		fence()
		for limit := w.now + 10*sec; c.rows[0][0].Resumed == nil; w.run(ms / 2) { // No message is so quick.
			if w.now > limit {
				t.Fatalf("seed %d: the epoch is not resumed", seed)
			}
		}
		e := c.rows[0][0]
		healWriter, healBackup := w.cut(e.Members[e.Resumed.Writer].Station, centre), w.cut(e.Members[e.Resumed.Backup].Station, centre)
		saved := w.history.savedIn(e.ID)
		w.run(1500 * ms)
		if w.history.savedIn(e.ID) == saved {
			t.Fatalf("seed %d: the pair saves nothing", seed)
		}
		fence()
		w.run(1500 * ms)
		healWriter()
		healBackup()
		w.until(60*sec, "the epoch is closed", func() bool { return c.rows[0][0].Closed })
		w.run(sec) // The members learn the last seals, which are held against what was saved.
		w.until(10*sec, "the group saves", w.saves)
	}
}

func (h *history) savedIn(id epoch.ID) (n int) {
	for _, f := range h.frames {
		if f.epoch == id {
			n += len(f.saved)
		}
	}
	return n
}
