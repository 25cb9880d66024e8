package epochs_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
)

func TestAnEpochIsLostOnlyOnceAllTheEvidenceIsIn(t *testing.T) {
	c := newCluster(t, 3, func(f *city.File) { f.ArchiveDays = 1 })
	stopped := func() epoch.Epoch { return c.row(0).Epochs[1] }
	powerOff(c.stations...)
	for _, st := range c.stations {
		st.disk.Wipe()
	}
	start(c.stations[:2]...)
	c.Run(120 * s)
	if stopped().End == 0 || stopped().Closed || stopped().Lost {
		t.Fatalf("while a member is away, it is %+v", stopped())
	}
	start(c.stations[2])
	c.await(10*s, "the loss", func() bool { return stopped().Lost })
	c.wantRepair(0, "have lost readings")
}

func TestAnEpochThatWaitsForAMergerIsNotLost(t *testing.T) {
	c := newCluster(t, 3, func(f *city.File) { f.ArchiveDays = 1 })
	c.Host("merger-1").Kill()
	powerOff(c.stations...)
	start(c.stations...)
	c.Run(10 * s)
	if e := c.row(0).Epochs[1]; !c.row(0).AwaitsEpoch(e.First, e.End-1) || c.row(0).AwaitsEpoch(e.End, e.End+100) {
		t.Errorf("the epochs are %+v", c.row(0).Epochs)
	}
}

func TestStationsThatAreAllAwayAreNotSaidToLoseTheirSeatsOrTheirReadings(t *testing.T) {
	c := newCluster(t, 3)
	powerOff(c.stations...)
	c.Run(10 * s)
	for _, n := range c.status().Nodes {
		if n.Role == "station" && !strings.Contains(n.Repair, "keeps its seats") {
			t.Errorf("%s: %s", n.Name, n.Repair)
		}
	}
	start(c.stations...)
	wrong := regexp.MustCompile(`have lost|(of|with|because|Start) ?[,.]|  `)
	for range 500 {
		c.Run(s / 50)
		for _, g := range c.status().Groups {
			if wrong.MatchString(g.Repair) {
				t.Fatalf("group %d: %s", g.Group, g.Repair)
			}
		}
	}
}
