package station

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/router"
)

// askAbout asks group 0 whether it has a reading, as another home does.
func (n *testNode) askAbout(r reading.Reading, through reading.Second) reading.Status {
	var got []reading.Status
	_, block, record := packed.Pack(&n.cluster.city.Grid, &r, r.Second())
	n.Do(func(now node.Now) {
		n.router.Ask(now, 0, through, block, []router.Asked{{Second: r.Second(), Record: record}}, func(s []reading.Status) { got = append(got, s...) })
	})
	n.cluster.await(9*sec, "an answer", func() bool { return got != nil })
	return got[0]
}

// A group that was the home twice, or has borrowed and then been the home, is also asked about the earlier time alone.
func TestAnotherGroupIsNotToldOfACopyThatOnlyTheWriterHas(t *testing.T) {
	t.Parallel()
	for name, asHome := range map[string]bool{"as a former home": true, "as a borrower": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, withLate)
			members, readings, through := c.members(0), c.someReadings(2), reading.Second(0)
			writer, asker := members[0], c.others(members...)[0]
			if asHome {
				through = c.Second() + 2
			}
			c.Run(6 * sec)
			writer.want(readings[:1], savedDelayed)
			if got := asker.askAbout(readings[0], through); got != c.statuses[readings[0]] {
				t.Errorf("a saved reading is called %v", got)
			}

			c.runTo(100 * ms)
			for _, other := range members[1:] {
				c.Impair(sim.Across(writer.Name, other.Name), sim.Conditions{Loses: 1})
			}
			writer.offer(readings[1])
			c.await(sec, "logging the reading", writer.findGroup(0).newestWriter().hasOpenDelayed)
			if got := writer.askAbout(readings[1], through); got.Plain() == reading.Saved {
				t.Errorf("a reading that is on one disk is called %v", got)
			}
		})
	}
}
