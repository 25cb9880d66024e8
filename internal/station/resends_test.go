package station

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/folderid"
)

func TestAWriterThatDiedJustAfterASealAnswersResendsOnceItsBackupIsEmptied(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-dead-writer-doubts-its-last-second")
	checkResendsAfterAWriterDies(t, 60*ms)
}

func TestAWriterThatDiedASecondAfterASealAnswersResendsOnceItsBackupIsEmptied(t *testing.T) {
	t.Parallel()
	checkResendsAfterAWriterDies(t, 1060*ms)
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
	checkResendsAfterOldDisks(t, func(n *testNode) {
		logs, err := n.disk.Sub(LogFolder)
		if err == nil {
			err = disk.WriteFile(logs, folderid.RestoredFile, nil)
		}
		if err != nil {
			n.cluster.Fatal(err)
		}
	})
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
