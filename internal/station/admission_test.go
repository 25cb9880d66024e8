package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/router"
)

func TestOnlyASteepRiseCausesAnEarlyHeartbeat(t *testing.T) {
	half := node.Now{Mono: time.Second / 2}
	for _, c := range []struct {
		before, received, notAdmitted int
		now                           node.Now
		want                          bool
	}{
		{5000, 25_000, 0, half, true},
		{5000, 25_000, 0, node.Now{Mono: time.Second / 4}, false},
		{5000, 25_000, 20_000, half, false},
		{50, 2500, 0, half, false},
		{200_000, 125_000, 0, half, false},
	} {
		l := load{rates: wire.StationLoad{Received: c.before}}
		if l.risesSteeply(c.now, router.Counts{Received: c.received, NotAdmitted: c.notAdmitted}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
