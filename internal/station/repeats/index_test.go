package repeats

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// background keeps its jobs until they are run.
type background struct {
	node.Env
	jobs []func()
}

func (b *background) Background(work func(), done func(node.Now)) {
	b.jobs = append(b.jobs, work, func() { done(node.Now{}) })
}

func (b *background) run() {
	for ; len(b.jobs) > 0; b.jobs = b.jobs[1:] {
		b.jobs[0]()
	}
}

func newIndex(t testing.TB, d disk.Folder) (*Index, *background) {
	env := new(background)
	folder, err := Open(d, env, 7)
	g, other := grid.New(grid.Box{Max: grid.Point{X: 1 << 20, Y: 1 << 20}}, 100)
	if err := errors.Join(err, other); err != nil {
		t.Fatal(err)
	}
	return folder.New(&g), env
}

// agesOf looks a batch up in memory and on disk.
func agesOf(x *Index, b packed.Batch) ([]Age, error) {
	ages := make([]Age, b.Len())
	for i, k := range x.Keys(b) {
		ages[i] = x.Get(k)
	}
	var search Search
	x.Seek(&search, b, ages)
	return ages, search.Run()
}

func TestAnIndexKnowsTheLeastAgeOfEachReadingInBoundedMemory(t *testing.T) {
	type identity struct {
		second          reading.Second
		block           packed.Block
		vehicle, fields uint64
	}
	const late, limit = 300, 100 << 10
	d, random, truth := memdisk.New(1), rand.New(rand.NewPCG(1, 2)), map[identity]Age{}
	x, env := newIndex(t, d)
	for arrival := reading.Second(1000); arrival < 2000; arrival++ {
		b := packed.NewDelayedBatch(nil, arrival, packed.Block(16*random.IntN(2)))
		for range 300 { // They differ in one part of the identity or another, and in the speed, which is none.
			fields := random.Uint64N(2)<<packed.PlaceShift | random.Uint64N(2)<<packed.XShift | random.Uint64N(2)<<packed.SpeedBits | random.Uint64N(9)
			b = b.AppendOf(arrival-1-reading.Second(random.IntN(1+random.IntN(late))), packed.Record{Vehicle: random.Uint64N(20) << (arrival % 2 * 59), Fields: fields})
		}
		ages, err := agesOf(x, b)
		identityOf := func(i int) identity {
			return identity{b.SecondOf(i), b.Block(), b.At(i).Vehicle, b.At(i).Fields >> packed.SpeedBits}
		}
		for i, got := range ages {
			if want, saved := truth[identityOf(i)]; err != nil || saved && got != want || !saved && got != Absent {
				t.Fatalf("second %d: reading %d has the age %d, want %d (saved: %v): %v", arrival, i, got, want, saved, err)
			}
		}
		for i := range ages {
			if _, saved := truth[identityOf(i)]; !saved {
				truth[identityOf(i)] = Age(arrival - b.SecondOf(i))
			}
		}
		x.Add(b)
		x.Forget(arrival - late)
		if err := x.Spill(limit, arrival > 1500, arrival); err != nil || x.Bytes() > 2*limit {
			t.Fatalf("second %d: %d bytes are in memory: %v", arrival, x.Bytes(), err)
		}
		if arrival%3 > 0 {
			env.run()
		}
	}
	for _, s := range x.seconds {
		if len(s.runs) > 6 {
			t.Errorf("second %d has %d runs", s.at, len(s.runs))
		}
	}
	if files, _ := d.List(); len(files) == 0 || len(files) > late/fileSeconds+3 {
		t.Errorf("there are %d files", len(files))
	}
	x.Close()
	env.run()
	if files, _ := d.List(); len(files) > 0 || x.Bytes() != 0 {
		t.Errorf("%v and %d bytes are left", files, x.Bytes())
	}
}

func someBatch(arrival reading.Second, age reading.Second, firstVehicle, n uint64) packed.Batch {
	b := packed.NewDelayedBatch(nil, arrival, 0)
	for vehicle := range n {
		b = b.AppendOf(arrival-age, packed.Record{Vehicle: firstVehicle + vehicle})
	}
	return b
}

func TestDamageOnTheDiskIsNeverTakenForANewReading(t *testing.T) {
	d, b := memdisk.New(1), someBatch(1000, 5, 0, 1000)
	x, env := newIndex(t, d)
	x.Add(b)
	for range 2 {
		_ = x.Spill(0, false, 1000)
		env.run()
	}
	f, _ := d.Open(fileName(1))
	_, _ = f.WriteAt([]byte{0xaa, 0x55}, 5000)
	if _, err := agesOf(x, b); !errors.Is(err, ErrDamaged) {
		t.Errorf("the search says %v", err)
	}
}

