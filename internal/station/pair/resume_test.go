package pair_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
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
	if t.Logf("%d resumptions", resumptions); resumptions == 0 && *seeds == 0 {
		t.Error("no epoch was resumed")
	}
}
