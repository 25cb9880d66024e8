package station

import (
	"encoding/binary"
	"testing"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// markUnsure adds a second to the stored state of a stopped station's log, as 0.8.0 did if its backup might lack some entries.
func (n *testNode) markUnsure(id epoch.ID, second reading.Second) error {
	folder, err := n.disk.Sub(LogFolder)
	if err != nil {
		return err
	}
	log, found, err := wal.Open(folder, n.id, 1<<60)
	if err != nil {
		return err
	}
	defer log.Close()
	for _, kept := range found.Logs {
		if kept.ID == id {
			state := binary.LittleEndian.AppendUint64(kept.State, uint64(second))
			err = log.Append([]wal.Change{{ID: id, CutThrough: kept.CutThrough, State: state}}, true)
		}
	}
	return err
}

// In 0.8.0 such entries could lead to the sealed digest, and yet name other vehicles than were saved.
func TestALogAnswersNoResendsOfASecondThatItsWriterWasUnsureOf(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	old, backup, id := c.nodes[0], c.nodes[1], epoch.ID{Number: 1}
	sure, unsure := c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis()+1000)
	old.want([]reading.Reading{sure, unsure}, reading.Saved, reading.Saved)
	c.Run(10 * sec)
	old.kill()
	if err := old.markUnsure(id, unsure.Second()); err != nil {
		t.Fatal(err)
	}
	c.Tap = func(_, to string, m wire.Message) { // So it cannot yet copy that second from a partner.
		if r, ok := m.(*wire.LogReply); ok && to == old.Name {
			r.Entries = nil
		}
	}
	for range 2 { // The mark must also outlast the states that this version writes.
		old.start()
		c.Run(10 * sec)
		for r, want := range map[reading.Reading]bool{sure: true, unsure: false} {
			if uses := old.findGroup(0).logOf(r.Second()) != nil; uses != want {
				t.Errorf("second %d: it uses its log: %v", r.Second()-c.first, uses)
			}
			if reply := old.replyOfLog(backup, id, r.Second()); len(reply.Entries) == 0 || reply.Vouches != want {
				t.Errorf("second %d: it sends %d entries, and vouches: %v", r.Second()-c.first, len(reply.Entries), reply.Vouches)
			}
		}
		old.kill()
	}
	c.Tap = nil
	old.start()
	c.awaitHealth(20 * sec)
	if !old.findGroup(0).hasCopied(unsure.Second()) {
		t.Error("it is healthy without a copy of that second")
	}
	old.want([]reading.Reading{sure, unsure}, reading.Saved, reading.Saved)
}

// replyOfLog returns what the station sends to another that copies a second of its log.
func (n *testNode) replyOfLog(asker *testNode, id epoch.ID, second reading.Second) (reply *wire.LogReply) {
	request, tap := wire.LogRequest{Epoch: id, Second: second}, n.cluster.Tap
	defer func() { n.cluster.Tap = tap }()
	n.cluster.Tap = func(from, to string, m wire.Message) {
		tap(from, to, m)
		if r, ok := m.(*wire.LogReply); ok && from == n.Name && r.LogRequest == request {
			reply = r
		}
	}
	n.Do(func(now node.Now) { n.Receive(now, asker.Name, &request) })
	n.cluster.await(sec, "a reply", func() bool { return reply != nil })
	return reply
}
