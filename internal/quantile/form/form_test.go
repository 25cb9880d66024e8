package form

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// check compares what each query makes of a home's unpacked frame with the plain one. It returns the queries that cannot use it.
func (t *town) check(tb testing.TB, plain []byte, f *Frame) (unusable []uint64) {
	cells := t.City.CellsOf(f.Group)
	for _, row := range t.queries {
		bound := row.Epsilon
		row.Epsilon = 0
		q := pane.Compile(&t.City.Grid, &row, nil)
		some, all := needs(q, cells)
		if !some {
			continue
		}
		more, ok := f.Parts[0].Use(q.Key, bound, all)
		if !ok {
			unusable = append(unusable, q.Key)
			continue
		}
		got, want := sketch.Merge(0, more, q.Pane(nil, f.Shares)), q.Pane(nil, frame.Reopen(plain).Shares)
		if got.Count() != want.Count() || !got.Within(bound) || distance(got, want) > got.Slack() || f.Parts[0].Kind != Sketched && got.Slack() > 0 {
			tb.Fatalf("query %d has %d of %d readings, with ranks wrong by %d and slack %d", q.Key, got.Count(), want.Count(), distance(got, want), got.Slack())
		}
	}
	return unusable
}

// distance is the greatest difference between two panes' ranks of any speed.
func distance(a, b sketch.Pane) uint64 {
	var more [reading.MaxSpeed + 1]int64
	for _, e := range a.Entries() {
		more[e.Speed] += int64(e.Weight)
	}
	for _, e := range b.Entries() {
		more[e.Speed] -= int64(e.Weight)
	}
	var sum, greatest int64
	for _, n := range more {
		sum += n
		greatest = max(greatest, sum, -sum)
	}
	return uint64(greatest)
}

func smallTown() *town {
	t := newTown(6, 60_000, 60, traffic.Mix{})
	t.add(view.Query{Spec: view.Spec{Area: t.queries[3].Area, Epsilon: 0.01, Filter: reading.Filter{MinSpeed: 300}}})
	return t
}

func TestEveryOrderedQueryGetsItsExactCountAndItsBoundFromEitherForm(t *testing.T) {
	town := smallTown()
	for home, plain := range town.frames(town.Readings(nil, 1000, 0)) {
		last := len(plain) / 3
		for _, form := range []view.Form{view.Compact, view.Panes} {
			packed := town.packer(city.StationID(home)).Pack(plain, form, 0.5)
			if unusable := town.check(t, plain, must(Unpack(town.City, packed))); len(unusable) > 0 || len(packed) > last {
				t.Fatalf("%v takes %d bytes, after %d, and is of no use to %v", form, len(packed), last, unusable)
			}
			last = len(packed)
		}
	}
}

func TestACompactFrameHasJustTheCohortsThatItsQueriesNeed(t *testing.T) {
	var cohorted, spared int
	for _, rate := range []int{2000, 20_000, 200_000} {
		town := newTown(6, rate, 30, traffic.Mix{})
		town.add(view.Query{Spec: view.Spec{Area: [][][]grid.Point{{{{X: -1e8}, {X: 1e8}, {Y: 8e8}}}}}})
		if rate == 20_000 {
			town.add(view.Query{Spec: view.Spec{Area: town.queries[30].Area, Filter: reading.Filter{MinSpeed: 2000}}})
		}
		for home, plain := range town.frames(asSaved(town.Readings(nil, 1000, 0))) {
			f := must(Unpack(town.City, town.packer(city.StationID(home)).Pack(plain, view.Compact, 0.5)))
			for _, q := range town.compiled {
				got, want := q.Pane(nil, f.Shares).Cohorts(), q.Pane(nil, frame.Reopen(plain).Shares).Cohorts()
				cohorted += index(len(want) > 0)
				if !slices.Equal(got, want) {
					t.Errorf("at %d readings a second, query %d has other cohorts in home %d", rate, q.Key, home)
				}
			}
			for _, s := range f.Shares {
				spared += index(len(s.Speeds) > 0 && len(s.Attributes) == 0)
			}
		}
	}
	if cohorted == 0 || spared == 0 {
		t.Errorf("%d panes have cohorts, and %d shares have none", cohorted, spared)
	}
}

