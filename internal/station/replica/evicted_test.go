package replica

import (
	"errors"
	"testing"

	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

func TestAMemberThatWasAwayIsServedFromTheDisk(t *testing.T) {
	c := running(t, 3)
	c.stations[2].kill()
	c.run(4 * sec)
	for _, s := range c.stations[:2] {
		if log := s.host.Group(0).log; len(log.entries) > 4 || len(log.durable) < 8 {
			t.Errorf("station %d has %d entries in memory and %d on disk", s.id, len(log.entries), len(log.durable))
		}
	}
	c.stations[2].start()
	c.await("it is healthy", sec, func() bool { return c.stations[2].host.Healthy(c.stations[2].clocks()) == nil })
	c.settle(8 * sec)
}

func TestALeaderWhoseDiskHasLostEvictedEntriesStopsAndRecoversThem(t *testing.T) {
	c := running(t, 3)
	leader := c.stations[0]
	c.isolate(2, true, true)
	c.run(3 * sec)
	names, _ := leader.disk.List()
	for _, name := range names {
		if err := disk.WriteFile(leader.disk, name, nil); err != nil {
			t.Fatal(err)
		}
	}
	c.isolate(2, false, false)
	c.await("the leader stops", 2*sec, func() bool { return errors.Is(leader.failure, wal.ErrGone) })
	leader.failure = nil
	leader.start()
	c.settle(8 * sec)
}

// Two chunks of a peer's log overlap like this.
func TestEntriesThatAreReplacedByTheirEqualsDuringAWriteAreWrittenAgain(t *testing.T) {
	c := &logCopy{}
	c.install(&wire.Snapshot{})
	c.extend(raftEntries(0, []wire.Entry{{Term: 1}, {Term: 1}}))
	first := c.record(false)
	c.extend(raftEntries(0, []wire.Entry{{Term: 1}, {Term: 1}, {Term: 1}}))
	c.noteDurable(&first, wal.Location{})
	c.evict(c.lastDurable())
	if next := c.record(false); len(next.Entries) != 3 {
		t.Errorf("the next record has %d entries after %v", len(next.Entries), next.After)
	}
}
