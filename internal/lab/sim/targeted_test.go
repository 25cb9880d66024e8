package sim_test

import (
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A step is a message that shows a delicate operation to be half done.
type step struct {
	name string
	is   func(wire.Message) bool
}

var steps = []step{
	{"a change of the plan", updatesView(func(u *view.Update) bool { return len(u.Plan.Put)+len(u.Plan.Drop) > 0 })},
	{"a speculative frame", is[*wire.SpeculativeFrame]},
	{"a speculative frame's confirmation", is[*wire.ConfirmFrame]},
	{"a change of a group", updatesView(func(u *view.Update) bool { return len(u.Groups.Put) > 0 })},
	{"a change of the layouts", updatesView(func(u *view.Update) bool { return len(u.Layouts.Put)+len(u.Layouts.Drop) > 0 })},
	{"a pending epoch", changesAnEpoch(func(e *epoch.Epoch) bool { return e.First == 0 })},
	{"the end of an epoch", reportsAnEpoch(func(r epoch.Report) bool { return r.End != 0 })},
	{"a fence", fencesAnEpoch},
	{"evidence", reportsAnEpoch(func(r epoch.Report) bool { return r.Evidence != nil })},
	{"a copy for a close", changesAnEpoch(func(e *epoch.Epoch) bool { return e.Copy != nil })},
	{"a loan", is[*wire.Loans]},
	{"a message of a pair", is[*wire.Pair]},
}

func is[M wire.Message](m wire.Message) bool {
	_, is := m.(M)
	return is
}

func updatesView(of func(*view.Update) bool) func(wire.Message) bool {
	return func(m wire.Message) bool {
		b, is := m.(*wire.ViewUpdate)
		return is && b.Update != nil && b.Update.Since > 0 && of(b.Update)
	}
}

func changesAnEpoch(so func(*epoch.Epoch) bool) func(wire.Message) bool {
	return updatesView(func(u *view.Update) bool {
		for _, g := range u.Groups.Put {
			for i := range g.Epochs {
				if e := &g.Epochs[i]; !e.Closed && so(e) {
					return true
				}
			}
		}
		return false
	})
}

func reportsAnEpoch(so func(epoch.Report) bool) func(wire.Message) bool {
	return func(m wire.Message) bool {
		h, is := m.(*wire.Heartbeat)
		return is && h.Epochs != nil && slices.ContainsFunc(h.Epochs.Reports, so)
	}
}

var fencesAnEpoch = changesAnEpoch(func(e *epoch.Epoch) bool { return e.Fenced })

// targetedFault waits for one of the steps, and then strikes its sender, its receiver or the leading coordinator.
func targetedFault(c *cluster, _ *machine) func() {
	step := pick(c, steps...)
	c.announce("a targeted fault waits for %s", step.name)
	c.triggers = append(c.triggers, func(from, to string, m wire.Message) bool {
		if !step.is(m) {
			return false
		}
		c.later(c.Between(0, pick(c, 4*ms+3*c.Delay, 4*ms+3*c.Delay, 300*ms)), func() {
			c.tally["targeted faults at "+step.name]++
			victim := pick(c, c.machine(from), c.machine(from), c.machine(to), c.machine(to), c.leader())
			c.inject(pick(c, crash, powerLoss, pause, cutOff, dropIncoming, cutFromPeers, lossyDisk), victim, pick(c, c.Between(0, 300*ms), c.Between(0, 6*s)))
		})
		return true
	})
	return func() {}
}
