package station

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A surge is many standing vehicles in the first group, whose readings pile up in its log for a long grace.
type surge struct {
	*cluster
	fleet []reading.Reading
	saved map[reading.Second]int
}

func newSurge(t *testing.T, graceS, vehicles int) *surge {
	long.Only(t, "there are millions of readings")
	if testing.Short() {
		t.Skip("the race detector would take minutes")
	}
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.GraceMS = graceS * 1000 })
	return &surge{c, c.lot(vehicles, 0), map[reading.Second]int{}}
}

// report has each vehicle report once a second to the group's home, with readings of some age.
func (s *surge) report(seconds int, ageMS int64) {
	const parts = 20
	home := s.nodes[0]
	for i := range seconds * parts {
		at := s.Millis() - ageMS
		part := s.fleet[i%parts*len(s.fleet)/parts:][:len(s.fleet)/parts]
		for i := range part {
			part[i].Time = at
		}
		home.Do(func(now node.Now) {
			home.Offer(now, part, func(statuses []reading.Status) {
				for _, status := range statuses {
					if status == reading.Saved {
						s.saved[reading.SecondOf(at)]++
					}
				}
			})
		})
		s.Run(sec / parts)
	}
}

func (s *surge) mustHaveSealed(least int) {
	s.Helper()
	s.fetch()
	total := 0
	for at, saved := range s.saved {
		sealed := 0
		for _, share := range s.frames[groupSecond{0, at}].Shares {
			if share.Cell == 0 {
				sealed += len(share.Speeds)
			}
		}
		total += saved
		if sealed != saved {
			s.Fatalf("second %d has %d saved readings, and its frame %d", at-s.first, saved, sealed)
		}
	}
	if total < least {
		s.Errorf("only %d readings were saved", total)
	}
}

func (s *surge) mustSaveWithinASecond(at *testNode) {
	s.Helper()
	got := at.offer(s.newVehicle(1, s.Millis()))
	s.Run(sec)
	if !slices.Equal(*got, []reading.Status{reading.Saved}) {
		s.Errorf("a second later, a new reading is %v", *got)
	}
}

func TestAGroupWithALargeOpenLogGoesOnWhenItsWriterDies(t *testing.T) {
	s := newSurge(t, 40, 200_000)
	s.report(30, 0)
	s.Run(sec)
	s.nodes[0].kill()
	s.mustSaveWithinASecond(s.nodes[3])
	s.Run(42 * sec)
	s.mustHaveSealed(6_000_000)
}

func TestAnOpenLogOfEighteenMillionReadingsIsClosedFromOneDisk(t *testing.T) {
	s := newSurge(t, 100, 200_000)
	s.report(90, 0)
	s.Run(sec)
	for _, n := range s.stations(0, 1, 2) {
		n.kill()
	}
	s.nodes[0].disk.Wipe()
	for _, n := range s.stations(0, 1, 2) {
		n.start()
	}
	s.Run(110 * sec)
	s.mustHaveSealed(18_000_000)
}

func TestALogThatIsFullStillSeals(t *testing.T) {
	s := newSurge(t, 45, 200_000)
	s.Every(200*ms, func() { s.nodes[0].offer(s.newVehicle(1, s.Millis())) }) // Readings that are older than these are not compressed.
	s.Run(5 * sec)
	s.report(22, 3000)
	for ; len(s.fleet) >= 20; s.fleet = s.fleet[:len(s.fleet)/2] { // Ever smaller entries fill what is left.
		s.report(1, 3000)
	}
	s.Run(15 * sec)
	s.mustSaveWithinASecond(s.nodes[0])
	s.Run(35 * sec)
	s.mustHaveSealed(4_000_000)
}
