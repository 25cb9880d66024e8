package sim_test

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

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
	{"a transfer's offer", is[*wire.TransferRequest]},
	{"a transfer's ack", is[*wire.TransferReply]},
	{"a speculative frame", is[*wire.SpeculativeFrame]},
	{"a speculative frame's confirmation", is[*wire.ConfirmFrame]},
	{"a change of a group", updatesView(func(u *view.Update) bool { return len(u.Groups.Put) > 0 })},
	{"a change of the layouts", updatesView(func(u *view.Update) bool { return len(u.Layouts.Put)+len(u.Layouts.Drop) > 0 })},
	{"a change of a membership", appendsEntries(func(s wire.RaftMessage) bool { return len(s.Entries) > 0 && s.Entries[len(s.Entries)-1].Change })},
	{"a vote", appendsEntries(func(s wire.RaftMessage) bool { return s.Type == int32(raftpb.MsgVoteResp) })},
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

func appendsEntries(step func(wire.RaftMessage) bool) func(wire.Message) bool {
	return func(m wire.Message) bool {
		r, is := m.(*wire.Raft)
		return is && slices.ContainsFunc(r.Messages, step)
	}
}

// targetedFault waits for one of the steps, and then strikes its sender, its receiver or the leading coordinator.
func targetedFault(c *cluster, _ *machine) func() {
	among := steps
	if pairs() {
		among = slices.Concat(steps[:1], steps[3:7], pairSteps)
	}
	step := pick(c, among...)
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
