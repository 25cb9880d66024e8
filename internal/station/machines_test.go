package station

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func (c *cluster) moveToTwoMachines() {
	for _, n := range c.nodes {
		n.kill()
		n.machine = fmt.Sprint("machine-", n.id/3)
		n.start()
	}
	c.Run(60 * sec)
}

func TestOnTwoMachinesEitherDiskMayBeLostUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newCluster(t, seed, func(f *city.File) { f.GraceMS = []int{500, 5000}[seed/2] })
		c.moveToTwoMachines()
		c.first = c.Second() + 1
		lost := slices.Clone(c.nodes[3*(seed%2):][:3])
		c.drive(c.others(lost...)...)
		c.Run(10*sec + 300*ms)
		for _, n := range lost {
			n.powerOff()
			n.disk.Wipe()
		}
		c.Run(2 * sec)
		for _, n := range lost {
			n.start()
		}
		c.Run(40 * sec)
		c.audit(c.stop())
	}
}

func TestAResendIsSettledAfterTwoMachinesAreEmptiedInTurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newCluster(t, seed, func(f *city.File) { f.ResendHorizonS = 120 })
		c.moveToTwoMachines()
		readings := []reading.Reading{c.reading(0, c.Millis())}
		c.nodes[0].want(readings, reading.Saved)
		c.Run(10 * sec)
		for turn := range uint64(3) {
			emptied := c.nodes[3*((seed+turn)%2):][:3]
			for _, n := range emptied {
				n.powerOff()
				n.disk.Wipe()
				n.start()
			}
			c.awaitHealth(20 * sec)
		}
		c.nodes[0].want(readings, reading.Saved)
	}
}

func TestAResendIsUnknownAndNeverLateAfterTheMachineThatSavedAloneIsEmptied(t *testing.T) {
	t.Parallel()
	resendAfterTheMachineThatSavedAloneIsEmptied(t, reading.Unknown)
}

func TestAResendIsSettledAfterTheMachineThatSavedAloneIsEmptied(t *testing.T) {
	t.Parallel()
	known.Bug(t, "resends-stay-with-the-machine-that-saved-alone")
	resendAfterTheMachineThatSavedAloneIsEmptied(t, reading.Saved)
}

func resendAfterTheMachineThatSavedAloneIsEmptied(t *testing.T, want reading.Status) {
	c := newCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 120 })
	first, second := c.nodes[:3], c.nodes[3:]
	for _, n := range c.nodes {
		n.kill()
		n.machine = "machine-0"
		n.start()
	}
	c.Run(20 * sec)
	for _, n := range second {
		n.powerOff()
	}
	c.Run(90 * sec)
	readings := []reading.Reading{c.reading(0, c.Millis())}
	c.nodes[0].want(readings, reading.Saved)
	for _, n := range second {
		n.machine = "machine-1"
		n.disk.Wipe()
		n.start()
	}
	c.Run(30 * sec)
	c.awaitHealth(20 * sec)
	c.nodes[0].want(readings, reading.Saved)
	for _, n := range first {
		n.powerOff()
		n.disk.Wipe()
		n.start()
	}
	c.awaitHealth(20 * sec)
	c.nodes[0].want(readings, want)
}
