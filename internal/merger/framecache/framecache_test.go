package framecache

import (
	"bytes"
	"testing"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/form"
)

func TestASparseFrameIsKeptSmallAndOnceAndComesBackWhole(t *testing.T) {
	f := frame.Frame{Group: 3, Second: 100}
	for cell := range grid.Cell(1000) {
		f.Shares = append(f.Shares, frame.Share{Cell: (cell + 400) % 1000, Slots: reading.AllSlots}) // in order of home, as if packed
	}
	f.Shares[7].Speeds, f.Shares[7].X, f.Shares[7].Y = []reading.Speed{0, 900}, []uint16{1, 2}, []uint16{3, 4}
	given := &Frame{Frame: &form.Frame{Frame: f, Encoded: f.Encode()}, Delivered: true}
	s := NewStore(1 << 20)
	s.Add(given)
	s.Add(given)
	if s.Size() > len(given.Encoded)/4 {
		t.Errorf("a frame of %d bytes takes %d", len(given.Encoded), s.Size())
	}
	kept := s.Frames(100, 3)
	if len(kept) != 1 || !kept[0].Delivered || !bytes.Equal(kept[0].Encode(), given.Encoded) {
		t.Errorf("%d frames are kept, or the frame has changed", len(kept))
	}
	s.Forget(101)
	if s.Size() != 0 {
		t.Errorf("an empty store takes %d bytes", s.Size())
	}
}

func TestALargeCityIsKeptOnlyAsFarBackAsItIsRead(t *testing.T) {
	const frameBytes = 12 << 20
	share := frame.Share{Slots: reading.AllSlots, Speeds: make([]reading.Speed, 100), X: make([]uint16, 100), Y: make([]uint16, 100)}
	f := frame.Frame{Second: 1_000_000, Shares: []frame.Share{share}}
	encoded := append(make([]byte, 0, frameBytes), f.Encode()...)
	s := NewStore(61 * frameBytes)
	expectAfter := func(seconds int, want reading.Second) {
		t.Helper()
		for range seconds {
			f.Second++
			s.Add(&Frame{Frame: &form.Frame{Frame: f, Encoded: encoded}})
		}
		if oldest, _ := s.Oldest(); f.Second-oldest != want {
			t.Errorf("the oldest second is %d s old, want %d", f.Second-oldest, want)
		}
	}
	expectAfter(100, leastReach)
	s.Frames(f.Second-30, 0)
	expectAfter(reachLasts, 30)
	s.Frames(f.Second-900, 0)
	expectAfter(100, 59) // the budget
	expectAfter(2*reachLasts, leastReach)
}
