package sim_test

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The thief has the leader of a group, and sends its followers an entry of no known kind.
func TestAStolenMemberCannotStopAStationWithAMalformedEntry(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-malformed-entry-stops-a-station")
	checkCountsOfSeeds(t, 2, func(c *cluster) {
		c.settle()
		c.Run(60 * s)
		thief := ""
		c.Tap = func(from, _ string, m wire.Message) {
			sent, ok := m.(*wire.Raft)
			if !ok {
				return
			}
			for i, message := range sent.Messages {
				if j := slices.IndexFunc(message.Entries, func(e wire.Entry) bool { return !e.Change }); j >= 0 && (thief == "" || thief == from) {
					thief = from
					sent.Messages[i].Entries = slices.Clone(message.Entries)
					sent.Messages[i].Entries[j].Data = []byte{250, 1}
				}
			}
		}
		c.Run(5 * s)
		if c.violated != "" {
			t.Errorf("seed %d, with %s stolen: %s", c.seed, thief, c.violated)
		}
	})
}
