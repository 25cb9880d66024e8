package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A merger relays half of the groups' frames to its partner, so it can die with frames that the partner has not seen.
func TestAMergerThatIsKilledAtAnyMomentOfASecondHardlyDelaysItsPartner(t *testing.T) {
	t.Parallel()
	// slowest returns the longest wait for a window in the seconds that follow the moment.
	slowest := func(seed uint64, moment time.Duration, kill bool) (longest int64) {
		c := newCluster(seed)
		c.Every(trafficTick, c.drive)
		c.subscribe()
		q := c.drawQuery()
		q.Area = everywhere
		q.RefreshS = 1
		c.create(q, 0)
		c.Run(12*s + moment)
		if kill {
			c.inject(crash, c.all(view.Merger)[0], time.Minute)
		}
		for end := c.Elapsed() + 3*s; c.Elapsed() < end; c.Run(5 * ms) {
			longest = max(longest, c.Millis()-(c.subscribers[0].lastOf(c.standing()[0])+reading.Second(1)).Millis())
		}
		return longest
	}
	for _, seed := range pairSeeds() {
		step := long.Choose(250*ms, 50*ms)
		usual := slowest(seed, s, false)
		for moment := time.Duration(0); moment < s; moment += step {
			if waited := slowest(seed, moment, true); waited > usual+100 {
				t.Errorf("seed %d: killed at %v, a window took %d ms in place of %d", seed, moment, waited, usual)
			}
		}
	}
}

// The frame is delivered before its seal, which a slow disk holds up. Only a partner that must fetch it has to wait for that.
func TestAWindowComesInTimeThoughTheMergerThatWasToRelayItsFrameIsLost(t *testing.T) {
	t.Parallel()
	slowest := func(seed uint64, lose bool) (longest int64) {
		c := newCluster(seed)
		c.Every(trafficTick, c.drive)
		c.subscribe()
		q := c.drawQuery()
		q.Area = everywhere
		q.RefreshS = 1
		c.create(q, 0)
		c.Run(12 * s)
		c.triggers = append(c.triggers, func(_, to string, m wire.Message) bool {
			if confirm, ok := m.(*wire.ConfirmFrame); !ok || !confirm.Relay {
				return false
			}
			for _, station := range c.all(view.Station) {
				station.WorkTime = 400 * ms
			}
			if lose {
				powerLoss(c, c.machine(to))
			}
			return true
		})
		for end := c.Elapsed() + 6*s; c.Elapsed() < end; c.Run(5 * ms) {
			longest = max(longest, c.Millis()-(c.subscribers[0].lastOf(c.standing()[0])+reading.Second(1)).Millis())
		}
		return longest
	}
	for seed, tried := uint64(1), 0; tried < 3; seed += 4 { // these have compact frames
		if c := newCluster(seed); c.city.GraceMS != 500 || c.city.CommitMS != 1000 || len(c.all(view.Merger)) != 2 {
			continue
		}
		tried++
		if waited := slowest(seed, true); waited > 2000 {
			t.Errorf("seed %d: a window took %d ms in place of %d", seed, waited, slowest(seed, false))
		}
	}
}

// pairSeeds returns a seed for plain frames and one for compact ones, each with one pair of mergers, slow links and the usual timing.
func pairSeeds() (found []uint64) {
	for seed := uint64(0); len(found) < 2; seed++ {
		c := newCluster(seed)
		usual := c.city.GraceMS == 500 && c.city.CommitMS == 500
		if seed%4 == uint64(len(found)) && usual && c.Delay == 10*ms && len(c.all(view.Merger)) == 2 {
			found = append(found, seed)
		}
	}
	return found
}
