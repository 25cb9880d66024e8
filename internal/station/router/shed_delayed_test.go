package router

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestADelayedReadingThatIsShedIsCounted(t *testing.T) {
	now := node.Now{Wall: 1_800_000_001_300}
	r, c := newSpareRouter(t, now)
	file := c.File
	file.LaterGracesMS = []int{5500}
	var err error
	if r.View.City, err = city.New(file); err != nil {
		t.Fatal(err)
	}
	late := []reading.Reading{{Vehicle: 1, Time: now.Wall - 3000, Position: c.Grid.Bounds(c.CellsOf(0)[0]).Min}}
	r.Offer(now, late, wire.Shedding{Delayed: reading.Whole}, func([]reading.Status) {})
	if q := r.queueFor(0); r.Counts.NotAdmitted != 1 || len(q.shedLots[late[0].Second()]) != 1 || len(q.shed)+len(q.refused) > 0 {
		t.Errorf("%d readings were shed, and their group hears of %v, %v and %v", r.Counts.NotAdmitted, q.shedLots, q.shed, q.refused)
	}
}
