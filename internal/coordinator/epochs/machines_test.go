package epochs_test

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAnEpochWhoseMembersAreLostInItsHandOverKeepsNobodyAwaited(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	powerOff(first...)
	c.Run(replaceAfter + 15*s)
	group := first[0].id
	at := len(c.row(group).Epochs) - 1
	start(first...)
	c.await(30*s, "the end of the epoch of two", func() bool { return c.row(group).Epochs[at].End != 0 })
	for _, p := range c.row(group).Epochs[at].Members {
		powerOff(c.stations[p.Station])
	}
	c.Run(2 * replaceAfter)
	if e := c.row(group).Epochs[at]; e.Closed || len(e.Members) != epoch.Copies {
		t.Fatalf("the loss has missed the hand-over: %+v", e)
	}
	c.Tap = func(_, to string, m wire.Message) {
		if grant, ok := m.(*wire.Grant); ok && grant.SeatsDue > 0 {
			t.Fatalf("%s is still awaited", to)
		}
	}
	c.Run(2 * s)
}

func TestOneLostDiskLosesNothingOnceOneOfThreeMachinesIsDrained(t *testing.T) {
	t.Parallel()
	known.Bug(t, "on-two-machines-one-lost-disk-loses-readings")
	c, first := onThreeMachines(t)
	for _, st := range first {
		c.do(control.Request{Drain: &st.Name})
	}
	c.Run(60 * s)
	second := c.on("machine-1")
	powerOff(second...)
	for _, st := range second {
		st.disk = memdisk.New(100 + uint64(st.id))
	}
	c.Run(2 * s)
	start(second...)
	c.await(120*s, "the closes", func() bool {
		return c.allSave() && !slices.ContainsFunc(c.stations, func(st *station) bool {
			return slices.ContainsFunc(c.row(st.id).Epochs, func(e epoch.Epoch) bool { return e.Fenced && !e.Closed })
		})
	})
}

func TestAStationsDeathCostsNoSecondWhileOneOfThreeMachinesIsDown(t *testing.T) {
	t.Parallel()
	known.Bug(t, "no-stand-in-while-a-third-machine-is-down")
	c, first := onThreeMachines(t)
	powerOff(first...)
	c.Run(replaceAfter + 15*s)
	for _, st := range first {
		if slices.Contains(c.membersOf(st.id), st) {
			t.Errorf("%s still has its seat", st.Name)
		}
	}
	from := c.Second()
	powerOff(c.on("machine-1")[0])
	c.Run(30 * s)
	c.wantNoGap(from)
}

func TestGroupsSaveAgainWhenTwoMembersOnThreeMachinesAreLost(t *testing.T) {
	t.Parallel()
	known.Bug(t, "no-stand-in-while-a-third-machine-is-down")
	c, first := onThreeMachines(t)
	powerOff(append(first, c.on("machine-1")...)...)
	c.Run(5 * s)
	c.await(25*s, "saving", c.allSave)
}