// unwritable is a folder in which no file can be made while it is full.
type unwritable struct {
	disk.Folder
	full bool
}

func (d *unwritable) Create(name string) (disk.File, error) {
	if d.full {
		return nil, errors.New("no space left")
	}
	return d.Folder.Create(name)
}

func TestAFullDiskLosesNoReading(t *testing.T) {
	d := &unwritable{memdisk.New(1), true}
	x, env := newIndex(t, d)
	failures := 0
	for i := range uint64(10) {
		x.Add(someBatch(1000, 5, 100*i, 100))
		d.full = i < 5
		if x.Spill(0, false, 1000) != nil {
			failures++
		}
		env.run()
	}
	ages, err := agesOf(x, someBatch(1000, 5, 0, 1000))
	for i, age := range ages {
		if age != 5 || err != nil || failures == 0 || x.Spilled(995) == 0 {
			t.Fatalf("after %d failures, reading %d has the age %d: %v", failures, i, age, err)
		}
	}
}

func TestAnEagerIndexKeepsTheUsualAgesInMemoryAndNewReadingsSeldomSearchTheDisk(t *testing.T) {
	const usual, each = 20, 200
	x, env := newIndex(t, memdisk.New(1))
	for arrival := reading.Second(1000); arrival < 1200; arrival++ {
		for age := range reading.Second(usual) {
			x.Add(someBatch(arrival, age, uint64(age)*each, each))
		}
		if err := x.Spill(1<<30, true, arrival); err != nil {
			t.Fatal(err)
		}
		env.run()
	}
	if x.Spilled(1200-usual*3/4) != 0 || x.Spilled(1200-usual-3) == 0 {
		t.Errorf("seconds are written at the age %d", x.usual.age)
	}
	probes := func(firstVehicle uint64) int {
		var search Search
		x.Seek(&search, someBatch(1200, 2*usual, firstVehicle, 1000), make([]Age, 1000))
		return len(search.probes)
	}
	if repeats, news := probes(0), probes(usual*each); repeats < 1000 || news > 50 {
		t.Errorf("the disk is searched %d times for 1000 repeats, and %d times for 1000 new readings", repeats, news)
	}
}

func TestOnlyPunctualReadingsAreDropped(t *testing.T) {
	x, _ := newIndex(t, memdisk.New(1))
	x.Add(someBatch(1000, 0, 0, 1000))
	x.Add(someBatch(1003, 3, 1000, 10))
	before := x.Bytes()
	if !x.DropPunctual(1000) || x.Bytes() > before/20 {
		t.Errorf("%d of %d bytes are left", x.Bytes(), before)
	}
	ages, _ := agesOf(x, someBatch(1005, 5, 0, 1010))
	for i, age := range ages {
		if want := map[bool]Age{true: Absent, false: 3}[i < 1000]; age != want {
			t.Fatalf("reading %d has the age %d", i, age)
		}
	}
}

func TestSecondsAreASet(t *testing.T) {
	var set Seconds
	var truth [64]bool
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		at := reading.Second(1 + random.IntN(60))
		truth[at] = random.IntN(3) > 0
		if truth[at] {
			set.Add(at)
		} else {
			set.Remove(at)
		}
		var listed [64]bool
		for at := range set.All {
			listed[at] = true
		}
		for at := range set.Missing(0, 63) {
			listed[at] = listed[at] || truth[at]
		}
		through := at - 1
		for truth[through+1] {
			through++
		}
		if listed != truth || set.Through(at) != through || set.Covers(at, through+1) {
			t.Fatalf("it is %v, want %v", set, truth)
		}
	}
}

// BenchmarkJudging looks up and adds a hub's readings, of ages up to a minute.
func BenchmarkJudging(b *testing.B) {
	const rate = 110_000
	x, _ := newIndex(b, memdisk.New(1))
	random, arrival := rand.New(rand.NewPCG(1, 2)), reading.Second(1000)
	second := func() {
		b.StopTimer()
		arrival++
		batch := packed.NewDelayedBatch(nil, arrival, 0)
		for range rate {
			batch = batch.AppendOf(arrival-1-reading.Second(random.IntN(1+random.IntN(60))), packed.Record{Vehicle: random.Uint64()})
		}
		b.StartTimer()
		for _, k := range x.Keys(batch) {
			if x.Get(k) == Absent {
				x.Put(k, Age(arrival-k.Second))
			}
		}
		x.Forget(arrival - 60)
	}
	for range 60 {
		second()
	}
	b.ResetTimer()
	for range b.N {
		second()
	}
	readings := 0
	for at := range x.seconds {
		readings += x.Len(at)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rate), "ns/reading")
	b.ReportMetric(float64(x.Bytes())/float64(readings), "B/reading")
}
