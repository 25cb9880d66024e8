package coordinator

import (
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/view"
)

type fixedRoster struct {
	etcd.Roster
	seats []etcd.Seat
}

func (r fixedRoster) Seats() []etcd.Seat { return r.seats }

func TestACoordinatorIsReplacedOnlyIfItsNameIsAtAnotherAddress(t *testing.T) {
	const name = "coordinator-0"
	here, there := etcd.Place{Address: "here:1"}, etcd.Place{Address: "there:1"}
	for what, c := range map[string]struct {
		seats []etcd.Seat
		want  bool
	}{
		"alone":        {nil, false},
		"in its place": {[]etcd.Seat{{Name: name, Place: here}}, false},
		"removed":      {[]etcd.Seat{{Name: name, Place: here, Removed: true}, {Name: "coordinator-1", Place: there}}, false},
		"moved":        {[]etcd.Seat{{Name: name, Place: there}}, true},
	} {
		config := Config{Self: view.Node{Name: name}, Addresses: map[string]string{name: here.Address}, Roster: fixedRoster{seats: c.seats}}
		if got := config.isReplaced(); got != c.want {
			t.Errorf("%s: got %v", what, got)
		}
	}
}
