package area

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestSelectingReadsNothingInThePageAfterAList(t *testing.T) {
	size := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Mprotect(pages[size:], unix.PROT_NONE) != nil {
		t.Skip("cannot fence off a page")
	}
	defer unix.Munmap(pages)
	for n := 1; n < 3*batch; n++ {
		for fenced := range 4 {
			columns := [4][]uint16{make([]uint16, n), make([]uint16, n), make([]uint16, n), make([]uint16, n)}
			columns[fenced] = unsafe.Slice((*uint16)(unsafe.Pointer(&pages[size-2*n])), n)
			for implementation, run := range implementations {
				var s Selection
				speeds, attributes := unsafe.Slice((*reading.Speed)(&columns[0][0]), n), unsafe.Slice((*reading.Attributes)(&columns[3][0]), n)
				s.AddMatching(Everywhere, &frame.Share{Speeds: speeds, X: columns[1], Y: columns[2], Attributes: attributes}, 0, n, &reading.Filter{Classes: 1}, nil, nil)
				s.prepare()
				run(&s)
				if s.taken != n {
					t.Fatalf("implementation %d took %d of %d", implementation, s.taken, n)
				}
			}
		}
	}
}

func TestEveryImplementationMatchesHeadingsAndClassesAsTheFilterAndTheCourseDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	box := oneCell.Bounds(0)
	for round := range 400 {
		speeds, x, y := readingsInOneCell(1 + random.IntN(200))
		attributes := make([]reading.Attributes, len(speeds))
		for i := range attributes {
			attributes[i] = reading.AttributesOf(reading.Heading(max(0, random.IntN(400)-39)), reading.Class(random.IntN(int(reading.Bicycle)+1)))
		}
		line := make([]grid.Point, 3)
		for i := range line {
			line[i] = grid.Point{X: box.Min.X + random.Int32N(oneCell.Width), Y: box.Min.Y + random.Int32N(oneCell.Height)}
		}
		corridor, _ := Around(Lines{line}, 40)
		if round%8 < 2 {
			corridor = comb(400) // which gets an index
		}
		cover := NewCover(&oneCell, corridor)
		course := NewCourse(cover, Lines{line}, false)
		bend := course.In(0)
		f := reading.Filter{Classes: reading.Classes(random.IntN(2) * random.IntN(128))}
		if round%4 == 0 {
			f.Headings = reading.HeadingsOf(random.IntN(360), random.IntN(360))
		}
		follows := bend
		if round%2 == 0 {
			follows = nil
		}
		clip := course.Clip(bend)
		clip.indexFor(pointsBeforeIndex, nil)
		var want []reading.Speed
		for i, a := range attributes {
			f := f
			if follows != nil && bend.Straight() {
				f.Headings = bend.Sure
			} else if follows != nil {
				f.Headings = course.Headings(bend, x[i], y[i])
			}
			if speeds[i] > 0 && matches(f, a) && (bend.clip < 0 || clip.Contains(x[i], y[i])) {
				want = append(want, speeds[i])
			}
		}
		for implementation, run := range implementations {
			var s Selection
			s.AddMatching(clip, &frame.Share{Speeds: speeds, X: x, Y: y, Attributes: attributes}, 0, len(speeds), &f, course, follows)
			s.prepare()
			run(&s)
			if !slices.Equal(s.buffer[:s.moving], want) {
				t.Fatalf("round %d: implementation %d selected %v, not %v", round, implementation, s.buffer[:s.moving], want)
			}
		}
	}
}

// matches reports whether a filter keeps a reading with these attributes, if it is fast enough.
func matches(f reading.Filter, a reading.Attributes) bool {
	return (f.Classes == 0 || f.Classes>>a.Class()&1 != 0) && f.Headings.Has(a.Heading())
}
