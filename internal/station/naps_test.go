package station

import (
	"testing"
	"time"
)

func TestNapsDelayTheFirstAckAfterAFailureByNoMoreThanAnyOther(t *testing.T) {
	const phases = 20
	for name, fail := range map[string]func(*testNode){"none": func(*testNode) {}, "killed": (*testNode).kill, "paused": func(n *testNode) { n.Pause() }} {
		var mean [2]time.Duration
		for i := range 2 * phases {
			c, naps := newCluster(t, 1), i%2
			members := c.members(0)
			for _, n := range c.others() {
				if naps == 0 {
					n.Nap = nil
				}
			}
			router := c.others(members...)[0]
			c.Run(6 * sec)
			router.offer(c.reading(0, c.Millis()))
			c.Run(sec)
			c.runTo(time.Duration(i/2) * sec / phases)
			fail(members[0])
			began, told := c.Elapsed(), router.offer(c.reading(0, c.Millis()))
			for len(*told) == 0 && c.Elapsed()-began < time.Minute {
				c.Run(ms)
			}
			mean[naps] += (c.Elapsed() - began) / phases
		}
		t.Logf("%s: %v without naps, and %v with", name, mean[0], mean[1])
		if mean[1] > mean[0]+20*ms {
			t.Fail()
		}
	}
}
