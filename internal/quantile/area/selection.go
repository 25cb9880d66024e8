package area

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Selection tests lists of readings against their clips. The zero Selection is empty.
//
// It takes many lists at once because more time goes into waiting for memory than into testing points. It prefetches
// the next list's columns while it tests this one's.
type Selection struct {
	Box *timebox.Box // once it has expired, no more points are taken

	jobs   []job
	points int
	buffer []reading.Speed      // for the speeds of the moving readings that are taken
	kept   []reading.Speed      // for the speeds that indexes have selected already
	marked []reading.Attributes // for byTags
	progress
}

// A job is one list of readings and its clip.
type job struct {
	clip       Clip
	speeds     []reading.Speed
	x, y       *uint16
	attributes *reading.Attributes // any column, if the readings have none
	match      Match
	end        int  // of its speeds in the buffer
	more       bool // its list goes on in the next job
}

// progress is the next point to test, how many points were inside so far, and how many of the inside points have a speed above 0.
type progress struct {
	job, point    int
	taken, moving int
}

// batch is the number of points that are tested together.
const batch = 32

// Add adds readings of a clip's cell, as three columns. They must not change until Select is called.
func (s *Selection) Add(c Clip, speeds []reading.Speed, x, y []uint16) {
	s.AddMatching(c, &frame.Share{Speeds: speeds, X: x, Y: y}, 0, len(speeds), &reading.Filter{}, nil, nil)
}

// AddMatching adds those of a share's readings from first up to end that have a filter's headings, classes and tags.
// Unless bend is nil, they must follow a course in place of those headings.
func (s *Selection) AddMatching(c Clip, share *frame.Share, first, end int, f *reading.Filter, course *Course, bend *Bend) {
	if f.NeedsTag() {
		s.byTags(c, share, first, end, f, course, bend, reading.Passes, false)
	} else {
		s.add(c, share, first, end, f, course, bend, false)
	}
}

// AddJudged is AddMatching for the readings that get a given verdict other than RuledOut. If headless is set,
// it takes the readings without a heading, instead of the readings with the filter's headings.
func (s *Selection) AddJudged(c Clip, share *frame.Share, first, end int, f *reading.Filter, course *Course, bend *Bend, v reading.Verdict, headless bool) {
	switch {
	case f.NeedsTag():
		s.byTags(c, share, first, end, f, course, bend, v, headless)
	case v == reading.Unstated:
		s.add(c, share, first, end, &reading.Filter{Headings: f.Headings, Classes: reading.Classes(0).With(reading.Other)}, course, bend, headless)
	default:
		s.add(c, share, first, end, f, course, bend, headless)
	}
}

// byTags is AddJudged for a filter with tags. The vector code tests only classes and headings. So byTags judges each reading itself,
// makes a copy of the attributes in which those with the wanted verdict have one class, and selects that class.
func (s *Selection) byTags(c Clip, share *frame.Share, first, end int, f *reading.Filter, course *Course, bend *Bend, v reading.Verdict, headless bool) {
	const mark = reading.Car
	list := frame.Share{Speeds: share.Speeds[first:end], X: share.X[first:end], Y: share.Y[first:end]}
	if len(share.Tags) > 0 || v != reading.Passes {
		start := len(s.marked)
		s.marked = append(s.marked, make([]reading.Attributes, end-first)...)
		list.Attributes = s.marked[start:]
		least, greatest := f.Tags.Range()
		for i := range list.Attributes {
			tag := share.TagAt(first + i)
			if tag != reading.NoTag && tag-least > greatest-least {
				continue
			}
			if a := share.AttributesAt(first + i); f.Judge(a.Class(), tag) == v {
				list.Attributes[i] = reading.AttributesOf(a.Heading(), mark)
			}
		}
	}
	s.add(c, &list, 0, end-first, &reading.Filter{Headings: f.Headings, Classes: reading.Classes(0).With(mark)}, course, bend, headless)
}

