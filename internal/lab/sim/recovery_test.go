package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
)

// Seats go home in that minute, and each new member is unhealthy while it copies.
func TestStationsStayHealthyFromAMinuteAfterSeveralRestarts(t *testing.T) {
	t.Parallel()
	checkHealthLastsAfterSeveralRestarts(t, time.Minute)
}

// An operator goes on to the next station once all are healthy.
func TestStationsThatAreHealthyAfterSeveralRestartsStaySo(t *testing.T) {
	t.Parallel()
	known.Bug(t, "seats-move-after-all-are-healthy")
	checkHealthLastsAfterSeveralRestarts(t, 0)
}

func checkHealthLastsAfterSeveralRestarts(t *testing.T, from time.Duration) {
	checkSeeds(t, 12, func(c *cluster) {
		c.backups = map[*machine]memdisk.Image{}
		c.Every(500*ms, c.watchDisks)
		c.settle()
		restarted := c.someMembers()[:1+c.Random.IntN(2)]
		for range 3 {
			c.announce("%v restart", names(restarted...))
			c.powerOff(restarted...)()
			c.Run(c.Between(2*s, 8*s))
		}
		c.steady()
		c.Run(from)
		c.logf("all stations are healthy")
		since := c.Elapsed()
		if c.await(time.Minute, func() bool { return c.unhealthy() != nil }) {
			c.violation("%v after all were healthy, %v", c.Elapsed()-since, c.unhealthy())
		}
	}, nil)
}
