package station

import (
	"fmt"
	"iter"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// No seal can be undone, and the jumps of two members can make seconds void. So a member takes neither from a peer if it
// is far ahead. A true seal waits for the clocks of a majority, which therefore takes it.

// Check implements replica.StateMachine.
func (m *member) Check(now node.Now, from *wire.Snapshot, stored iter.Seq[[]byte], entries [][]byte) error {
	l := m.ledger
	var sealed reading.Second
	if from != nil {
		var err error
		if l, err = ledger.Restore(l.Config, from.State); err != nil {
			return err
		}
		sealed = l.Sealed()
		for _, jump := range l.Jumps {
			if jump.From < 0 {
				return fmt.Errorf("snapshot has a jump from second %d", jump.From)
			}
			sealed = max(sealed, jump.Through)
		}
	}
	for _, entry := range entries {
		sealed = max(sealed, ledger.SealIn(entry))
	}
	if m.isFarAhead(now, sealed) {
		return fmt.Errorf("second %d is sealed, which is over an hour ahead of the clocks here", sealed)
	}
	return l.Check(stored, entries)
}

// isFarAhead goes by the station's own clock and by the median of its peers', so one clock that is behind refuses nothing.
// Nor do many, of what the group's row shows: a member that could not catch up would leave its log one disk from being lost.
func (m *member) isFarAhead(now node.Now, second reading.Second) bool {
	row := m.station.view.Groups[m.log.ID]
	clock := reading.SecondOf(max(now.Wall, m.station.host.Clock(now)))
	return second > max(clock+limits.MaxLogLead, row.Sealed, row.First)
}
