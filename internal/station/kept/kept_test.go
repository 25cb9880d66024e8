package kept

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/platform/node"
)

// atOnce does background work in the call that asks for it.
type atOnce struct{ node.Env }

func (atOnce) Background(work func(), done func(node.Now)) { work(); done(node.Now{}) }

func open(t *testing.T, d *memdisk.Disk) *Store {
	s, err := Open(d, atOnce{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func add(s *Store, n int, inMemory bool) (readings []Reading) {
	for i := range uint64(n) {
		r := Reading{Group: 7, Second: 1_800_000_000, Block: 9, Record: packed.Record{Vehicle: ^i, Fields: i << 40, Attributes: 3}}
		if s.Add(node.Now{}, r, inMemory) != nil {
			readings = append(readings, r)
		}
	}
	s.Advance(node.Now{}, 0, nil)
	return readings
}

// drain reads all that is only on disk, and is done with it.
func drain(s *Store) (readings []Reading, lost int) {
	for range len(s.lots) + 1 {
		s.Advance(node.Now{}, LotSize, func(_ node.Now, l *Lot, read []Reading, missing int) {
			for range read {
				l.Done()
			}
			readings, lost = append(readings, read...), lost+missing
		})
	}
	return readings, lost
}

func TestReadingsComeBackInOrderAfterAPowerCutAndThenLeaveTheDisk(t *testing.T) {
	d := memdisk.New(1)
	want := add(open(t, d), 11*LotSize+5, true)
	d.PowerLoss()
	s := open(t, d)
	if got, lost := drain(s); !slices.Equal(got, want) || lost > 0 {
		t.Errorf("%d of %d came back, and %d were lost", len(got), len(want), lost)
	}
	if names, _ := d.List(); len(names) > 0 || s.size > 0 || s.unwritten > 0 {
		t.Errorf("%v are left", names)
	}
}

func TestOnlyWhatTheRouterHadNoRoomForIsGivenBack(t *testing.T) {
	s := open(t, memdisk.New(1))
	add(s, 10, true)
	want := slices.Concat(add(s, 3, false), add(s, 4, false))
	if s.OnlyOnDisk() != len(want) {
		t.Errorf("%d are only on disk", s.OnlyOnDisk())
	}
	if got, _ := drain(s); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestADamagedOrUnwrittenLotIsCountedAsLost(t *testing.T) {
	d := memdisk.New(1)
	s := open(t, d)
	add(s, LotSize, false)
	d.FlipBit()
	d.SetFull(true)
	add(s, 5, false)
	if got, lost := drain(s); len(got) > 0 || lost != LotSize+5 {
		t.Errorf("%d came back, and %d were lost", len(got), lost)
	}
}

func TestATaggedReadingKeepsItsTagThroughAPowerCut(t *testing.T) {
	d := memdisk.New(1)
	s := open(t, d)
	tagged := Reading{Group: 7, Second: 1_800_000_000, Record: packed.Record{Vehicle: 1, Tag: 550}}
	s.Add(node.Now{}, tagged, true)
	want := append([]Reading{tagged}, add(s, 2, true)...)
	d.PowerLoss()
	if got, lost := drain(open(t, d)); !slices.Equal(got, want) || lost > 0 {
		t.Errorf("got %v, want %v", got, want)
	}
}
