package sim_test

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/view"
)

// runWithSeveralMessagesAtOnce has stations handle all the messages that have come before they advance, as a real process does, and as no other seeds do.
func (c *cluster) runWithSeveralMessagesAtOnce() {
	for _, m := range c.all(view.Station) {
		m.CPU = &sim.CPU{PerTurn: pick(c, ms, 3*ms)}
	}
	c.runScenario((*cluster).overlappingFaults)
}

func TestThePromisesHoldWhenStationsTakeSeveralMessagesAtOnce(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 48, (*cluster).runWithSeveralMessagesAtOnce, nil)
}

func TestAHealthyRouterIsNotTakenToBeHeldUp(t *testing.T) {
	if c := simulateWith(27010017, (*cluster).runWithSeveralMessagesAtOnce); c.violated != "" {
		t.Error(c.violated)
	}
}
