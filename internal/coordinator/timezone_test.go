package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
)

func TestTheTimeZoneChangesOnlyByARequestOrWhenAllFilesHaveANewOne(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	restart := func(zone string, names ...string) {
		file := w.city.File
		file.TimeZone = zone
		c, err := city.New(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range names {
			w.kill(name)
			w.startCoordinator(name, c)
		}
	}
	want := func(zone string) {
		t.Helper()
		for _, leader := range coordinatorNames {
			w.elect(leader)
			w.Run(5 * time.Second)
			if got := w.view().Cluster.TimeZone; got != zone {
				t.Fatalf("under %s it is %q, not %q", leader, got, zone)
			}
		}
	}
	restart("Europe/Oslo", coordinatorNames[:]...)
	want("Europe/Oslo")
	w.expect(nil, control.Request{SetTimeZone: "Europe/Riga"})
	want("Europe/Riga")
	restart("Europe/Rome", coordinatorNames[:2]...)
	want("Europe/Riga")
	restart("Europe/Rome", coordinatorNames[2:]...)
	want("Europe/Rome")
	restart("", coordinatorNames[:]...)
	want("Europe/Rome")
}