func TestTheSizeOfPanesDoesNotFollowTheNumberOfReadings(t *testing.T) {
	size := func(rate int) (bytes int) {
		town := newTown(4, rate, 10, traffic.Mix{Epsilon: new(0.02)})
		for home, plain := range town.frames(town.Readings(nil, 1000, 0)) {
			bytes += len(town.packer(city.StationID(home)).Pack(plain, view.Panes, 0.5))
		}
		return bytes
	}
	if few, many := size(40_000), size(400_000); many > few*5/4 {
		t.Errorf("%d bytes became %d", few, many)
	}
}

func TestAQueryThatTheOrderDidNotForeseeIsRefusedUnlessItCanUseTheReadings(t *testing.T) {
	town := newTown(4, 100_000, 10, traffic.Mix{Epsilon: new(0.05)})
	plain := town.frames(town.Readings(nil, 1000, 0))[0]
	packer := town.packer(0)
	box := town.City.Grid.Box
	station, _ := grid.PointAt(town.City.Stations[0].Lon, town.City.Stations[0].Lat)
	town.add(view.Query{Spec: view.Spec{Area: [][][]grid.Point{{{box.Min, station, {X: box.Max.X, Y: box.Min.Y}}}}, Epsilon: 0.05}})
	town.add(view.Query{Spec: view.Spec{Area: [][][]grid.Point{{{{X: -1e8}, {X: 1e8}, {Y: 8e8}}}}}})
	for form, want := range map[view.Form][]uint64{view.Compact: {11}, view.Panes: {11, 12}} {
		if unusable := town.check(t, plain, must(Unpack(town.City, packer.Pack(plain, form, 0.5)))); !slices.Equal(unusable, want) {
			t.Errorf("%v is of no use to %v", form, unusable)
		}
	}
}

func TestWithoutAnOrderEverythingIsKept(t *testing.T) {
	town := smallTown()
	readings := town.Readings(nil, 1000, 0)
	for i := range readings {
		readings[i].Attributes = reading.AttributesOf(reading.Heading(1+i%360), reading.Class(i%7))
		readings[i].Tag = []reading.Tag{reading.NoTag, 550, reading.MaxTag}[i%3]
	}
	f := frame.Reopen(town.frames(readings)[1])
	f.Unobserved = true
	f.Shares[2].Slots = 0xf0
	f.Transfers = []frame.Transfer{{Cell: f.Shares[2].Cell, Slots: ^reading.Slots(0xf0), To: 3}}
	got := must(Unpack(town.City, NewPacker(town.City).Pack(f.Encode(), view.Panes, 0.5)))
	if !reflect.DeepEqual(got.Frame, f) || got.Parts[0].Ordered {
		t.Error("the frame has changed")
	}
}

func TestADifferenceCompletesAFrameInAnyForm(t *testing.T) {
	town := smallTown()
	all := town.Readings(nil, 1000, 0)
	early := slices.DeleteFunc(slices.Clone(all), func(r reading.Reading) bool { return r.Vehicle%20 == 0 })
	first, final := town.frames(early)[2], town.frames(all)[2]
	if _, ok := Difference(final, first); ok {
		t.Fatal("readings were taken away by a difference")
	}
	more, _ := Difference(first, final)
	packer := town.packer(2)
	for _, form := range []view.Form{view.Compact, view.Panes} {
		f := must(Unpack(town.City, packer.Pack(first, form, 0.5))).With(must(Unpack(town.City, packer.Pack(more, view.Compact, 0))))
		if unusable := town.check(t, final, f); len(unusable) > 0 {
			t.Errorf("%v is of no use to %v", form, unusable)
		}
	}
}

func TestEachPointOfACellHasALeaf(t *testing.T) {
	for _, side := range []uint64{1, 2, 3, 8984, 65535, 65536} {
		size := cellSize{side, side}
		for v := range side {
			if x, y := size.middle(size.leaf(uint16(v), uint16(side-1-v))); uint64(x) != v || uint64(y) != side-1-v {
				t.Fatalf("in a side of %d, %d became %d and %d", side, v, x, y)
			}
		}
	}
}