func (s *Selection) add(c Clip, share *frame.Share, first, end int, f *reading.Filter, course *Course, bend *Bend, headless bool) {
	for crowded := len(c.terms) > maxPlainTerms; first < end; crowded = false {
		s.jobs = slices.Grow(s.jobs, 1)[:len(s.jobs)+1]
		j := &s.jobs[len(s.jobs)-1]
		if headless {
			j.match = Match{classes: uint16(cmp.Or(f.Classes, math.MaxUint8))}
		} else {
			j.match.Set(f, course, bend)
		}
		j.clip, j.speeds, j.x, j.y, j.more = c, share.Speeds[first:end], &share.X[:end][first], &share.Y[:end][first], false
		if len(share.Attributes) > 0 {
			j.attributes = &share.Attributes[:end][first]
		} else {
			j.withoutAttributes()
		}
		if crowded && len(j.clip.terms) == len(c.terms) {
			s.useIndex(j)
		}
		if terms := len(j.clip.terms); len(j.speeds)*terms > timebox.Stride && terms == len(c.terms) { // a job cannot be interrupted
			n := min(len(j.speeds), (timebox.Stride/terms/batch+1)*batch)
			j.speeds, j.more = j.speeds[:n], n < len(j.speeds)
		}
		s.points += len(j.speeds)
		if !j.more {
			return
		}
		first += len(j.speeds)
	}
}

// Ordinals are 1, 2, 3 and so on. A Selection returns only speeds. A caller that must know which readings were taken passes ordinals
// in place of the speeds, and gets back their indexes plus one.
var Ordinals = func() (list [2048]reading.Speed) {
	for i := range list {
		list[i] = reading.Speed(i + 1)
	}
	return list
}()

// Clips that need no test.
var (
	Everywhere = Clip{terms: []term{{offset: -uncertainWidth, top: math.MaxUint16, closing: endOfPart, edge: noEdge}}, cover: &Cover{}}
	nowhere    = Clip{terms: []term{{offset: -uncertainWidth, top: math.MaxUint16, closing: endOfInvertedPart, edge: noEdge}}, cover: &Cover{}}
)

// withoutAttributes decides the match for all of a job's readings, which have no attributes.
func (j *job) withoutAttributes() {
	if j.match.classes != 0 && j.match.maybe(0) == 0 {
		j.clip, j.speeds = nowhere, j.speeds[:1]
	}
	j.match, j.attributes = Match{}, (*reading.Attributes)(j.x)
}

// useIndex selects a job's readings by its clip's index, if there is one. It then rewrites the job so that running it gives the same
// result at little cost: the selected speeds with a clip that takes all, or one speed with a clip that takes none.
func (s *Selection) useIndex(j *job) {
	n := len(j.speeds)
	in := j.clip.indexFor(n, s.Box)
	if in == nil {
		return
	}
	start := len(s.kept)
	s.kept = slices.Grow(s.kept, n)
	n = in.filter(s.kept[start:start+n], j.speeds, unsafe.Slice(j.x, n), unsafe.Slice(j.y, n), &j.match, unsafe.Slice(j.attributes, n), s.Box)
	s.kept = s.kept[:start+n]
	j.match = (Match{})
	if n == 0 {
		j.clip, j.speeds = nowhere, j.speeds[:1]
	} else {
		j.clip, j.speeds = Everywhere, s.kept[start:]
	}
}

// Select finds the readings that are in their clips, and empties the selection. It returns the number of stopped readings, and
// calls take with the moving readings' speeds, list by list and in order. The speeds are valid until the next Select.
func (s *Selection) Select(take func([]reading.Speed)) (stopped int) {
	jobs := s.jobs
	_, stopped = s.SelectAll()
	start := 0
	for i := range jobs {
		if j := &jobs[i]; i >= s.job && !j.more {
			take(nil)
		} else if !j.more {
			take(s.buffer[start:j.end])
			start = j.end
		}
	}
	return stopped
}

// SelectAll is Select, but returns the speeds of all the lists end to end.
func (s *Selection) SelectAll() (moving []reading.Speed, stopped int) {
	if len(s.jobs) == 0 {
		return nil, 0
	}
	s.prepare()
	s.run()
	s.jobs, s.kept, s.marked, s.points = s.jobs[:0], s.kept[:0], s.marked[:0], 0
	return s.buffer[:s.moving], s.taken - s.moving
}

// run runs the jobs, a few at a time, until they are done or the time is up.
func (s *Selection) run() {
	all := s.jobs
	for end := 0; end < len(all); {
		steps := 0
		for ; end < len(all) && steps < timebox.Stride; end++ {
			steps += (len(all[end].speeds) + batch) * len(all[end].clip.terms)
		}
		if !s.Box.Spend(steps) {
			break
		}
		s.jobs = all[:end]
		implementations[len(implementations)-1](s)
	}
	s.jobs = all
}

