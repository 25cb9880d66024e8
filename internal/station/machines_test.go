package station

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
)

func TestOnTwoMachinesEitherDiskMayBeLostUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newCluster(t, seed, func(f *city.File) { f.GraceMS = []int{500, 5000}[seed/2] })
		for _, n := range c.nodes {
			n.kill()
			n.machine = fmt.Sprint("machine-", n.id/3)
			n.start()
		}
		c.Run(60 * sec)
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
