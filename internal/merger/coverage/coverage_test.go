package coverage

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
)

// oneCell opens a Coverage of cell 0, whose home is station 5.
func oneCell(t *testing.T) (*Coverage, Footprint) {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 5}, {ID: 6, Lon: 0.01}, {ID: 7, Lat: 0.01}}})
	if err != nil {
		t.Fatal(err)
	}
	territory := NewTerritory(c, []city.StationID{5, 6})
	footprint := territory.Footprint(area.NewCover(&c.Grid, area.Area{{{{X: 10, Y: 10}, {X: 900, Y: 10}, {X: 10, Y: 900}}}}))
	return territory.Open(footprint, nil, 0), footprint
}

func TestACellIsCompleteOnlyWithDisjointSlots(t *testing.T) {
	a, _ := oneCell(t)
	for i, step := range []struct {
		cell     grid.Cell
		slots    reading.Slots
		want     Result
		complete bool
	}{
		{0, 0x0f, Taken, false},
		{0, 0x0f, Unwanted, false},
		{0, 0, Unwanted, false},
		{0, reading.AllSlots, Overlaps, false},
		{1, reading.AllSlots, Unwanted, false},
		{1 << 31, reading.AllSlots, Unwanted, false},
		{0, ^reading.Slots(0x0f), Taken, true},
		{0, reading.AllSlots, Unwanted, true},
	} {
		if got := a.Take(step.cell, step.slots); got != step.want || a.Complete() != step.complete {
			t.Fatalf("step %d: got result %d, complete %v", i, got, a.Complete())
		}
	}
}

func TestATransferChangesWhichGroupIsMissingButBothAreAsked(t *testing.T) {
	a, footprint := oneCell(t)
	all := a.Missing(footprint)
	transfer := frame.Transfer{Cell: 0, Slots: 0xffff, To: 7}
	a.Take(0, ^transfer.Slots)
	if !a.RecordTransfer(transfer) || a.RecordTransfer(transfer) {
		t.Error("a transfer must be reported as new exactly once")
	}
	if missing := a.Missing(footprint); missing.Weight != all.Weight/4 || !slices.Equal(missing.Stations, []city.StationID{7}) {
		t.Errorf("missing went from %+v to %+v", all, missing)
	}
	if !slices.Equal(a.Sources(), []city.StationID{5, 7}) || len(a.MissingFrom(5)) != 1 || len(a.MissingFrom(7)) != 1 || len(a.MissingFrom(6)) != 0 {
		t.Errorf("sources are %v", a.Sources())
	}
	if a.Awaits(func(id city.StationID) bool { return id != 7 }) {
		t.Error("a group other than the transfer's destination is awaited")
	}
}

func TestAnOutageDuringAMoveIsEmptyOnlyIfNoLaterMoveCanReachIt(t *testing.T) {
	const from, to = 5, 7
	moving := func() *Coverage {
		a, _ := oneCell(t)
		a.Follow(ownership.Homes{5: {Group: from, Moves: []ownership.Move{{From: from, To: to}}}})
		return a
	}
	for _, order := range [][2]city.GroupID{{from, to}, {to, from}} {
		a := moving()
		if empty := a.Frameless(order[0]); len(empty.Shares) > 0 {
			t.Errorf("the second is empty on the word of group %d alone", order[0])
		}
		if empty := a.Frameless(order[1]); len(empty.Shares) != 1 {
			t.Errorf("neither home has an epoch, but group %d's word gives %v", order[1], empty.Shares)
		}
	}
	a := moving()
	a.Frameless(from)
	if empty := a.Homeless(&frame.Frame{Group: to}); len(empty.Shares) > 0 {
		t.Error("the second is empty, though the new home may have passed the shard on")
	}
}
