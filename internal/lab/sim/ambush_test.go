package sim_test

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// steps are the moments at which something delicate is half done.
var steps = []struct {
	name string
	is   func(wire.Message) bool
}{
	{"a change of the plan", briefs(func(u *view.Update) bool { return len(u.Plan.Put)+len(u.Plan.Drop) > 0 })},
	{"an offer of slots", is[*wire.TransferRequest]},
	{"a receipt for slots", is[*wire.TransferReply]},
	{"a draft", is[*wire.SpeculativeFrame]},
	{"a draft's confirmation", is[*wire.ConfirmFrame]},
	{"a change of a group", briefs(func(u *view.Update) bool { return len(u.Groups.Put) > 0 })},
	{"a change of the layouts", briefs(func(u *view.Update) bool { return len(u.Layouts.Put)+len(u.Layouts.Drop) > 0 })},
	{"a change of a roster", takes(func(s wire.RaftMessage) bool { return len(s.Entries) > 0 && s.Entries[len(s.Entries)-1].Change })},
	{"a vote", takes(func(s wire.RaftMessage) bool { return s.Type == int32(raftpb.MsgVoteResp) })},
}

func is[M wire.Message](m wire.Message) bool {
	_, is := m.(M)
	return is
}

func briefs(of func(*view.Update) bool) func(wire.Message) bool {
	return func(m wire.Message) bool {
		b, is := m.(*wire.ViewUpdate)
		return is && b.Update != nil && b.Update.Since > 0 && of(b.Update)
	}
}

func takes(step func(wire.RaftMessage) bool) func(wire.Message) bool {
	return func(m wire.Message) bool {
		r, is := m.(*wire.Raft)
		return is && slices.ContainsFunc(r.Messages, step)
	}
}

// ambush waits for a step, and strikes one of the parties to it or the leading coordinator.
func ambush(c *cluster, _ *machine) func() {
	step := pick(c, steps...)
	c.announce("an ambush waits for %s", step.name)
	c.ambushes = append(c.ambushes, func(from, to string, m wire.Message) bool {
		if !step.is(m) {
			return false
		}
		c.later(c.Between(0, pick(c, 4*ms+3*c.Delay, 4*ms+3*c.Delay, 300*ms)), func() {
			c.tally["ambushes at "+step.name]++
			victim := pick(c, c.machine(from), c.machine(from), c.machine(to), c.machine(to), c.leader())
			c.inflict(pick(c, crash, powerLoss, pause, cutOff, deaf, snubbed, forgetfulDisk), victim, pick(c, c.Between(0, 300*ms), c.Between(0, 6*s)))
		})
		return true
	})
	return func() {}
}
