package station

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/folderid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

func TestAWriterThatDiedJustAfterASealAnswersResendsOnceItsBackupIsEmptied(t *testing.T) {
	t.Parallel()
	checkResendsAfterAWriterDies(t, 60*ms)
}

func TestAWriterThatDiedASecondAfterASealAnswersResendsOnceItsBackupIsEmptied(t *testing.T) {
	t.Parallel()
	checkResendsAfterAWriterDies(t, 1060*ms)
}

// The old writer's log has one vehicle's reading, and its successor saves the same of another.
func TestAReplacedWriterDoesNotTakeItsOwnReadingForTheOneThatWasSaved(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	old, backup, sender := c.nodes[0], c.nodes[1], c.nodes[4]
	c.runTo(100 * ms)
	lost := c.newVehicle(0, c.Millis()-500)
	saved := lost
	saved.Vehicle += 1 << 40
	for reading.CohortOf(saved.Vehicle) != reading.CohortOf(lost.Vehicle) {
		saved.Vehicle += 1 << 40
	}
	sender.offer(lost)
	c.Run(50 * ms)
	heal := c.Impair(func(from, to string) bool { return from == old.Name && to == backup.Name }, sim.Conditions{Loses: 1})
	log := old.findGroup(0).seats[0]
	c.await(sec, "the last round", func() bool { return ledger.IsAttended(log.Entries(lost.Second())) })
	sender.powerOff()
	heal()
	backup.Do(func(now node.Now) { backup.Lost(now, old.Name) })
	c.await(sec, "a switch", func() bool { return backup.writes(0) })
	backup.want([]reading.Reading{saved}, reading.Saved)
	c.Run(3 * sec)

	own, err := log.ledger.NewReader(log.Entries).Replay(lost.Second())
	c.fetch()
	listed := frame.Reopen(own.Frame())
	listed.ListEmpty()
	if sealed := c.frames[groupSecond{0, lost.Second()}]; err != nil || !bytes.Equal(listed.Encode(), sealed.Encode()) {
		t.Fatalf("the two logs do not give one frame: %v", err)
	}
	old.want([]reading.Reading{lost, saved}, reading.Late, reading.Saved)
	if digest, known := log.digestOf(lost.Second()); !known || digest == own.Digest() {
		t.Error("the old writer would answer resends from its own log")
	}
}

func checkResendsAfterAWriterDies(t *testing.T, afterSeal time.Duration) {
	for seed := range long.Choose[uint64](2, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newRing(t, seed)
			writer, backup, sender := c.nodes[0], c.nodes[1], c.nodes[3]
			c.runTo(900 * ms) // So the reading is in its second's last batch.
			readings := []reading.Reading{c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis())}
			got := sender.offer(readings[0])
			c.Run(100*ms + time.Duration(c.city.GraceMS)*ms + afterSeal)
			expect(t, got, reading.Saved)

			writer.kill()
			c.Run(1500 * ms) // The backup goes on with the spare.
			backup.kill()
			backup.disk.Wipe()
			backup.start()
			c.Run(16 * sec)
			writer.start()
			c.awaitHealth(20 * sec)
			c.Run(3 * sec)
			sender.want(readings, reading.Saved, reading.Late)
		})
	}
}

func TestAResendIsSettledAfterAllMembersGetOldDisksInTurn(t *testing.T) {
	t.Parallel()
	checkResendsAfterOldDisks(t, func(*testNode) {})
}

func TestAResendIsSettledAfterAllMembersGetMarkedOldDisksInTurn(t *testing.T) {
	t.Parallel()
	checkResendsAfterOldDisks(t, (*testNode).markRestored)
}

func (n *testNode) markRestored() {
	logs, err := n.disk.Sub(LogFolder)
	if err == nil {
		err = disk.WriteFile(logs, folderid.RestoredFile, nil)
	}
	if err != nil {
		n.cluster.Fatal(err)
	}
}

func checkResendsAfterOldDisks(t *testing.T, beforeStart func(*testNode)) {
	for seed := range long.Choose[uint64](2, 24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed)
			members := c.members(0)
			sender := c.others(members...)[0]
			c.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			var readings []reading.Reading
			var want []reading.Status
			save := func() {
				for range 6 {
					saved, neverSent := c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis())
					sender.want([]reading.Reading{saved}, reading.Saved)
					readings, want = append(readings, saved, neverSent), append(want, reading.Saved, reading.Late)
				}
			}

			// The copies have some seconds whole, may have a part of one, and lack the rest.
			c.Run(c.Between(0, 5*sec))
			save()
			var putBack []func()
			for _, n := range members {
				old := n.disk.Snapshot()
				putBack = append(putBack, func() { n.disk.Rollback(old) })
			}
			save()
			c.Run(3 * sec)

			for i, n := range members {
				n.kill()
				putBack[i]()
				beforeStart(n)
				n.start()
				c.awaitHealth(20 * sec)
			}
			sender.want(readings, want...)
		})
	}
}
