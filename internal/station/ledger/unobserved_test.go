package ledger

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/observed"
)

// unobservedFrames is an Observer of a log that has only seals and unobserved runs.
type unobservedFrames struct {
	Observer
	unobserved []reading.Second
}

func (m *unobservedFrames) Framed(second reading.Second, encoded []byte) {
	if frame.Reopen(encoded).Unobserved {
		m.unobserved = append(m.unobserved, second)
	}
}

func TestUnobservedSecondsThatAreStillOpenOutliveASnapshot(t *testing.T) {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.01}, {ID: 2, Lat: 0.01}}})
	if err != nil {
		t.Fatal(err)
	}
	config := Config{City: c, ClusterStart: 100}
	var seen unobservedFrames
	l := New(config)
	l.Apply(0, SealEntry(100), &seen)
	l.Apply(0, encode(kindUnobserved, unobserved{From: 100, Through: 101}), &seen)
	l.Apply(0, encode(kindExpected, []int{101, 50, 1}), &seen)
	l.Apply(0, NoteEntry(observed.Note{From: 102, Through: 102, Unobserved: true}), &seen)
	l.Apply(0, SealEntry(101), &seen)
	if l, err = Restore(config, l.Snapshot()); err != nil {
		t.Fatal(err)
	}
	l.Apply(0, SealEntry(104), &seen)
	if want := []reading.Second{101, 102}; !slices.Equal(seen.unobserved, want) || len(l.notes) > 0 {
		t.Errorf("frames of %v are marked, want %v; %v is still kept", seen.unobserved, want, l.notes)
	}
}
