package form

import (
	"reflect"
	"testing"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func withDelayed(town *town) frame.Frame {
	cell := town.City.CellsOf(0)[0]
	return frame.Frame{
		Second:      1000,
		Shares:      []frame.Share{{Cell: cell, Slots: reading.AllSlots}},
		Delayed:     []frame.Share{{Cell: cell, Slots: reading.AllSlots, Speeds: []reading.Speed{0, 900}, X: []uint16{7, 60_000}, Y: []uint16{8, 9}, Ages: []uint16{3600, 2}}},
		Observation: frame.Observation{ShedDelayed: []frame.AgedShare{{Age: 4, Share: 20}}},
	}
}

func TestDelayedReadingsTravelExactInEveryForm(t *testing.T) {
	town := smallTown()
	sent := withDelayed(town)
	for _, form := range []view.Form{view.Plain, view.Compact, view.Panes} {
		packed := NewPacker(town.City).Pack(sent.Encode(), form, 0.5)
		got, err := Unpack(town.City, packed)
		if err != nil || !reflect.DeepEqual(got.Delayed, sent.Delayed) || !reflect.DeepEqual(got.ShedDelayed, sent.ShedDelayed) {
			t.Fatalf("%v: got %+v, %v", form, got, err)
		}
		for n := range len(packed) / 2 {
			if _, err := Unpack(town.City, packed[:n]); err == nil {
				t.Fatalf("%v: %d of %d bytes were accepted", form, n, len(packed))
			}
		}
	}
}

func TestADifferenceCannotChangeDelayedReadings(t *testing.T) {
	town := smallTown()
	earlier, later := withDelayed(town), withDelayed(town)
	if _, ok := Difference(earlier.Encode(), later.Encode()); !ok {
		t.Error("equal frames have no difference")
	}
	later.Delayed[0].Ages[1]++
	if _, ok := Difference(earlier.Encode(), later.Encode()); ok {
		t.Error("a change of age passes for a difference")
	}
}
