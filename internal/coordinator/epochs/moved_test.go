package epochs_test

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/machine"
)

func TestStationsThatHadNoHardwareIDAreRebootedWithOneAndLoseNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, st := range c.stations {
		st.hardware = 0
		powerOff(st)
		st.start()
		c.Run(20 * s)
	}
	powerOff(c.stations...)
	for _, st := range c.stations {
		st.hardware = 1 + uint64(st.id)
		st.start()
	}
	c.Run(3 * s)
	c.await(20*s, "the closes", c.settled)
}

func TestAGroupSavesOnceItsMembersSuccessorsFindThemGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var beyond []*sim.Host
	for _, st := range c.stations {
		beyond = append(beyond, st.Host)
	}
	sim.Isolate(beyond...)
	for i, st := range c.stations {
		st.Supersede(func(error) {})()
		c.stations[i] = &station{Host: st.Host, cluster: c, id: st.id, disk: memdisk.New(9), hardware: st.hardware + 100}
		c.stations[i].start()
	}
	c.Run(60 * s)
	c.wantRepair(0, "no word from the machines")
	for _, st := range c.stations {
		st.KillSuperseded()
		st.fate = machine.Gone
	}
	c.Run(3 * s) // From here the harness fails the test if the new epoch has a second of the old one.
	c.await(20*s, "saving", c.allSave)
}
