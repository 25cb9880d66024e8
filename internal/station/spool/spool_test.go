package spool

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// A slowDisk runs background work only when it is told to.
type slowDisk struct {
	node.Env
	waiting []func()
}

func (d *slowDisk) Background(work func(), then func(node.Now)) {
	d.waiting = append(d.waiting, work, func() { then(node.Now{}) })
}

func (d *slowDisk) step(n int) {
	for ; n > 0 && len(d.waiting) > 0; n-- {
		next := d.waiting[0]
		d.waiting = d.waiting[1:]
		next()
	}
}

func TestEachSecondGetsItsBytesBackInOrderWhileMemoryAndDiskStayLevel(t *testing.T) {
	const memory, open = 4 << 10, 100
	random, env, d := rand.New(rand.NewPCG(1, 2)), new(slowDisk), memdisk.New(1)
	folder, _ := Open(d, env, memory)
	s, want := folder.New(), map[reading.Second][]byte{}
	for now := reading.Second(1000); now < 2000; now++ {
		for range 50 {
			at, b := now-reading.Second(random.IntN(open)), le.AppendUint64(nil, random.Uint64())
			s.Append(at, b)
			want[at] = append(want[at], b...)
		}
		s.Spill(func() {})
		at := now - reading.Second(random.IntN(open))
		read := s.Reader(at)
		env.step(random.IntN(8))
		if got, err := read(nil); err != nil || !bytes.Equal(got, want[at]) {
			t.Fatalf("second %d has %d bytes, and should have %d: %v", at, len(got), len(want[at]), err)
		}
		s.Forget(now - open)
		if files, _ := d.List(); s.buffered > 2*memory || len(s.seconds) > open+1 || len(files) > open/fileSeconds+3 {
			t.Fatalf("it has %d bytes of %d seconds in memory, and %d files", s.buffered, len(s.seconds), len(files))
		}
	}
	s.Close()
	env.step(100)
	if files, _ := d.List(); len(files) > 0 {
		t.Errorf("%v are left", files)
	}
}

func TestDamageIsAnErrorAndNeverOtherBytes(t *testing.T) {
	env, d := new(slowDisk), memdisk.New(1)
	folder, _ := Open(d, env, 1)
	s := folder.New()
	for range 2 {
		s.Append(7, []byte("readings"))
		s.Spill(func() {})
		env.step(2)
	}
	intact, _ := disk.ReadFile(d, fileName(1))
	if len(intact) != 2*(8+pointerSize) {
		t.Fatalf("the file has %d bytes", len(intact))
	}
	for i := range intact {
		flipped := slices.Clone(intact)
		flipped[i] ^= 1
		disk.WriteFile(d, fileName(1), flipped)
		if got, err := s.Reader(7)(nil); err == nil {
			t.Errorf("with byte %d flipped it reads %q", i, got)
		}
	}
}

func TestAFullDiskIsWaitedForWithinALimit(t *testing.T) {
	env, d := new(slowDisk), memdisk.New(1)
	folder, _ := Open(d, env, 1)
	s, want := folder.New(), []byte{}
	for i, full := range []bool{true, true, false, true, false, false} {
		d.SetFull(full)
		want = append(want, byte(i), byte(i))
		s.Append(7, want[2*i:])
		s.Spill(func() {})
		env.step(2)
		if got, err := s.Reader(7)(nil); err != nil || s.Err() != nil || !bytes.Equal(got, want) {
			t.Fatalf("it has %v, and should have %v: %v, %v", got, want, err, s.Err())
		}
	}
	if s.buffered > 0 {
		t.Errorf("%d bytes are left in memory", s.buffered)
	}
	d.SetFull(true)
	for range 2 {
		s.Append(7, make([]byte, stuckMemory+2))
		s.Spill(func() {})
		env.step(2)
	}
	if s.Err() == nil {
		t.Error("it grows without limit")
	}
}

func TestSecondsAreASet(t *testing.T) {
	var set Seconds
	random, has := rand.New(rand.NewPCG(1, 2)), map[reading.Second]bool{}
	for oldest := range reading.Second(300) {
		set.Forget(oldest)
		delete(has, oldest-1)
		for range 2 {
			at := oldest + reading.Second(random.IntN(20))
			set.Add(at)
			has[at] = true
		}
		from := oldest - 2 + reading.Second(random.IntN(20))
		through := from + reading.Second(random.IntN(6))
		var missing []reading.Second
		for at := through; at >= from; at-- {
			if !has[at] {
				missing = append(missing, at)
			}
		}
		if got := slices.Collect(set.Missing(from, through)); !slices.Equal(got, missing) || set.Covers(from, through) != (missing == nil) {
			t.Fatalf("from %d through %d it lacks %v, and should lack %v", from, through, got, missing)
		}
	}
}