func (s *Selection) prepare() {
	if need := s.points + batch; len(s.buffer) < need {
		s.buffer = make([]reading.Speed, need+need/4)
	}
	s.progress = progress{}
}

func (s *Selection) runPortable() {
	for s.job < len(s.jobs) {
		j := &s.jobs[s.job]
		if s.point == 0 {
			next := &s.jobs[min(s.job+2, len(s.jobs)-1)]
			x, y := next.batchAt(0)
			prefetch.Start(x)
			prefetch.Start(y)
			prefetch.Start(next.speeds)
		}
		s.finishBatch(j.test(s.point))
	}
}

func (j *job) batchAt(first int) (x, y []uint16) {
	n := len(j.speeds)
	end := min(first+batch, n)
	return unsafe.Slice(j.x, n)[first:end], unsafe.Slice(j.y, n)[first:end]
}

func (j *job) attributesAt(first int) []reading.Attributes {
	return unsafe.Slice(j.attributes, len(j.speeds))[first:min(first+batch, len(j.speeds))]
}

// test is the clip's test of a batch, for only those readings that may match.
func (j *job) test(first int) (inside, uncertain uint32) {
	inside, uncertain = j.clip.test(j.batchAt(first))
	if j.match.classes == 0 {
		return inside, uncertain
	}
	var maybe uint32
	for i, a := range j.attributesAt(first) {
		maybe |= j.match.maybe(a) << i
	}
	return inside & maybe, uncertain & maybe
}

// test returns a bit for each point that is inside by the approximate test, and one for each that is too near a line to tell.
func (c *Clip) test(xs, ys []uint16) (inside, uncertain uint32) {
	var odd uint32
	for _, t := range c.terms {
		flips, near := t.test(c.cover.scaleBits, xs, ys)
		odd ^= flips
		uncertain |= near
		switch t.closing {
		case endOfPart:
			inside |= odd
			odd = 0
		case endOfInvertedPart:
			inside |= ^odd
			odd = 0
		}
	}
	return inside & uint32(1<<len(xs)-1), uncertain
}

// test works by sign bits, since a branch on where a point lies would often be mispredicted.
func (t term) test(by scaleBits, xs, ys []uint16) (flips, near uint32) {
	a, b, offset, bottom, top := int32(t.a), int32(t.b), int32(t.offset), int32(t.bottom), int32(t.top)
	timesX, timesY := uint16(1)<<by.x, uint16(1)<<by.y
	ys = ys[:len(xs)]
	for i := len(xs) - 1; i >= 0; i-- {
		x, y := xs[i], ys[i]
		d := a*(int32(x*timesX)-middle)>>16 + b*(int32(y*timesY)-middle)>>16 - offset
		flips = flips<<1 | uint32(^((d-uncertainWidth)|(int32(y)-bottom)|(top-int32(y))))>>31
		near = near<<1 | uint32(^d&(d-uncertainWidth))>>31
	}
	return flips, near
}

// finishBatch finishes the next batch, given the result of its approximate test. It tests the uncertain points exactly,
// and asks the course about the headings that are not sure.
func (s *Selection) finishBatch(inside, uncertain uint32) {
	j := &s.jobs[s.job]
	x, y := j.batchAt(s.point)
	for inside &^= uncertain; uncertain != 0; uncertain &= uncertain - 1 {
		if i := bits.TrailingZeros32(uncertain); j.clip.Contains(x[i], y[i]) {
			inside |= 1 << i
		}
	}
	if j.match.bend != nil {
		attributes := j.attributesAt(s.point)
		for left := inside; left != 0; left &= left - 1 {
			if i := bits.TrailingZeros32(left); !j.match.counts(attributes[i], x[i], y[i], s.Box) {
				inside &^= 1 << i
			}
		}
	}
	s.taken += bits.OnesCount32(inside)
	speeds, buffer, moving := j.speeds[s.point:], s.buffer, s.moving
	for ; inside != 0; inside &= inside - 1 {
		speed := speeds[bits.TrailingZeros32(inside)]
		buffer[moving] = speed
		moving += int(-uint32(speed) >> 31)
	}
	s.moving = moving
	j.end = moving
	s.point += batch
	if s.point >= len(j.speeds) {
		s.job++
		s.point = 0
	}
}