func FuzzUnpack(f *testing.F) {
	town := newTown(3, 600, 5, traffic.Mix{Epsilon: new(0.3)})
	plain := town.frames(town.Readings(nil, 1000, 0))[0]
	random := rand.New(rand.NewPCG(1, 1))
	for _, packed := range [][]byte{town.packer(0).Pack(plain, view.Compact, 0), town.packer(0).Pack(plain, view.Panes, 1), NewPacker(town.City).Pack(plain, view.Compact, 0)} {
		for range 30 {
			damaged := slices.Clone(packed)
			damaged[1+random.IntN(len(damaged)-1)] ^= 1 << random.IntN(8)
			f.Add(damaged)
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if unpacked, err := Unpack(town.City, b); err == nil {
			must(frame.Decode(unpacked.Encoded))
		}
	})
}

func FuzzOrders(f *testing.F) {
	town := newTown(3, 600, 5, traffic.Mix{})
	plain := town.frames(town.Readings(nil, 1000, 0))[0]
	f.Add(town.order(0))
	f.Fuzz(func(t *testing.T, b []byte) {
		if packer := NewPacker(town.City); packer.Apply(b) == nil {
			must(Unpack(town.City, packer.Pack(plain, view.Panes, 0.5)))
		}
	})
}

func TestAnOrderThatTakesTooLongIsGivenUpAndRestsWhileEveryQueryStaysExact(t *testing.T) {
	town := newTown(3, 90_000, 60, traffic.Mix{})
	plain := town.frames(town.Readings(nil, 1000, 0))[0]
	for _, form := range []view.Form{view.Compact, view.Panes} {
		packer := town.packer(0)
		kindAt := func(s reading.Second) Kind {
			f := frame.Reopen(plain)
			f.Second = s
			got := must(Unpack(town.City, packer.Pack(f.Encode(), form, 0.5)))
			if unusable := town.check(t, plain, got); len(unusable) > 0 {
				t.Fatalf("%v is of no use to %v", form, unusable)
			}
			return got.Parts[0].Kind
		}
		kindAt(1000)
		var used time.Duration
		packer.Clock = func() time.Duration { used += time.Second; return used }
		slow := kindAt(1001)
		packer.Clock = nil
		if resting, later := kindAt(1002), kindAt(1001+restSeconds); slow != Exact || resting != Exact || later == Exact {
			t.Errorf("%v: the kinds were %v, %v and %v", form, slow, resting, later)
		}
	}
}

func TestAnOrderWithTooManyEdgesIsNotKeptAndIsAskedForAgainOnceItFits(t *testing.T) {
	town := smallTown()
	plain := town.frames(town.Readings(nil, 1000, 0))[0]
	packer := town.packer(0)
	var orders []Order
	if err := cbor.Unmarshal(town.order(0), &orders); err != nil {
		t.Fatal(err)
	}
	fair, box := orders[0], town.City.Grid.Bounds(orders[0].Corners.First)
	huge := Order{Home: fair.Home, Corners: fair.Corners, Demand: Demand{Keys: append(slices.Clone(fair.Keys), 1000)}}
	huge.Define(&town.City.Grid, &view.Query{Key: 1000, Spec: view.Spec{Area: slices.Repeat([][][]grid.Point{{{box.Min, box.Max, {X: box.Min.X, Y: box.Max.Y}}}}, maxCrossings/3)}})
	bare := fair
	bare.Queries = nil
	for _, step := range []struct {
		order Order
		kind  Kind
		keys  int
	}{{huge, Exact, len(huge.Keys)}, {bare, Exact, 0}, {fair, Compact, len(fair.Keys)}} {
		if err := packer.Apply(EncodeOrders(step.order)); err != nil {
			t.Fatal(err)
		}
		if got := must(Unpack(town.City, packer.Pack(plain, view.Compact, 0))).Parts[0]; got.Kind != step.kind || len(got.Keys) != step.keys {
			t.Errorf("got %v for %d keys, and not %v for %d", got.Kind, len(got.Keys), step.kind, step.keys)
		}
	}
}
